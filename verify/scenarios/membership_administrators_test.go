// Administrators who work at the same time, from old copies of the file, or change their minds.

package scenarios

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// M8. The first administrator's move begins with one keeper in reach, which then dies with the
// command. The second, from an older copy of the file, asks the other keepers for another move.
func TestAnOlderCopyOfTheFileForksNothing(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		t.Must(t.Enlarge())
		t.Must(t.AwaitHealthy())
		first, second := firstAdministrator(t), anotherAdministrator(t)
		lone, rest := t.Keepers()[:1], t.Keepers()[1:]
		tables := fmt.Sprint(first.read(t)["shard"])
		t.Throttle(cluster.Nodes{t.Operator}, rest, 20<<10)
		t.Must(t.BeginOperating("rebalance", "--drain", "acceptor-7"))
		for fmt.Sprint(first.read(t)["shard"]) == tables {
			t.Require(t.Operator.Running(), "rebalance ended early")
		}
		t.Inflict(trial.Isolate, lone.And(t.Operator))
		t.Pause(trial.SeveralElections / 6)
		t.Inflict(trial.Kill, lone.And(t.Operator))
		t.Rejoin(lone.And(t.Operator), t.Nodes)
		t.Note("from the older copy: %v", second.run("rebalance", "--drain", "acceptor-6"))
		t.Restore()

		for _, it := range []administrator{second, first} {
			t.Must(it.run("fetch"))
			t.Must(it.run("rebalance", "--drain", "acceptor-7"))
		}
		shards, err := t.Shards()
		t.Must(err)
		t.Require(!slices.ContainsFunc(shards, func(it cluster.Shard) bool { return it.Seats(acceptor(t, 7)) }), "acceptor-7 is not drained: %v", shards)
	})
}

// Each adds clients, and fetches when it is refused. Leaders die meanwhile. Every change that was
// reported as made must be in the last version.
func TestAdministratorsAtOnceLoseNoChange(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		var mutex sync.Mutex
		var working sync.WaitGroup
		var made []string
		conflicts, done := 0, make(chan struct{})
		stop := sync.OnceFunc(func() { close(done); working.Wait() })
		defer stop()
		for number := range 3 {
			own := anotherAdministrator(t)
			working.Go(func() {
				for i := 0; ; i++ {
					select {
					case <-done:
						return
					default:
					}
					name := fmt.Sprintf("ward-%d-%d", number, i)
					own.edit(t, func(config table) {
						config["client"] = append(config["client"].([]any), table{"name": name, "read": []string{"ward/"}})
					})
					err := own.run("apply")
					mutex.Lock()
					if err == nil {
						made = append(made, name)
					} else {
						conflicts++
					}
					mutex.Unlock()
					if err != nil {
						_ = own.run("fetch") // if this fails, so does the next apply
					}
				}
			})
		}
		for range 3 {
			t.ReplaceLeader()
		}
		stop()
		t.Must(firstAdministrator(t).run("fetch"))
		last := firstAdministrator(t).read(t)
		t.Note("%d changes were made, and %d refused", len(made), conflicts)
		t.Require(len(made) > 0 && conflicts > 0, "%d changes were made and %d refused, so there was no race", len(made), conflicts)
		for _, name := range made {
			t.Require(entry(last, "client", name) != nil, "the change that added %s was made, and is lost", name)
		}
	})
}

// Afterwards the old holder must be a whole member again: the shard is left with it and four others.
func TestAReplacementIsCancelled(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		steps := t.Steps(0)
		for _, isJoint := range []bool{false, true} {
			old, nodes, spares := acceptor(t, 7), t.Nodes, t.Spares
			newcomer, leader, after := cluster.Nodes{t.Twin(old)}, cluster.Nodes{t.Leader()}, steps.Latest().Version
			if isJoint {
				slowDownSteps(t)
			} else {
				t.Throttle(t.Keepers(), newcomer, 20<<10)
			}
			beginReplacing(t, old)
			_, err := steps.Await(after, func(m cluster.Membership) bool { return m.Incoming != "" && m.Joint == isJoint })
			t.Must(err)
			if isJoint {
				// This leader would end the move at once. The next waits for the newcomer.
				t.Inflict(trial.Isolate, newcomer)
				t.Inflict(trial.Kill, leader)
				t.Revive(leader)
			}
			t.Machines().Shape(cluster.Uplink{})
			if _, err := t.Command("replace", "--node", old.Name, "--cancel"); err != nil {
				t.Require(isJoint && steps.Latest().Incoming == "", "the move had not ended, and yet: %w", err)
				requireRefusal(t, err, old.Name, "replace it again")
				return
			}
			t.Nodes, t.Spares = nodes, spares
			t.Rejoin(newcomer, t.Outside(newcomer))
			awaitMoved(t)
			t.Must(t.AwaitHealthy())
			t.Inflict(trial.Kill, newcomer)
			t.Survive(trial.Wipe, acceptors(t, 1, 2).And(t.Leader()))
		}
	})
}

func TestADrainIsCancelled(t *testing.T) {
	atEachDrainStage(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial, stage drainStage) {
		newcomer := beginDraining(t, stage)
		t.Throttle(t.Keepers(), newcomer, 20<<10)
		t.Inflict(trial.Kill, cluster.Nodes{t.Operator, t.Leader()})
		t.Must(t.Operate("rebalance", "--cancel"))
		t.Rejoin(t.Keepers(), newcomer)
		t.Restore()
		shards, err := t.Shards()
		t.Must(err)
		for _, shard := range shards {
			t.Require(shard.Moving == nil && shard.Seats(acceptor(t, 7)) && !shard.Seats(newcomer[0]), "the move was not called off: %v", shard)
		}
		t.Survive(trial.Kill, acceptors(t, 1, 2).And(newcomer...))
	})
}
