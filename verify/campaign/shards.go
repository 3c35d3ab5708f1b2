// The rounds that only a cluster of several shards has.

package main

import (
	"slices"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

const (
	troublesPerRebalance = 12
	soakFaultsPerMoves   = 25 // one more round of moves for so many
)

func shardedRounds(shards, soakFaults int) (rounds []round) {
	add := func(part string, number int, layout trial.Options, episodes ...episode) {
		layout.Shards = shards
		rounds = append(rounds, round{part, number, episodes, layout})
	}
	pool := trial.Options{Spares: true}
	for number, depth := range []int{0, 0, 2} {
		ranges := func(t *trial.Trial) { sharded.RandomRanges(t, depth, 300) }
		add("ranges", number, trial.Options{Spares: true, PartitionDepth: depth}, growThrough(), ranges)
	}
	add("leaders", 0, trial.Options{}, slices.Repeat([]episode{sharded.LeadersSpread}, episodesPerRound)...)
	add("nesting", 0, trial.Options{}, nesting(slices.Repeat([]episode{randomEpisode}, episodesPerRound)...))
	add("stuck-shard", 0, pool, growThrough(), stuckShards)
	for number, harm := range []trial.Harm{trial.Kill, trial.Isolate} {
		add("ghosts", number, pool, func(t *trial.Trial) { ghosts(t, harm) })
	}
	for number := range 1 + soakFaults/soakFaultsPerMoves {
		add("moves", number, pool, nesting(growAndDrain))
	}
	add("power-cuts", 0, pool, growThrough(sharded.PowerCut))
	add("interruptions", 0, pool, growThrough(sharded.Interruptions))
	// All history is kept, so the load is lighter, to fit on a disk.
	watched := trial.Options{Spares: true, Tuning: map[string]any{"history_bytes": "4GiB"}, Load: load.Options{Teams: 2, Pause: 30 * time.Millisecond}}
	add("watched-moves", 0, watched, watchedMoves())
	for number := range 1 + soakFaults/soakFaultsPerMoves/4 {
		add("watched-moves", 1+number, watched, func(t *trial.Trial) { watchedMoves(troubles(t)...)(t) })
	}
	return rounds
}

// Keepers gain seats and lose them, and at last three have none, under watches that stay put.
func watchedMoves(troubles ...sharded.Trouble) episode {
	return func(t *trial.Trial) {
		var drained cluster.Nodes // one of each pair of twins, so that its zone has a keeper to take over
		for i, keeper := range t.Keepers() {
			drained = drained.And(trial.OneOf(t, cluster.Nodes{keeper, t.Spares.Keepers()[i]}))
		}
		sharded.Enlarge(t)
		sharded.WhileWatching(t, func() {
			sharded.Rebalance(t, nil, troubles[:len(troubles)/2]...)
			sharded.Rebalance(t, drained, troubles[len(troubles)/2:]...)
		})
	}
}

func nesting(episodes ...episode) episode {
	return func(t *trial.Trial) { sharded.WhileNesting(t, func() { round{episodes: episodes}.script(t) }) }
}

func growThrough(troubles ...sharded.Trouble) episode {
	return func(t *trial.Trial) {
		sharded.Enlarge(t)
		sharded.Rebalance(t, nil, slices.Repeat(troubles, 2*troublesPerRebalance)...)
	}
}

// From ten machines to twenty, some faults there, and back to either ten, which must then start by themselves.
func growAndDrain(t *trial.Trial) {
	halves := []cluster.Nodes{t.Nodes, t.Spares}
	sharded.Enlarge(t)
	sharded.Rebalance(t, nil, troubles(t)...)
	mixedHarms(t)
	coldStart(t)
	drained := trial.OneOf(t, halves)
	sharded.Rebalance(t, drained, troubles(t)...)
	t.Note("removing %v", drained)
	t.Must(t.Remove(drained))
	t.Work(t.Keepers())
	t.Inflict(trial.Kill, t.Nodes)
	t.Restore()
}

func troubles(t *trial.Trial) (drawn []sharded.Trouble) {
	kinds := append(slices.Repeat([]sharded.Trouble{sharded.WithinBudget}, 5), sharded.BeyondBudget, sharded.PowerCut)
	for range troublesPerRebalance {
		drawn = append(drawn, trial.OneOf(t, kinds))
	}
	return drawn
}

// First the stuck shard has keepers of its own. Then the same three lead it and all the others.
func stuckShards(t *trial.Trial) {
	harms := []trial.Harm{trial.Kill, trial.Freeze, trial.Isolate}
	for _, harm := range harms {
		sharded.StuckShard(t, harm, t.Keepers())
		sharded.StuckShard(t, harm, t.Acceptors())
	}
	sharded.Rebalance(t, t.Keepers()[:3])
	for _, harm := range harms {
		sharded.StuckShard(t, harm, t.Acceptors())
	}
}

func ghosts(t *trial.Trial, harm trial.Harm) {
	first := t.Nodes
	sharded.Enlarge(t)
	sharded.Ghosts(t, harm, first)
}
