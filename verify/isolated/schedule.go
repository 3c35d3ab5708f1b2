// Shares the cores out among the tests.

package main

import (
	"slices"

	"blindlog/verify/isolated/list"
)

// schedule starts the longest tests first, each as soon as enough cores are free. No two tests
// share a core. It calls `done` from one goroutine, and returns when all have ended.
func schedule(tests []list.Test, cores []int, run func(list.Test, []int) outcome, done func(outcome)) {
	type ending struct {
		outcome
		cores []int
	}
	waiting := slices.SortedStableFunc(slices.Values(tests), func(a, b list.Test) int { return b.Seconds - a.Seconds })
	free, endings := slices.Clone(cores), make(chan ending)
	needs := func(test list.Test) int { return min(test.Cores, len(cores)) }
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
