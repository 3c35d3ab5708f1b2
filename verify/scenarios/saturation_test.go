// Coming back while clients take all that the cluster has.

package scenarios

import (
	"testing"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Every link is as slow as every other, and with `shamir` each carries the whole log. So the node
// that returns can be sent no more than the clients write, and there is no trim point to jump to.
func TestWipedNodeCatchesUpWithASaturatedCluster(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond = 6 << 20
	for role, pick := range map[string]func(*trial.Trial) cluster.Nodes{
		"acceptor": func(t *trial.Trial) cluster.Nodes { return t.Pick(1, t.Acceptors()) },
		"standby":  func(t *trial.Trial) cluster.Nodes { return t.Pick(1, t.Keepers().Except(t.Leader())) },
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			options := trial.Options{Sharing: "shamir", Tuning: map[string]any{"log_bytes_floor": "4GiB"}, Load: load.Heavy}
			report, err := trial.Run(options, func(t *trial.Trial) {
				t.Throttle(t.Keepers(), t.Nodes, linkBytesPerSecond)
				for t.Acceptors()[0].DiskBytes() < 40<<20 {
					t.Work(t.Keepers())
				}
				t.Survive(trial.Wipe, pick(t))
			})
			t.Logf("%+v", report)
			if err != nil {
				t.Error(err)
			}
		})
	}
}
