// The rounds about large values. Each has a cluster to itself, with a cold archive.

package main

import (
	"maps"
	"strconv"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/separated"
	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

const archiveRecords = 2000

func valueRounds() (rounds []round) {
	counts := map[string]int{}
	add := func(part string, layout trial.Options, episodes ...episode) {
		tuning := maps.Clone(separated.Tuning)
		maps.Copy(tuning, layout.Tuning)
		layout.Tuning = tuning
		rounds = append(rounds, round{"values-" + part, counts[part], episodes, layout})
		counts[part]++
	}
	age := func(t *trial.Trial) { separated.Age(t, archiveRecords) }
	fill := func(t *trial.Trial) { t.Fill(t.Keepers(), archiveRecords) }
	gentle := trial.Options{Load: separated.Load}

	for _, damage := range separated.Damages {
		add("damage-"+string(damage), gentle, age, func(t *trial.Trial) { separated.DamagedAcceptors(t, damage) })
		add("damage-"+string(damage), gentle, age, func(t *trial.Trial) { separated.DamagedKeepers(t, damage) })
		if damage != separated.Neighbor {
			add("damage-"+string(damage), gentle, age, func(t *trial.Trial) { separated.DamageEverywhere(t, damage) })
		}
	}
	for _, harm := range []trial.Harm{trial.Kill, trial.Wipe, trial.RollBack} {
		add("backfill", gentle, age, func(t *trial.Trial) { separated.AcceptorInMidBackfill(t, harm) })
		add("fetch", gentle, age, func(t *trial.Trial) { separated.StandbyInMidFetch(t, harm) })
	}
	add("rebuild", gentle, age, separated.KeepersRebuildThroughFaults)
	add("rebuild", gentle, age, separated.NobodyIsWhole)
	add("rebuild", trial.Options{Load: separated.Load, WAN: true}, age, separated.EveryAcceptorIsWipedInTurn)
	add("compaction", trial.Options{Tuning: separated.Tight}, age, separated.CrashesInMidCompaction)
	for _, damage := range []separated.Damage{separated.Rot, separated.LoseAll, separated.Cut} {
		add("history", trial.Options{Load: separated.Load, Tuning: separated.LongHistory}, func(t *trial.Trial) { separated.OldRevisions(t, damage) })
	}
	add("space", trial.Options{Load: separated.Load, Tuning: separated.Small}, separated.FullOfDeadValues)
	add("space", gentle, separated.SpaceReturnsAfterARestart)
	add("space", trial.Options{Load: separated.Load, Spares: true}, separated.RedealErasesALargeValue)
	add("space", trial.Options{Load: separated.Load, Tuning: separated.Small}, separated.StandbyFullOfDeadValues)
	add("space", trial.Options{Load: separated.Load, Tuning: separated.Small}, func(t *trial.Trial) { separated.OneDeleteMakesRoom(t, t.Keepers()) })
	add("space", trial.Options{Load: separated.Load, Tuning: separated.Small}, func(t *trial.Trial) { separated.OneDeleteMakesRoom(t, t.Pick(3, t.Acceptors())) })
	add("sparse-repair", gentle, separated.SparseRepair)
	for _, script := range []func(*trial.Trial, cluster.Nodes){separated.CatchUpUnderOverload, separated.OutrunByTheLoad} {
		heavy := trial.Options{Load: load.Heavy}
		add("overload", heavy, fill, func(t *trial.Trial) { script(t, t.Pick(1, t.Acceptors())) })
		add("overload", heavy, fill, func(t *trial.Trial) { script(t, t.Pick(1, t.Keepers().Except(t.Leader()))) })
	}
	add("overload", trial.Options{Load: load.Heavy}, fill, func(t *trial.Trial) {
		script := separated.CatchUpOnHalfTheLink
		// It then needs the whole log, and a leader at most halves its rate for a node.
		if t.Sharing == "shamir" {
			script = separated.CatchUpOnMostOfTheLink
		}
		script(t, t.Pick(1, t.Acceptors()))
	})
	add("overload", trial.Options{Load: load.Heavy}, fill, func(t *trial.Trial) {
		separated.CatchUpOnHalfTheLink(t, t.Pick(1, t.Keepers().Except(t.Leader())))
	})
	add("moves", trial.Options{Load: separated.Load, Spares: true}, fill, sharded.Enlarge, func(t *trial.Trial) {
		t.AwaitFullPass(t.Keepers())
		sharded.Rebalance(t, t.Nodes[:10], sharded.WithinBudget, sharded.PowerCut, sharded.WithinBudget)
		t.Outlast(trial.Wipe, t.Keepers())
	})
	for _, plot := range []string{"discard-fragments", "forge-fragments", "discard", "forge-shares", "ignore-fetches", "feign-damage", "bloat", "spam", ""} {
		add("liars", gentle, age, func(t *trial.Trial) {
			if plot == "" {
				plot = strconv.FormatUint(t.Random.Uint64(), 10)
			}
			separated.LiarsBesideEmptyKeepers(t, plot, t.Pick(2, t.Untrusted()))
		})
	}
	// The usual random faults, where every body is a value, and over an archive.
	for _, bytes := range []int{1, 1024} {
		add("soak", trial.Options{Tuning: map[string]any{"separate_value_bytes": bytes}}, age, flurry, coldStart, mixedHarms, flurry, damagedDisks, flurry,
			func(t *trial.Trial) { separated.ProveHolders(t, nil) })
	}
	return rounds
}
