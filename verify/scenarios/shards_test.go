// Several shards, briefly. `go run ./campaign -shards 4` does the same at length.

package scenarios

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

// With spares there are twenty nodes, which a small machine must run alone.
func parallelIfItFits(t *testing.T, options trial.Options) {
	if !options.Spares || runtime.NumCPU() >= 16 {
		t.Parallel()
	}
}

func withShards(t *testing.T, options trial.Options, script func(*trial.Trial)) {
	parallelIfItFits(t, options)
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

// The command is cut off and killed, before any keeper has its request or before it has the answer.
func TestACommandThatLosesTheKeepersStopsNothing(t *testing.T) {
	for name, isHeard := range map[string]bool{"no keeper took the change": false, "a move has begun": true} {
		t.Run(name, func(t *testing.T) {
			withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
				t.Must(t.Enlarge())
				t.Must(t.AwaitHealthy())
				t.Work(t.Keepers())

				operator := cluster.Nodes{t.Operator}
				if isHeard {
					t.Throttle(t.Keepers(), operator, 20<<10)
					t.Must(t.BeginOperating("rebalance"))
					awaitStep(t, hasBegun)
				} else {
					t.Throttle(operator, t.Keepers(), 20<<10)
					t.Must(t.BeginOperating("rebalance"))
					t.Eventually(func() error { return hasPlanned(t.Operator) })
				}
				t.Sever(operator, t.Keepers())
				time.Sleep(6 * time.Second) // for its calls to the keepers to fail
				t.Inflict(trial.Kill, operator)
				t.Rejoin(operator, t.Keepers())
				t.Rejoin(t.Keepers(), t.Acceptors()) // ends the open links, which would outlive the change
				t.ExpectService(t.Keepers())
				t.Must(t.Operate("rebalance"))
				t.Restore()
			})
		})
	}
}

func hasPlanned(operator *cluster.Node) error {
	log, err := os.ReadFile(operator.Log())
	if err == nil && !strings.Contains(string(log), "That is ") {
		return errors.New("rebalance has not announced its moves")
	}
	return err
}

// A leader tells the acceptors of a step, and dies before it can tell another keeper.
func TestAStepThatOnlyADeadKeeperKnewStopsNothing(t *testing.T) {
	for _, it := range []struct {
		name      string
		step      func(before, now cluster.Membership) bool
		rebalance []string
	}{
		{"a move has begun", hasBegun, []string{"rebalance"}},
		{"a keeper has handed over", func(before, now cluster.Membership) bool { return len(now.Keepers) < len(before.Keepers) }, []string{"rebalance"}},
		{"an acceptor is joint", func(_, now cluster.Membership) bool { return now.Joint }, []string{"rebalance", "--drain", "acceptor-7"}},
		{"an acceptor has handed over", func(before, now cluster.Membership) bool { return before.Joint && now.Incoming == "" }, []string{"rebalance", "--drain", "acceptor-7"}},
	} {
		t.Run(it.name, func(t *testing.T) {
			withShards(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial) {
				t.Must(t.Enlarge())
				t.Must(t.AwaitHealthy())
				t.Work(t.Keepers())

				t.Acceptors().Shape(sharded.SlowSteps)
				t.Must(t.BeginOperating(it.rebalance...))
				leader := awaitStep(t, it.step).Leader
				doomed, rest := cluster.Nodes{leader, t.Operator}, t.Keepers().Except(leader)
				t.Sever(doomed, rest)
				t.Acceptors().Shape(cluster.Uplink{})
				time.Sleep(time.Second) // for the acceptors to act on it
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

func hasBegun(_, now cluster.Membership) bool { return now.Version > 0 }

// awaitStep returns as soon as either of two shards takes such a step.
func awaitStep(t *trial.Trial, wanted func(before, now cluster.Membership) bool) cluster.Membership {
	shards, before := []*cluster.Steps{t.Steps(0), t.Steps(1)}, make([]cluster.Membership, 2)
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(time.Millisecond) {
		t.Require(time.Now().Before(deadline), "no shard took the step; they are at %+v", before)
		for i, shard := range shards {
			now := shard.Latest()
			if wanted(before[i], now) {
				return now
			}
			before[i] = now
		}
	}
}

// A stock client creates its watches one at a time, on one call.
func TestAWatchOnAStuckShardHoldsUpNoOtherWatch(t *testing.T) {
	tuning := map[string]any{"history_bytes": "64MiB"}
	withShards(t, trial.Options{Shards: 2, Spares: true, PartitionDepth: 2, Tuning: tuning}, func(r *trial.Trial) {
		drained := r.Spares.Except(r.Spares[5:8]...)
		r.Must(r.Enlarge())
		r.Must(r.AwaitHealthy())
		sharded.Rebalance(r, drained)
		from := r.Acceptors().Where(func(n *cluster.Node) bool { return 3 <= n.Share && n.Share <= 5 })
		sharded.WatchesBesideAStuckShard(r, from)
		stuckShardSilencesNoWatch(t, r, from)
	})
}

func TestAKeeperThatIsCutFromTheOthersEndsItsWatches(t *testing.T) {
	withShards(t, trial.Options{Shards: 3, PartitionDepth: 2}, sharded.WatchesAtALoneKeeper)
}

func TestAKeeperThatIsCutFromAllButItsZoneEndsItsWatches(t *testing.T) {
	withShards(t, trial.Options{Shards: 3, PartitionDepth: 2}, sharded.WatchesAtAKeeperWithoutAGateway)
}
