// Nodes that come back from before a replacement, beside the machines that were replaced.

package scenarios

import (
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// restoreAcrossAReplacement replaces acceptor-7, which never hears of that. It then leaves one
// keeper, from a backup made before, as the only one, with all eight acceptors in reach.
func restoreAcrossAReplacement(t *trial.Trial) (restored cluster.Nodes, old *cluster.Node) {
	restored, old = t.Keepers()[:1], acceptor(t, 7)
	t.Prepare(restored)
	t.Inflict(trial.Kill, cluster.Nodes{old})
	replace(t, old)
	t.Work(t.Keepers())
	t.Inflict(trial.Kill, t.Keepers())
	t.Inflict(trial.RollBack, restored)
	t.Revive(restored.And(old))
	t.ExpectService(restored)
	return restored, old
}

// M1. With the old acceptor-7 as its fifth vote, only two of the others would have its writes.
func TestRestoredKeeperLosesNoWrite(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		restored, _ := restoreAcrossAReplacement(t)
		t.Sever(restored, acceptors(t, 5, 6))
		t.Work(restored)
		t.Inflict(trial.Kill, restored.And(acceptors(t, 1, 2)...))
		t.HealAndReset()
		other := t.Keepers()[1:2]
		t.Revive(other)
		followRunbook(t, other)
		t.ReadBack(other)
	})
}

// M2. Its clients go on asking it, while the other keepers lead five acceptors that it cannot reach.
func TestRestoredKeeperAnswersNothingStale(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		restored, old := restoreAcrossAReplacement(t)
		t.Inflict(trial.Isolate, restored.And(acceptor(t, 2), acceptor(t, 6), old))
		others := t.Keepers().Except(restored...)
		t.Revive(others)
		followRunbook(t, others)
		time.Sleep(trial.SeveralElections)
	})
}

// No former holder hears that it was replaced. Together they are a whole cluster, and each knows
// only of the replacements before its own.
func TestRestoredNodesBesideEveryRetiredMachine(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		keeper, founders := t.Keepers()[:1], t.Pick(7, t.Acceptors())
		t.Prepare(t.Nodes)
		for _, old := range founders {
			t.Inflict(trial.Kill, cluster.Nodes{old})
			replace(t, old)
		}
		t.Work(t.Keepers())

		// Of the last five, the two that forget are the whole budget.
		past := founders.And(keeper...)
		t.Inflict(trial.RollBack, founders[5:].And(keeper...))
		t.Inflict(trial.Isolate, past)
		t.Revive(past)
		t.ExpectService(t.Keepers().Except(keeper...))
		since, before := t.Load.Now(), len(t.Load.History())
		time.Sleep(2 * trial.SeveralElections)
		for _, o := range t.Load.History()[before:] {
			t.Require(o.Server != 0 || o.Sent <= since || !o.Saved(), "the retired machines acknowledged %v", o)
		}

		// Only they can tell it where the shard has gone.
		t.Inflict(trial.Kill, t.Keepers())
		t.Inflict(trial.RollBack, keeper)
		t.HealAndReset()
		t.Revive(keeper)
		t.ExpectService(keeper)
		t.ReadBack(keeper)
	})
}

// Keepers of two generations have one name and one place, and both may try to lead.
func TestReplacedKeepersRunOn(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		old, forgetful := t.Keepers(), acceptors(t, 3, 5)
		t.Prepare(old.And(forgetful...))
		for _, keeper := range old {
			t.Inflict(trial.Kill, cluster.Nodes{keeper})
			replace(t, keeper)
		}
		replace(t, acceptor(t, 7))
		t.Inflict(trial.RollBack, old.And(forgetful...))
		t.Inflict(trial.Isolate, old.And(forgetful...))
		t.Revive(old.And(forgetful...))
		t.ExpectService(t.Keepers())
		t.Rejoin(old, t.Acceptors())
		time.Sleep(trial.SeveralElections)
		t.ExpectService(t.Keepers())
		t.Heal()
		t.ExpectService(t.Keepers())
	})
}
