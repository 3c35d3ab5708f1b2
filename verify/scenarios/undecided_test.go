// A slot that only one or two acceptors hold can be neither rebuilt nor ruled out while others
// are down. Each scenario loses the leader's last packets under load, and requires service.

package scenarios

import (
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// strand lets the leader's next slots reach the first two acceptors only. It is over long before
// anyone would call an election.
func strand(t *trial.Trial, leader *cluster.Node) {
	t.Note("%s reaches only %v", leader, t.Acceptors()[:2])
	t.CutOneWay(cluster.Nodes{leader}, t.Acceptors()[2:])
	time.Sleep(100 * time.Millisecond)
}

// restart starts nodes that are down, and drops whatever the cuts had held back.
func restart(t *trial.Trial, nodes cluster.Nodes) {
	t.HealAndReset()
	t.Revive(nodes)
}

func TestAllTenKilledAndTwoAcceptorsStayDown(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, stranded := range []bool{true, false} {
			if stranded {
				strand(t, t.Leader())
			}
			t.Inflict(trial.Kill, t.Nodes)
			restart(t, t.Nodes.Except(t.Pick(2, t.Acceptors()[2:])...))
			t.ExpectService(t.Keepers())
			t.Restore()
		}
	})
}

func TestLeaderAndAnAcceptorRestartWhileTwoAreDead(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		t.Inflict(trial.Kill, t.Acceptors()[5:])
		t.ExpectService(t.Keepers())
		victims := cluster.Nodes{t.Leader(), t.Acceptors()[4]}
		strand(t, victims[0])
		t.Inflict(trial.Kill, victims)
		restart(t, victims)
		t.ExpectService(t.Keepers())
	})
}

func TestLeaderAndAnAcceptorKilledWhileTwoCatchUp(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		returning := t.Acceptors()[5:]
		t.Inflict(trial.Kill, returning)
		t.ExpectService(t.Keepers())
		leader := t.Leader()
		strand(t, leader)
		t.Inflict(trial.Kill, cluster.Nodes{leader, t.Acceptors()[4]})
		restart(t, returning)
		t.ExpectService(t.Keepers().Except(leader))
	})
}

func TestLeaderAndOneMoreKilledOverAStrandedSlot(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, other := range []func(leader *cluster.Node) *cluster.Node{
			func(*cluster.Node) *cluster.Node { return t.Acceptors()[6] },
			func(leader *cluster.Node) *cluster.Node { return t.Keepers().Except(leader)[0] }, // its backup
		} {
			leader := t.Leader()
			victims := cluster.Nodes{leader, other(leader)}
			strand(t, leader)
			t.Inflict(trial.Kill, victims)
			t.HealAndReset()
			t.ExpectService(t.Keepers().Except(victims...))
			t.Restore()
		}
	})
}
