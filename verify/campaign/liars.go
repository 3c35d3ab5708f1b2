// The rounds in which the providers' acceptors lie.

package main

import (
	"slices"
	"strconv"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// lyingEpisode is given the two acceptors that lie in its round. Keepers remember whom they have
// caught, so each round keeps to its pair, and no other acceptor may ever be named.
type lyingEpisode func(t *trial.Trial, liars cluster.Nodes)

const (
	lyingEpisodesPerRound = 4
	soakFaultsPerLiars    = 4 // one more episode with random plots for so many
)

func lyingRounds(shards, soakFaults int) (rounds []round) {
	add := func(part string, episodes []lyingEpisode) {
		for number, some := range slices.Collect(slices.Chunk(episodes, lyingEpisodesPerRound)) {
			play := func(t *trial.Trial) {
				liars := t.Pick(2, t.Untrusted())
				for _, episode := range some {
					episode(t, liars)
					t.Restore()
					t.ExpectNoneNamedBut(liars)
				}
			}
			rounds = append(rounds, round{part, number, []episode{play}, trial.Options{Shards: shards, WAN: number%2 == 0}})
		}
	}
	var named []lyingEpisode
	for _, plot := range trial.Plots {
		named = append(named, func(t *trial.Trial, liars cluster.Nodes) {
			t.Corrupt(plot, liars)
			t.ExpectService(t.Keepers())
			t.ReplaceLeader()
			t.DeposeLeader(liars)
		})
	}
	add("liars", named)
	add("liars-soak", slices.Repeat([]lyingEpisode{twoLiars, twoLiars, liarAndLostDisk}, 1+soakFaults/soakFaultsPerLiars/3))
	return rounds
}

// They keep it up across elections and a crash of everything.
func twoLiars(t *trial.Trial, liars cluster.Nodes) {
	seed := t.Random.Uint64()
	for _, liar := range liars {
		t.Corrupt(strconv.FormatUint(seed+t.Random.Uint64N(2), 10), cluster.Nodes{liar})
	}
	for range 3 {
		t.Pause(2 * time.Second)
		t.ExpectService(t.Keepers())
		switch t.Random.IntN(4) {
		case 0:
			t.DeposeLeader(liars)
		case 1:
			t.Inflict(trial.Kill, t.Nodes)
			t.Revive(t.Nodes)
			t.ExpectService(t.Keepers())
		default:
			t.ReplaceLeader()
		}
	}
}

// One liar leaves room in the budget for one acceptor that forgets, here as the leader dies.
func liarAndLostDisk(t *trial.Trial, liars cluster.Nodes) {
	victim := t.Pick(1, t.Acceptors().Except(liars[0]))
	t.Prepare(victim)
	t.Corrupt(strconv.FormatUint(t.Random.Uint64(), 10), liars[:1])
	t.ExpectService(t.Keepers())
	leader := t.Leader()
	t.Inflict(trial.Kill, victim.And(leader))
	t.Inflict(trial.OneOf(t, []trial.Harm{trial.Wipe, trial.RollBack}), victim)
	t.Revive(victim)
	t.ExpectService(t.Keepers().Except(leader))
}
