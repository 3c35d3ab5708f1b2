// Shares the cores out among the tests.

package main

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Between two starts on shared cores, since a cluster is busiest as it begins.
const stagger = 250 * time.Millisecond

func longestFirst(a, b job) int { return cmp.Compare(b.Seconds, a.Seconds) }

// schedule starts the longest tests first, each as soon as enough cores are free. No two tests
// share a core. It calls `done` from one goroutine, and returns when all have ended.
func schedule(tests []job, cores []int, run func(job, []int) outcome, done func(outcome)) {
	type ending struct {
		outcome
		cores []int
	}
	waiting := slices.SortedStableFunc(slices.Values(tests), longestFirst)
	free, endings := slices.Clone(cores), make(chan ending)
	needs := func(test job) int { return min(test.Cores, len(cores)) }
	for range tests {
		for len(waiting) > 0 && needs(waiting[0]) <= len(free) {
			test, taken := waiting[0], slices.Clone(free[:needs(waiting[0])])
			waiting, free = waiting[1:], free[len(taken):]
			go func() { endings <- ending{run(test, taken), taken} }()
		}
		ended := <-endings
		free = append(free, ended.cores...)
		done(ended.outcome)
	}
}

// share is like schedule, for tests that mostly wait. Each may use all the cores, and three run for every eight.
func share(tests []job, cores []int, run func(job, []int) outcome, done func(outcome)) {
	var running errgroup.Group
	running.SetLimit(max(2, 3*len(cores)/8))
	endings := make(chan outcome)
	go func() {
		for _, test := range slices.SortedStableFunc(slices.Values(tests), longestFirst) {
			running.Go(func() error {
				endings <- run(test, cores)
				return nil
			})
			time.Sleep(stagger)
		}
	}()
	for range tests {
		done(<-endings)
	}
}
