// A keeper beyond a cut has failed once to replace a full leader, and now could.

package scenarios

import (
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
		stop := keepFull(t, here[0])
		defer stop()
		time.Sleep(20 * time.Second)
		mend()
		unfitRequireService(t, there)
		stop()
		unfitSetQuota(t, here, "1TiB")
	})
}
