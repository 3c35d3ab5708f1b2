// What the campaign does: episodes of one fault each, grouped in rounds of one fresh cluster each.

package main

import (
	"fmt"
	"slices"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// episode starts and ends with a healthy cluster.
type episode func(*trial.Trial)

// round is short enough for its history to stay small, and for a failure to be repeated alone.
type round struct {
	part     string
	number   int
	episodes []episode
	layout   trial.Options // its shards and spares, and any tuning or load of its own
}

const episodesPerRound = 15

func (r round) name() string { return fmt.Sprintf("%s/%d", r.part, r.number) }

func (r round) script(t *trial.Trial) {
	for _, play := range r.episodes {
		play(t)
	}
}

func plan(soakFaults, shards int) (rounds []round) {
	add := func(part string, episodes []episode) {
		for number, some := range slices.Collect(slices.Chunk(episodes, episodesPerRound)) {
			rounds = append(rounds, round{part, number, some, trial.Options{Shards: shards}})
		}
	}
	add("pairs", pairsOfMachines())
	add("leader-and-two", leaderAndPairsOfAcceptors())
	add("zones", zones())
	add("beyond-budget", beyondBudget())
	add("soak", slices.Repeat([]episode{randomEpisode}, soakFaults))
	if shards > 1 {
		rounds = append(rounds, shardedRounds(shards, soakFaults)...)
	}
	return append(rounds, lyingRounds(shards, soakFaults)...)
}

// Each of the 45 pairs is killed, and then suffers one of the other harms.
func pairsOfMachines() []episode {
	return forPairs(10, func(t *trial.Trial, i, j int) cluster.Nodes { return cluster.Nodes{t.Nodes[i], t.Nodes[j]} })
}

// Likewise the leader with each of the 21 pairs of acceptors.
func leaderAndPairsOfAcceptors() []episode {
	return forPairs(7, func(t *trial.Trial, i, j int) cluster.Nodes {
		return cluster.Nodes{t.Leader(), t.Acceptors()[i], t.Acceptors()[j]}
	})
}

func forPairs(size int, victims func(t *trial.Trial, i, j int) cluster.Nodes) (episodes []episode) {
	others := slices.DeleteFunc(slices.Clone(trial.Harms), func(harm trial.Harm) bool { return harm == trial.Kill })
	for i := range size {
		for j := range i {
			episodes = append(episodes,
				func(t *trial.Trial) { survive(t, trial.Kill, victims(t, i, j)) },
				func(t *trial.Trial) { survive(t, trial.OneOf(t, others), victims(t, i, j)) })
		}
	}
	return episodes
}

// Each site and each provider suffers each harm.
func zones() (episodes []episode) {
	for _, zone := range []string{"site-a", "site-b", "provider-a", "provider-b", "provider-c"} {
		for _, harm := range trial.Harms {
			episodes = append(episodes, func(t *trial.Trial) { survive(t, harm, t.Zones(zone)) })
		}
	}
	return episodes
}

func beyondBudget() (episodes []episode) {
	for _, victims := range []func(*trial.Trial) cluster.Nodes{
		func(t *trial.Trial) cluster.Nodes { return t.Pick(3, t.Acceptors()) },
		func(t *trial.Trial) cluster.Nodes { return t.Pick(3, t.Acceptors()).And(t.Leader()) },
		func(t *trial.Trial) cluster.Nodes { return t.Zones("provider-a", "provider-b") },
		func(t *trial.Trial) cluster.Nodes { return t.Zones("site-a", "site-b") },
		func(t *trial.Trial) cluster.Nodes { return t.Acceptors() },
	} {
		for _, harm := range trial.Outages {
			episodes = append(episodes, func(t *trial.Trial) { t.Outlast(harm, victims(t)) })
		}
	}
	for _, harm := range []trial.Harm{trial.Kill, trial.Freeze} {
		episodes = append(episodes, func(t *trial.Trial) { t.Outlast(harm, t.Nodes) })
	}
	return append(episodes, func(t *trial.Trial) { t.Outlast(trial.Wipe, t.Keepers()) })
}

func randomEpisode(t *trial.Trial) {
	trial.OneOf(t, []episode{mixedHarms, mixedHarms, mixedHarms, flurry, flurry, cutLinks, coldStart, damagedDisks})(t)
}

// Up to two keepers and two acceptors each suffer their own harm, one shortly after another.
func mixedHarms(t *trial.Trial) {
	victims := t.Pick(1+t.Random.IntN(2), t.Acceptors()).And(t.Pick(t.Random.IntN(3), t.Keepers())...)
	t.Prepare(victims)
	for _, victim := range t.Pick(len(victims), victims) {
		t.Inflict(trial.OneOf(t, trial.Harms), cluster.Nodes{victim})
		t.Pause(400 * time.Millisecond)
	}
	endure(t, victims)
}

// Faults strike while the cluster is still recovering from the last, whatever the budget. Only two
// acceptors ever forget, since with more the log may rightly wait for ever.
func flurry(t *trial.Trial) {
	mayForget := t.Pick(2, t.Acceptors()).And(t.Keepers()...)
	t.Prepare(mayForget)
	for range 2 + t.Random.IntN(4) {
		if t.Random.IntN(3) == 0 {
			t.Inflict(trial.OneOf(t, trial.Harms), t.Pick(1+t.Random.IntN(3), mayForget))
		} else {
			t.Inflict(trial.OneOf(t, trial.Outages), t.Pick(1+t.Random.IntN(5), t.Nodes))
		}
		t.Pause(1500 * time.Millisecond)
		t.Release()
		t.Pause(500 * time.Millisecond)
	}
	t.Restore()
}

// Each keeper loses its own links, so that no two agree on who is up.
func cutLinks(t *trial.Trial) {
	for _, keeper := range t.Keepers() {
		t.Sever(cluster.Nodes{keeper}, t.Pick(1+t.Random.IntN(4), t.Nodes.Except(keeper)))
	}
	time.Sleep(trial.SeveralElections)
	t.Restore()
}

func coldStart(t *trial.Trial) {
	victims := t.Pick(t.Random.IntN(3), t.Acceptors()).And(t.Pick(1+t.Random.IntN(3), t.Keepers())...)
	t.Prepare(victims)
	t.Inflict(trial.Kill, t.Nodes)
	t.Inflict(trial.OneOf(t, []trial.Harm{trial.Wipe, trial.RollBack}), victims)
	for _, node := range t.Pick(len(t.Nodes), t.Nodes) {
		t.Revive(cluster.Nodes{node})
		t.Pause(400 * time.Millisecond)
	}
	t.Restore()
}

func damagedDisks(t *trial.Trial) {
	victims := t.Pick(1+t.Random.IntN(2), t.Acceptors()).And(t.Pick(t.Random.IntN(4), t.Keepers())...)
	t.Spoil(trial.OneOf(t, trial.Damages), victims)
	t.Recuperate(victims)
}

func survive(t *trial.Trial, harm trial.Harm, victims cluster.Nodes) {
	if harm == trial.RollBack {
		t.Prepare(victims)
	}
	t.Inflict(harm, victims)
	endure(t, victims)
}

// endure requires service at once, and still after the fault has lasted. One fault in ten lasts
// for long enough that requests and connections time out.
func endure(t *trial.Trial, victims cluster.Nodes) {
	others := t.Keepers().Except(victims...)
	t.ExpectService(others)
	if t.Pause(2 * time.Second); t.Random.IntN(10) == 0 {
		time.Sleep(12 * time.Second)
	}
	t.Work(others)
	t.Restore()
}
