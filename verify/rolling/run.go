// The restart itself, as the runbook describes it.

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/trial"
)

// restart is what clients saw from the signal to one node until the cluster was whole again.
type restart struct {
	node                      string
	exit, length              time.Duration
	requests                  int
	slowestWrite, slowestRead time.Duration
	longestGap                time.Duration // between two acknowledged writes
}

func (r restart) String() string {
	return fmt.Sprintf("%-20s exited in %4d ms; %5.0f requests/s; longest gap %4d ms; slowest write %4d ms, read %4d ms", r.node,
		r.exit.Milliseconds(), float64(r.requests)/r.length.Seconds(),
		r.longestGap.Milliseconds(), r.slowestWrite.Milliseconds(), r.slowestRead.Milliseconds())
}

// run requires an answer to every request, on top of all that a trial checks. Each keeper is
// restarted when it leads if that can be had, which is the worst order, and one more as a standby.
func run(options trial.Options) (restarts []restart, err error) {
	options.WAN, options.Roaming = true, true
	_, err = trial.Run(options, func(t *trial.Trial) {
		for left := t.Keepers(); len(left) > 0; {
			next := t.Leader()
			if len(left.Except(next)) == len(left) {
				next = left[0]
			}
			restarts, left = append(restarts, restartOne(t, next, syscall.SIGTERM)), left.Except(next)
		}
		restarts = append(restarts, restartOne(t, t.Keepers().Except(t.Leader())[0], syscall.SIGINT))
		for _, acceptor := range t.Acceptors() {
			restarts = append(restarts, restartOne(t, acceptor, syscall.SIGTERM))
		}
		requireOutcomes(t, history.Answered)
	})
	return restarts, err
}

func requireOutcomes(t *trial.Trial, allowed ...history.Outcome) {
	for _, o := range t.Load.History() {
		t.Require(slices.Contains(allowed, o.Outcome), "a client noticed: %v", o)
	}
}

func restartOne(t *trial.Trial, node *cluster.Node, signal syscall.Signal) restart {
	r, transfers := restart{node: node.Name}, timesLogged(t, node, "transferring leadership")
	leads := node == t.Leader()
	if leads {
		r.node += " (leader)"
	}
	began, before := t.Load.Now(), len(t.Load.History())
	t.Note("stop %s", r.node)
	t.Must(node.Stop(signal))
	r.exit = t.Load.Now() - began
	t.Require(!leads || timesLogged(t, node, "transferring leadership") > transfers, "%s left without a leader transfer", node)
	t.Work(t.Keepers().Except(node))
	t.AwaitEveryClient() // those that were the stopped keeper's too, since they roam
	t.Revive(cluster.Nodes{node})
	t.Must(t.AwaitHealthy())
	t.Work(t.Keepers())

	r.length = t.Load.Now() - began
	lastSaved := began
	for _, o := range t.Load.History()[before:] {
		if o.Saved() && o.Returned > lastSaved {
			r.longestGap, lastSaved = max(r.longestGap, o.Returned-lastSaved), o.Returned
		}
		slowest := &r.slowestRead
		if o.Writes() {
			slowest = &r.slowestWrite
		}
		*slowest = max(*slowest, o.Returned-o.Sent)
		r.requests++
	}
	return r
}

func timesLogged(t *trial.Trial, node *cluster.Node, words string) int {
	log, err := os.ReadFile(node.Log())
	t.Must(err)
	return strings.Count(string(log), words)
}
