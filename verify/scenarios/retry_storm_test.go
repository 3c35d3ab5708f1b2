package scenarios

import (
	"errors"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Clients keep sending new writes, about twice what the slowest links of A12 carry, and send each again until it is answered.
// Writes must be saved throughout, each once, and the backlog must end after the cap does.
func TestAStormOfRetriesEndsWithItsCause(t *testing.T) {
	t.Parallel()
	steady := load.Options{Teams: 20, Interval: 100 * time.Millisecond, IDs: true}
	run(t, trial.Options{WAN: true, Load: steady}, func(t *trial.Trial) {
		t.Keepers().Shape(cluster.Uplink{BytesPerSecond: 50 * mbit})
		t.Eventually(func() error {
			if !t.Load.IsCrowded() {
				return errors.New("the cap caused no backlog of retries")
			}
			return nil
		})
		t.Work(t.Keepers())
		t.Keepers().Shape(cluster.Uplink{})
		t.ExpectService(t.Keepers())
	})
}
