// A leader's process dies, and its machine closes its connections. See docs/leadership.md.

package scenarios

import (
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestAKilledLeaderIsReplacedWithoutWaitingForTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	tuning := map[string]any{"election_timeout": timeout.String(), "request_timeout": "30s"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		leader := t.Leader()
		standbys := t.Keepers().Except(leader)
		time.Sleep(timeout) // a keeper that has only just started does wait
		hasCampaigned := logWatch(t, standbys, "campaigning")
		t.Inflict(trial.Kill, cluster.Nodes{leader})
		killed := time.Now()
		awaitBriefly(t, func() bool { return hasCampaigned() != nil })
		t.Require(time.Since(killed) < timeout*7/8, "the first campaign came after %v", time.Since(killed))
		t.ExpectService(standbys)
	})
}
