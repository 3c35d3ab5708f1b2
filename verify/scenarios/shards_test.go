// Several shards, briefly. `go run ./campaign -shards 4` does the same at length.

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

func withShards(t *testing.T, options trial.Options, script func(*trial.Trial)) {
	// With spares there are twenty nodes, which a small machine must run alone.
	if !options.Spares || runtime.NumCPU() >= 16 {
		t.Parallel()
	}
	options.Load = load.Options{Teams: 4, Pause: 30 * time.Millisecond}
	report, err := trial.Run(options, script)
	t.Logf("%+v", report)
	if err != nil {
		t.Error(err)
	}
}

func TestShardsSurviveAndLeadersSpread(t *testing.T) {
	withShards(t, trial.Options{Shards: 6, Sharing: "shamir"}, func(t *trial.Trial) {
		sharded.WhileNesting(t, func() {
			t.Survive(trial.Wipe, t.Pick(2, t.Acceptors()).And(t.Leader()))
			sharded.LeadersSpread(t)
		})
	})
}

func TestShardsMoveWhileNodesFail(t *testing.T) {
	withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
		sharded.Enlarge(t)
		sharded.Rebalance(t, nil, sharded.WithinBudget, sharded.PowerCut)
	})
}

func TestShardWithoutAQuorumHoldsUpNoOther(t *testing.T) {
	withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
		// Only three acceptors of one shard can move, so the two have all else in common.
		drained := t.Spares.Except(t.Spares[5:8]...)
		t.Must(t.Enlarge())
		t.Must(t.AwaitHealthy())
		sharded.Rebalance(t, drained)
		sharded.StuckShard(t, trial.Freeze, t.Acceptors().Where(func(n *cluster.Node) bool { return 3 <= n.Share && n.Share <= 5 }))
	})
}

func TestRangesAreRefusedOrComplete(t *testing.T) {
	t.Parallel()
	for depth, name := range map[int]string{0: "to the last slash", 2: "to the second slash"} {
		t.Run(name, func(t *testing.T) {
			withShards(t, trial.Options{Shards: 4, PartitionDepth: depth}, func(t *trial.Trial) { sharded.RandomRanges(t, depth, 20) })
		})
	}
}

// Acceptors that had a later table than every keeper once turned them all away, for good.
func TestAnEditionThatNoKeeperTookStopsNothing(t *testing.T) {
	withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
		t.Must(t.Enlarge())
		t.Must(t.AwaitHealthy())
		t.Work(t.Keepers())

		// The first edition only lists the new machines. The second begins a move.
		operator, move := cluster.Nodes{t.Operator}, edition(t.Config())+2
		t.Throttle(operator, t.Keepers(), 20<<10)
		t.Must(t.BeginOperating("rebalance"))
		for edition(t.Config()) < move {
			t.Require(t.Operator.Running(), "rebalance ended early")
			time.Sleep(time.Millisecond)
		}
		t.Sever(operator, t.Keepers())
		time.Sleep(6 * time.Second) // its offers to the keepers take three to fail
		t.Inflict(trial.Kill, operator)
		t.Rejoin(operator, t.Keepers())
		t.Rejoin(t.Keepers(), t.Acceptors()) // ends the open links, which would outlive the change
		t.ExpectService(t.Keepers())
		t.Must(t.Operate("rebalance"))
		t.Restore()
	})
}

// The keepers that are left cannot get the table from acceptors, and must be admitted without it.
func TestAnEditionThatOnlyADeadKeeperTookStopsNothing(t *testing.T) {
	for _, it := range []struct {
		name      string
		editions  int
		rebalance []string
	}{
		{"a move has begun", 2, []string{"rebalance"}},
		{"a keeper has handed over", 3, []string{"rebalance"}},
		{"an acceptor has handed over", 3, []string{"rebalance", "--drain", "acceptor-7"}},
	} {
		t.Run(it.name, func(t *testing.T) {
			withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
				t.Must(t.Enlarge())
				t.Must(t.AwaitHealthy())
				t.Work(t.Keepers())

				doomed, rest := t.Keepers()[:1].And(t.Operator), t.Keepers()[1:]
				target := edition(t.Config()) + it.editions
				t.Throttle(cluster.Nodes{t.Operator}, rest, 20<<10)
				t.Must(t.BeginOperating(it.rebalance...))
				for edition(t.Config()) < target {
					t.Require(t.Operator.Running(), "rebalance ended early")
					time.Sleep(time.Millisecond)
				}
				t.Sever(doomed, rest)
				t.Eventually(func() error {
					if edition(filepath.Join(t.Dir, "machines", t.Acceptors()[0].Name, t.Acceptors()[0].Name+".toml")) < target {
						return errors.New("the acceptors have not been told")
					}
					return nil
				})
				time.Sleep(time.Second) // for them all to act on it
				t.Inflict(trial.Kill, doomed)
				t.Rejoin(doomed, rest)
				t.Rejoin(rest, t.Acceptors()) // ends the open links, which would outlive the change
				t.ExpectService(rest)
				t.Revive(doomed[:1])
				t.Must(t.Operate(it.rebalance...))
				t.Restore()
			})
		})
	}
}

func edition(path string) (number int) {
	text, _ := os.ReadFile(path) // it may be in the middle of being replaced
	_, rest, _ := strings.Cut(string(text), "\nedition = ")
	_, _ = fmt.Sscan(rest, &number)
	return number
}
