// The rounds about backups, erasure and the audit trail.

package main

import (
	"slices"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/custody"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const faultsPerCustody = 6

func custodyRounds(shards int) []round {
	// A backup keeps all that is written, and so does a long history, so the load is lighter.
	short := trial.Options{Shards: shards, Load: load.Options{Teams: 2, Pause: 30 * time.Millisecond}}
	long := short
	long.Tuning = map[string]any{"history_bytes": "4GiB"}
	backup := func(fault episode, timesAtLeast int) []episode {
		return []episode{func(t *trial.Trial) { custody.Backup(t, faultsPerCustody, fault, timesAtLeast) }}
	}
	erasures := slices.Repeat([]episode{func(t *trial.Trial) { custody.Erasure(t, outage) }}, faultsPerCustody)
	trail := func(fault episode) []episode {
		return []episode{func(t *trial.Trial) { custody.Trail(t, faultsPerCustody, fault) }}
	}
	return []round{
		{"backup", 0, backup(anyButDamage, faultsPerCustody/2), long},
		{"backup", 1, backup(randomEpisode, 0), short}, // it keeps falling behind, and takes differences
		{"erasure", 0, erasures, long},
		{"erasure", 1, erasures, short},
		{"trail", 0, trail(noKeeperCrashes), short}, // so nothing may be missing
		{"trail", 1, trail(randomEpisode), short},
	}
}

// After damage an episode waits for a deleted record to leave the disks, which a long history prevents.
func anyButDamage(t *trial.Trial) {
	trial.OneOf(t, []episode{mixedHarms, mixedHarms, flurry, cutLinks, coldStart})(t)
}

// outage begins within some seconds, and leaves the saved images of disks alone.
func outage(t *trial.Trial) {
	leader := t.Leader()
	t.Pause(trial.SeveralElections)
	if t.Random.IntN(3) == 0 {
		t.Inflict(trial.Wipe, t.Pick(t.Random.IntN(3), t.Keepers().Except(leader)).And(leader))
	} else {
		t.Inflict(trial.OneOf(t, trial.Outages), t.Pick(t.Random.IntN(len(t.Nodes)), t.Nodes.Except(leader)).And(leader))
	}
	t.Pause(2 * trial.SeveralElections)
	t.Restore()
}

func noKeeperCrashes(t *trial.Trial) {
	leader := t.Leader()
	t.Inflict(trial.OneOf(t, trial.Outages), t.Pick(1+t.Random.IntN(3), t.Acceptors()))
	t.Inflict(trial.OneOf(t, []trial.Harm{trial.Freeze, trial.Isolate, trial.Mute, trial.Deafen}), cluster.Nodes{leader})
	t.Pause(12 * time.Second)
	t.Restore()
}
