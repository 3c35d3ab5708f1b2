// Acceptors that lie while the membership changes.

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// First an honest acceptor and a keeper are replaced, and then the liars, which go on running.
func TestTwoLiarsBlockNoChange(t *testing.T) {
	t.Parallel()
	for _, plot := range []string{"drop-a-write", "outbid", "serve-two-leaders", "16"} {
		t.Run(plot, func(t *testing.T) {
			withSpares(t, 1, func(t *trial.Trial) {
				liars, restored := acceptors(t, 3, 5), t.Keepers()[:1]
				t.Prepare(restored)
				t.Corrupt(plot, liars)
				for _, old := range (cluster.Nodes{acceptor(t, 7), t.Keepers()[2]}).And(liars...) {
					beginReplacing(t, old)
					awaitMoved(t)
					t.ExpectService(t.Keepers())
				}
				t.Must(t.AwaitHealthy())

				// The liars are among the first that this keeper asks, and would hide the changes.
				t.Inflict(trial.Kill, t.Keepers())
				t.Inflict(trial.RollBack, restored)
				t.Revive(restored)
				t.ExpectService(restored)
				t.Inflict(trial.Isolate, restored.And(liars...))
				t.Revive(t.Keepers())
				t.ExpectService(t.Keepers().Except(restored...))
				time.Sleep(trial.SeveralElections)
			})
		})
	}
}

// A shard has one learner at a time. One that answers and never catches up must not keep the turn.
func TestANewcomerThatNeverCatchesUpBlocksNoOtherMove(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*trial.Trial, *cluster.Node){
		"it lags":            func(_ *trial.Trial, n *cluster.Node) { n.Plot = "lag" },
		"it breaks sessions": func(_ *trial.Trial, n *cluster.Node) { n.Plot = "break-sessions" },
		"its link is thin":   func(t *trial.Trial, n *cluster.Node) { t.Throttle(t.Keepers(), cluster.Nodes{n}, 40<<10) },
	} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, 1, func(t *trial.Trial) {
				stuck, old := t.Twin(acceptor(t, 3)), acceptor(t, 5)
				t.Churn(t.Keepers()[0], 4<<20)
				spoil(t, stuck)
				beginReplacing(t, acceptor(t, 3))
				t.Work(t.Keepers())
				beginReplacing(t, old)
				t.Eventually(func() error {
					if size := shareBytes(old); size > 0 {
						return fmt.Errorf("%v has not been relieved, and still has %d bytes", old, size)
					}
					return nil
				})
				t.Rejoin(t.Keepers(), cluster.Nodes{stuck})
				t.Release()
				awaitMoved(t)
			})
		})
	}
}
