// A keeper beyond a cut has failed once to replace a full leader, and now could.

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Site-a's keepers reach five acceptors. The disk of one hangs for a while, so they campaign in vain.
func TestAFullLeaderIsReplacedByAnUnheardKeeperThatHasTriedInVain(t *testing.T) {
	t.Parallel()
	library := compileSlowDisk(t)
	tuning := map[string]any{"history_bytes": "1GiB", "log_bytes_floor": "1GiB", "segment_bytes": "128MiB"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		here, there, hung := t.Zones("site-b").Keepers(), t.Zones("site-a").Keepers(), t.Zones("provider-c")
		preloadSlowDisk(t, library, hung)
		unfitSetQuota(t, here, "64MiB")
		unheardLead(t, here, there)
		t.Sever(there, t.Zones("provider-a"))
		mend := slowDisk{sync: never}.inflict(t, hung)
		for number, value := 0, string(make([]byte, 1<<20)); ; number++ {
			t.Require(number < 100, "the quota is never used up")
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			_, err := t.ClientOf(here[0]).Put(ctx, fmt.Sprint(t.Partitions[0], "archive/", number), value)
			cancel()
			if err != nil && strings.Contains(err.Error(), "database space exceeded") {
				break
			}
		}
		time.Sleep(20 * time.Second)
		mend()
		unfitRequireService(t, there)
		unfitSetQuota(t, here, "1TiB")
	})
}
