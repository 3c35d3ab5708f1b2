// The runbook's cures for a cluster that cannot commit a change. See docs/operations.md.

package scenarios

import (
	"errors"
	"os"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Of the five acceptors that are left, two are not founders, and one is being replaced.
func TestBothSitesLostAfterAcceptorsHaveMoved(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		replace(t, acceptor(t, 3))
		replace(t, acceptor(t, 7))
		replace(t, acceptor(t, 1))
		newcomer := cluster.Nodes{t.Twin(acceptor(t, 5))}
		t.Inflict(trial.Isolate, newcomer)
		beginReplacing(t, acceptor(t, 5))
		t.Work(t.Keepers())

		t.Inflict(trial.Wipe, t.Machines().Where(func(n *cluster.Node) bool { return n.Zone == "site-a" || n.Zone == "site-b" }))
		t.HealAndReset()
		for _, keeper := range t.Keepers() {
			beginReplacing(t, keeper, "--old-is-dead")
		}
		// The runbook copies the bundles after the last. If no change could be committed meanwhile,
		// the earlier files lack the later keepers' addresses.
		t.Must(t.UpdateFiles(t.Keepers()))
		followRunbook(t, t.Keepers())
		t.Must(firstAdministrator(t).run("apply"))
		for _, lost := range acceptors(t, 1, 2) {
			beginReplacing(t, lost, "--old-is-dead")
		}
		awaitMoved(t)
		t.Must(t.AwaitHealthy())
		t.Survive(trial.Wipe, acceptors(t, 4, 6).And(t.Leader()))
	})
}

// Two acceptors are gone with every keeper's disk, while a write is on two others. Nothing can be
// committed, and so nothing replaced, until they are declared lost.
func TestAClusterThatWaitsForDeadAcceptors(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		replace(t, acceptor(t, 7))
		dead := acceptors(t, 6, 7)
		strand(t, t.Leader())
		t.Inflict(trial.Wipe, t.Keepers().And(dead...))
		restart(t, t.Keepers())
		followRunbook(t, t.Keepers())

		t.Inflict(trial.Kill, acceptors(t, 5))
		requireRefusal(t, t.Replace(dead[0], t.Twin(dead[0]), "--timeout", "2s"))
		t.Revive(acceptors(t, 5))
		t.ExpectService(t.Keepers())
		for _, old := range dead {
			beginReplacing(t, old)
		}
		awaitMoved(t)
	})
}

// The keeper that commits its own replacement is the last one, and stops when it hears of that.
func TestTheLastKeeperIsReplaced(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		last := t.Keepers()[0]
		t.Inflict(trial.Wipe, t.Keepers()[1:])
		t.ExpectService(cluster.Nodes{last})
		successor := cluster.Nodes{beginReplacing(t, last, "--old-is-dead")}
		followRunbook(t, successor)
		t.ReadBack(successor)
	})
}

// Every shard has left the keepers that founded it, which run on from their backups. The new ones
// start empty, with the file of the day they were added: only acceptors know that they have places.
func TestBothSitesLostAfterKeepersHaveMoved(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		founders, drain := t.Keepers(), []string{"rebalance"}
		t.Prepare(founders)
		t.Spares = t.Spares.Keepers()
		t.Must(t.Enlarge())
		for _, keeper := range founders {
			drain = append(drain, "--drain", keeper.Name)
		}
		t.Must(t.Operate(drain...))
		t.Must(t.Remove(founders))
		t.Spares = founders
		t.Work(t.Keepers())

		t.Inflict(trial.Wipe, t.Zones("site-a", "site-b"))
		t.Inflict(trial.RollBack, founders)
		t.Revive(founders)
		time.Sleep(trial.SeveralElections)
		t.Revive(t.Keepers())
		followRunbook(t, t.Keepers())
	})
}

// No node rewrites its cluster.toml, so the one that survives may not know how often the keepers
// have been replaced. Here they were once, twice and never.
func TestBothSitesLostWithTheAdministratorsLatestFile(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		surviving, err := os.ReadFile(t.Config())
		t.Must(err)
		replace(t, t.Keepers()[0])
		replace(t, replace(t, t.Keepers()[1]))
		replace(t, acceptor(t, 7))
		t.Work(t.Keepers())

		t.Inflict(trial.Wipe, t.Machines().Where(func(n *cluster.Node) bool { return n.Zone == "site-a" || n.Zone == "site-b" }))
		t.Must(os.WriteFile(t.Config(), surviving, 0o600))
		for _, keeper := range t.Keepers() {
			cluster.Nodes{beginReplacing(t, keeper, "--old-is-dead")}.Kill()
		}
		// The runbook starts them after the last, each with a file that lists all three.
		t.Must(t.Reissue(t.Keepers()))
		followRunbook(t, t.Keepers())
		// K200: the runbook needs this only if a slot was stranded. It must find the new keepers.
		t.Must(firstAdministrator(t).run("declare-lost", "acceptor-1", "acceptor-2"))
		t.Must(errors.Join(firstAdministrator(t).run("fetch"), firstAdministrator(t).run("apply")))
	})
}
