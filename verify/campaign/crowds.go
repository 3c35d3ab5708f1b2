// The rounds about the request path: each of its faults several times, under a crowd.

package main

import (
	"blindlog/verify/crowded"
	"blindlog/verify/trial"
)

const faultsPerCrowd = 4

func crowdRounds() (rounds []round) {
	for _, script := range crowded.Scripts {
		play := func(t *trial.Trial) {
			crowded.During(t, func(t *trial.Trial) {
				for range faultsPerCrowd {
					script.Play(t)
				}
			})
		}
		for number, wan := range []bool{false, true} {
			rounds = append(rounds, round{"crowd-" + script.Name, number, []episode{play}, trial.Options{Tuning: crowded.Tuning, WAN: wan}})
		}
	}
	return rounds
}
