// What is promised for each kind of fault, and whether the record bears it out.

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"blindlog/verify/latency"
)

const (
	replacementMax = 3 * time.Second
	settlingMax    = 2 * time.Second

	warmUp = 3 * time.Second
	// Less than this shows too little of the usual latency, or of what follows a fault.
	observationMin = 5 * time.Second
)

// promise says what it found, and whether that is good enough.
type promise func(record, fault, []latency.Summary) (finding string, isKept bool)

var promises = map[string][]promise{
	"power-loss": {writesResume(0)},
	"power-cut":  {writesResume(2)},
	"disk-cap":   {leaderIsReplaced, latencySettles},
	"link-cap":   {leaderIsReplaced, latencySettles},
	"partition":  {latencySettles},
}

func (r record) judge(faults []fault) (failure error) {
	if len(faults) == 0 || faults[0].applied < warmUp+observationMin {
		return fmt.Errorf("a run needs a fault, and %v before it", warmUp+observationMin)
	}
	var usual []latency.Summary
	for server, keeper := range r.keepers {
		usual = append(usual, latency.Summarize(r.operations, server, warmUp, faults[0].applied-time.Second))
		fmt.Printf("usually, at %s: %v\n", keeper, usual[server])
	}
	for _, f := range faults {
		fmt.Printf("%s from second %.1f to %.1f; %v led, and then %v were down\n", f.kind, f.applied.Seconds(), f.lifted.Seconds(),
			r.statusAt(f.applied-time.Second).named("leader"), r.statusAt(f.lifted-time.Second).named("down"))
		for _, promise := range promises[f.kind] {
			finding, isKept := promise(r, f, usual)
			if isKept {
				fmt.Println("  kept:  ", finding)
			} else {
				fmt.Println("  MISSED:", finding)
				failure = errors.New("a promise was missed")
			}
		}
	}
	return failure
}

// writesResume requires a write through each keeper while so many nodes are still down.
func writesResume(downMin int) promise {
	return func(r record, f fault, _ []latency.Summary) (string, bool) {
		var resumed time.Duration
		for server, keeper := range r.keepers {
			first := f.until
			for i := range r.operations {
				if o := &r.operations[i]; o.Server == server && o.Sent > f.lifted && o.Saved() {
					first = min(first, o.Returned)
				}
			}
			if first == f.until {
				return fmt.Sprintf("%s saved nothing in %.1f s", keeper, (f.until - f.lifted).Seconds()), false
			}
			resumed = max(resumed, first)
		}
		down := r.statusAt(resumed + statusInterval).named("down")
		return fmt.Sprintf("every keeper saved writes again after %.1f s, with %v down", (resumed - f.lifted).Seconds(), down), len(down) >= downMin
	}
}

func leaderIsReplaced(r record, f fault, _ []latency.Summary) (string, bool) {
	old := r.statusAt(f.applied).named("leader")
	for _, s := range r.statuses {
		for _, leader := range s.named("leader") {
			if f.applied < s.at && s.at < f.lifted && len(old) == 1 && !slices.Contains(old, leader) {
				return fmt.Sprintf("%s led in place of %s after %.1f s", leader, old[0], (s.at - f.applied).Seconds()), s.at-f.applied <= replacementMax
			}
		}
	}
	return fmt.Sprintf("nobody led in place of %v", old), false
}

func latencySettles(r record, f fault, usual []latency.Summary) (string, bool) {
	finding, isKept := "the latency was as usual again after", f.until-f.lifted >= settlingMax+observationMin
	for server, keeper := range r.keepers {
		took := latency.Settling(r.operations, server, usual[server], f.lifted, f.until)
		finding += fmt.Sprintf(" %.1f s at %s,", took.Seconds(), keeper)
		isKept = isKept && took <= settlingMax
	}
	return fmt.Sprintf("%s of %.1f s observed", finding, (f.until - f.lifted).Seconds()), isKept
}
