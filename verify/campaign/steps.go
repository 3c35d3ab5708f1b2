// The rounds in which each kind of fault meets each step of a move.

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"

	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

func stepRounds(faults int, seed uint64) (rounds []round) {
	random := rand.New(rand.NewPCG(seed, 0))
	var byReplace, byRebalance []episode
	for len(byReplace)+len(byRebalance) < faults {
		for _, step := range sharded.Steps {
			for _, fault := range sharded.Faults() {
				strike := func(t *trial.Trial) { sharded.StrikeStep(t, step, fault) }
				// A keeper that is replaced keeps its place, so there are no steps.
				if step.MovesKeeper() || random.IntN(3) == 0 {
					byRebalance = append(byRebalance, strike)
				} else {
					byReplace = append(byReplace, strike)
				}
			}
		}
	}
	add := func(part string, first episode, strikes []episode) {
		random.Shuffle(len(strikes), func(i, j int) { strikes[i], strikes[j] = strikes[j], strikes[i] })
		for number, some := range slices.Collect(slices.Chunk(strikes, episodesPerRound)) {
			rounds = append(rounds, round{part, number, append([]episode{first}, some...), trial.Options{Spares: true}})
		}
	}
	add("steps-replace", func(t *trial.Trial) { t.Prepare(t.Nodes) }, byReplace)
	add("steps-rebalance", sharded.Enlarge, byRebalance)
	return rounds
}

// tabulateMeetings counts the faults that struck their step and were then withstood.
func tabulateMeetings(results []result) {
	counts := map[trial.Meeting]int{}
	for _, r := range results {
		for _, meeting := range r.report.Meetings {
			counts[meeting]++
		}
	}
	if len(counts) == 0 {
		return
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\n\t")
	for _, fault := range sharded.Faults() {
		fmt.Fprintf(table, "%s\t", fault)
	}
	for _, step := range sharded.Steps {
		fmt.Fprintf(table, "\n%s\t", step)
		for _, fault := range sharded.Faults() {
			fmt.Fprintf(table, "%d\t", counts[trial.Meeting{Step: string(step), Fault: fault}])
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}
