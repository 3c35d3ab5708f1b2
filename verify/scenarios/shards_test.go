// Several shards, briefly. `go run ./campaign -shards 4` does the same at length.

package scenarios

import (
	"runtime"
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
