// What clients and `blindlog status` saw during a run.

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/latency"
	"blindlog/verify/load"
)

const statusInterval = 250 * time.Millisecond

type record struct {
	keepers    cluster.Nodes
	operations []history.Operation
	statuses   []status // in the order in which they were asked for
}

// status was asked for `at`. Nodes that run answer at once, but the command waits for the rest.
type status struct {
	at     time.Duration
	states cluster.Status
}

func pollStatus(c *cluster.Cluster, l *load.Load) (stop func() []status) {
	var asking sync.WaitGroup
	var asked []*status
	stopped := make(chan struct{})
	asking.Go(func() {
		for ticks := time.Tick(statusInterval); ; {
			s := &status{at: l.Now()}
			asked = append(asked, s)
			asking.Go(func() { s.states, _ = c.Status() }) // a failure shows as nobody leading
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return func() (statuses []status) {
		close(stopped)
		asking.Wait()
		for _, s := range asked {
			statuses = append(statuses, *s)
		}
		return statuses
	}
}

// statusAt is the last that was asked for before a time.
func (r record) statusAt(at time.Duration) status {
	next, _ := slices.BinarySearchFunc(r.statuses, at, func(s status, at time.Duration) int { return int(s.at - at) })
	return r.statuses[max(0, next-1)]
}

// named lists the nodes in one state.
func (s status) named(state string) (names []string) {
	for name := range s.states {
		if s.states[name] == state {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (r record) saved() (count int) {
	for i := range r.operations {
		if r.operations[i].Saved() {
			count++
		}
	}
	return count
}

func (r record) writeTimeline(dir string, faults []fault) error {
	var text strings.Builder
	fmt.Fprintln(&text, "second, the clients of each of", r.keepers, "and the status")
	for at := time.Duration(0); at < r.statuses[len(r.statuses)-1].at; at += latency.Window {
		for _, f := range faults {
			for word, when := range map[string]time.Duration{f.kind: f.applied, "lifted": f.lifted} {
				if when.Truncate(latency.Window) == at {
					fmt.Fprintf(&text, "%6.2f %s\n", when.Seconds(), word)
				}
			}
		}
		fmt.Fprintf(&text, "%5.1f", at.Seconds())
		for server := range r.keepers {
			fmt.Fprint(&text, " |", latency.Summarize(r.operations, server, at, at+latency.Window))
		}
		for _, state := range []string{"leader", "catching-up", "down"} {
			if names := r.statusAt(at + latency.Window).named(state); names != nil {
				fmt.Fprint(&text, " | ", state, " ", strings.Join(names, " "))
			}
		}
		fmt.Fprintln(&text)
	}
	return os.WriteFile(filepath.Join(dir, "timeline.txt"), []byte(text.String()), 0o644)
}
