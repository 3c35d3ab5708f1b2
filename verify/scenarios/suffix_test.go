// Keepers' copies of uncommitted slots: where they are when a whole site goes, and what becomes
// of those that lost.

package scenarios

import (
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// strandOn is strand, with a choice of the acceptors that are reached.
func strandOn(t *trial.Trial, leader *cluster.Node, holders cluster.Nodes) {
	t.Note("%s reaches only %v", leader, holders)
	t.CutOneWay(cluster.Nodes{leader}, t.Acceptors().Except(holders...))
	time.Sleep(100 * time.Millisecond)
}

// Site-a has two keepers and an acceptor, so a copy at the leader's neighbour is lost with it.
func TestTheLeadersSiteIsLostOverAStrandedSlot(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		site := t.Zones("site-a")
		for t.Leader().Zone != "site-a" {
			t.ReplaceLeader()
		}
		time.Sleep(2 * trial.SeveralElections) // until no standby is avoided for having started late
		strandOn(t, t.Leader(), t.Zones("provider-a"))
		t.Inflict(trial.Kill, site)
		t.HealAndReset()
		t.ExpectService(t.Keepers().Except(site...))
	})
}

// Only two machines crash, so P5 says that the log goes on. A leader whose standbys are both far
// behind goes on alone, so its last slots cannot be rebuilt, and must be ruled out.
func TestALeaderWithSlowStandbysAndOneAcceptorCrash(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		leader, holders := t.Leader(), t.Zones("provider-a")
		standbys := t.Keepers().Except(leader)
		t.Throttle(cluster.Nodes{leader}, standbys, 256<<10)
		t.Churn(leader, 4<<20)
		strandOn(t, leader, holders)
		t.Inflict(trial.Kill, t.Pick(1, t.Acceptors().Except(holders...)).And(leader))
		t.Throttle(cluster.Nodes{leader}, standbys, 0)
		t.HealAndReset()
		t.ExpectService(standbys)
	})
}

// Every keeper gets back a disk that ends in entries which were never committed.
func TestKeepersAreRolledBackToSlotsThatLost(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		holders := t.Zones("provider-a")
		strandOn(t, t.Leader(), holders)
		t.Inflict(trial.Kill, t.Keepers().And(holders...))
		t.HealAndReset()
		t.Must(t.Keepers().SaveImage())
		t.Revive(t.Keepers())
		t.ExpectService(t.Keepers())
		t.Inflict(trial.RollBack, t.Keepers())
		t.Revive(t.Nodes)
		t.ExpectService(t.Keepers())
	})
}

// Each leader leaves slots on another pair, and each successor finds another two acceptors down.
func TestRivalSlotsAreStrandedTermAfterTerm(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		var down cluster.Nodes
		for round := range 4 {
			leader := t.Leader()
			strandOn(t, leader, t.Pick(2, t.Acceptors().Except(down...)))
			down = t.Pick(2, t.Acceptors())
			t.Inflict(trial.Kill, []cluster.Nodes{down.And(leader), t.Nodes}[round%2])
			restart(t, t.Nodes.Except(down...))
			t.ExpectService(t.Keepers())
		}
	})
}

// The liars are the only holders of the last slots, or deny them, or keep their shares back.
func TestTwoLiarsAndAStrandedSlotAcrossAPowerCut(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		liars := t.Zones("provider-a")
		for _, plot := range []string{"ignore-fetches", "forge-shares", "serve-two-leaders", "drop-a-write"} {
			t.Corrupt(plot, liars)
			t.ExpectService(t.Keepers())
			strandOn(t, t.Leader(), t.Pick(1, t.Acceptors().Except(liars...)).And(liars...))
			t.Inflict(trial.Kill, t.Nodes)
			restart(t, t.Nodes)
			t.ExpectService(t.Keepers())
		}
		t.ExpectNoneNamedBut(liars)
	})
}
