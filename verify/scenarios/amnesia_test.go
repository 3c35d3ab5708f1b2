// Nodes that come back with an old disk, an empty one, or one that the log has left behind.

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

var forgetting = []trial.Harm{trial.Wipe, trial.RollBack}

func TestTwoAcceptorsForgetAsTheLeaderDies(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, harm := range forgetting {
			victims := t.Pick(2, t.Acceptors())
			t.Prepare(victims)
			leader := t.Leader()
			t.Inflict(trial.Kill, victims.And(leader))
			t.Inflict(harm, victims)
			t.Revive(victims)
			t.ExpectService(t.Keepers().Except(leader))
			t.Restore()
		}
	})
}

// The keepers forget too, so that only the acceptors' shares can bring the records back.
func TestTwoAcceptorsForgetInAColdStart(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, harm := range forgetting {
			victims := t.Pick(2, t.Acceptors()).And(t.Keepers()...)
			t.Prepare(victims)
			t.Inflict(trial.Kill, t.Nodes)
			t.Inflict(harm, victims)
			t.Restore()
		}
	})
}

// Writes are saved by exactly five acceptors. Two of those forget them, as do all keepers, and two
// more are cut off. The five that can be reached look like a quorum but hold one share of those
// writes: a keeper that believes them starts a second history.
func TestForgetfulAcceptorsDoNotMakeAQuorum(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, harm := range forgetting {
			acceptors := t.Pick(6, t.Acceptors())
			forgetful, behind, witnesses := acceptors[:2].And(t.Keepers()...), acceptors[2:4], acceptors[4:]
			t.Prepare(forgetful)
			t.Inflict(trial.Isolate, behind)
			t.ExpectService(t.Keepers())
			t.Inflict(harm, forgetful)
			t.HealAndReset()
			t.Inflict(trial.Isolate, witnesses)
			t.Revive(forgetful)
			t.ExpectNoSaves(trial.SeveralElections)
			t.Restore()
		}
	})
}

// Three of the five shares of some writes are destroyed, with every keeper's disk. Those writes
// are lost, and the cluster must wait for ever sooner than carry on as if they had never been.
func TestThreeWipedAcceptorsStopTheLog(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		acceptors := t.Pick(5, t.Acceptors())
		wiped, behind := acceptors[:3].And(t.Keepers()...), acceptors[3:]
		t.Inflict(trial.Isolate, behind)
		t.ExpectService(t.Keepers())
		t.Inflict(trial.Wipe, wiped)
		t.HealAndReset()
		t.Revive(wiped)
		t.ExpectNoSaves(2 * trial.SeveralElections)
		t.Abandon()
	})
}

// The forgetful keeper is left as the only one, so it has to lead.
func TestKeeperForgets(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, harm := range forgetting {
			victim := cluster.Nodes{t.Leader()}
			t.Prepare(victim)
			t.Survive(harm, victim)
			t.Inflict(trial.Kill, t.Keepers())
			t.Inflict(harm, victim)
			t.Revive(victim)
			t.ExpectService(victim)
			t.Restore()
		}
	})
}

// In the end the latecomer is one of only five acceptors, so no keeper can recover without it.
func TestAcceptorFarBehindTheTrimPointCatchesUp(t *testing.T) { catchUpAndLose(t, loseInMidWrite) }

func TestAcceptorFarBehindTheTrimPointCatchesUpAndNeedsNoOperator(t *testing.T) {
	catchUpAndLose(t, loseBetweenWrites)
}

func catchUpAndLose(t *testing.T, lose func(*trial.Trial, cluster.Nodes)) {
	slowCatchUp := map[string]any{"catch_up_bytes_per_second": "20MiB"}
	inBothModes(t, slowCatchUp, func(t *trial.Trial) {
		late := t.Pick(1, t.Acceptors())
		t.Inflict(trial.Kill, late)
		t.Must(t.Load.Fill(1000, cluster.Patience))
		t.AwaitFullPass(t.Keepers())

		leader, before := t.Leader(), late[0].Files()
		t.Revive(late)
		t.Eventually(func() error {
			var received int64
			for _, file := range late[0].Files() {
				if !slices.ContainsFunc(before, func(old cluster.File) bool { return old.Path == file.Path }) {
					received += file.Size
				}
			}
			if received < 512<<10 {
				return errors.New("catching up has not begun")
			}
			return nil
		})
		t.Inflict(trial.Kill, late.And(leader))
		t.Restore()

		lose(t, t.Pick(2, t.Acceptors().Except(late...)))
	})
}

func TestBothSitesLost(t *testing.T) { loseBothSites(t, loseInMidWrite) }

func TestBothSitesLostBetweenWritesNeedNoOperator(t *testing.T) { loseBothSites(t, loseBetweenWrites) }

func loseBothSites(t *testing.T, lose func(*trial.Trial, cluster.Nodes)) {
	inBothModes(t, nil, func(t *trial.Trial) {
		t.Must(t.Load.Fill(400, cluster.Patience))
		t.AwaitFullPass(t.Keepers())
		lose(t, t.Zones("site-a", "site-b").Except(t.Keepers()...))
	})
}

// loseInMidWrite wipes every keeper and two acceptors, and requires every record to be served from the other five.
func loseInMidWrite(t *trial.Trial, destroyed cluster.Nodes) {
	t.Inflict(trial.Wipe, destroyed.And(t.Keepers()...))
	t.Revive(t.Keepers())
	t.Eventually(func() error { return serveWithout(t, destroyed) })
	t.ExpectService(t.Keepers())
	t.ReadBack(t.Keepers())
}

// loseBetweenWrites does so at a moment when those five hold the same slots, and allows no `declare-lost`.
// Stopping the load would not ensure that, since cleaning and the audit trail write too.
func loseBetweenWrites(t *trial.Trial, destroyed cluster.Nodes) {
	survivors := t.Acceptors().Except(destroyed...)
	t.Eventually(func() error {
		t.Restore()
		t.Inflict(trial.Kill, t.Keepers())
		time.Sleep(time.Second) // for what is still on its way to an acceptor's disk
		details, err := t.Details()
		t.Must(err)
		ends := map[int]bool{}
		for _, acceptor := range survivors {
			ends[details[acceptor.Name].End] = true
		}
		if len(ends) > 1 {
			return fmt.Errorf("the acceptors' logs end at %v", ends)
		}
		return nil
	})
	t.Inflict(trial.Wipe, destroyed.And(t.Keepers()...))
	t.Revive(t.Keepers())
	t.ExpectService(t.Keepers())
	t.ReadBack(t.Keepers())
}

// serveWithout fails while the empty keepers do not serve. The leader died while it dealt, so its last
// slot may be with only one or two of the five acceptors. Nobody can then tell whether that was
// acknowledged, and only then may `declare-lost` be needed.
func serveWithout(t *trial.Trial, destroyed cluster.Nodes) error {
	shards, err := t.Shards()
	t.Must(err)
	if names := shards[0].DeclareLost; len(names) > 0 {
		details, err := t.Details()
		t.Must(err)
		var ends []int
		for _, acceptor := range t.Acceptors().Except(destroyed...) {
			ends = append(ends, details[acceptor.Name].End)
			t.Require(!slices.Contains(names, acceptor.Name), "%v is to be declared lost, and is not", acceptor)
		}
		slices.Sort(ends)
		t.Require(ends[2] < ends[4], "`status` asks for `declare-lost`, though three have the last slot: %v", ends)
		t.Note("declare-lost %v, since the acceptors' logs end at %v", names, ends)
		_, err = t.Command(append([]string{"declare-lost"}, names...)...)
		return err
	} else if !shards[0].Serving {
		return errors.New("the new keepers do not serve")
	}
	return nil
}

// Nobody in reach remembers who held shares, and the one keeper has missed acknowledged writes.
func TestFiveWipedAcceptorsStopAKeeperThatIsBehind(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		late, wiped := t.Pick(1, t.Keepers().Except(t.Leader())), t.Pick(5, t.Acceptors())
		t.ExpectService(t.Keepers())
		t.Inflict(trial.Kill, late)
		t.ExpectService(t.Keepers().Except(late...))
		t.Inflict(trial.Kill, t.Keepers().Except(late...).And(t.Acceptors().Except(wiped...)...))
		t.Inflict(trial.Wipe, wiped)
		t.Revive(wiped.And(late...))
		t.ExpectNoSaves(2 * trial.SeveralElections)
		t.Abandon()
	})
}

// The keepers have the only copies. The runbook's way out is a refill, and then a restart.
func TestALeaderThatStaysUpRefillsFiveWipedAcceptors(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		wiped := t.Pick(5, t.Acceptors())
		t.ExpectService(t.Keepers())
		t.Inflict(trial.Wipe, wiped)
		t.Revive(wiped)
		t.ExpectNoSaves(trial.SeveralElections)
		t.Inflict(trial.Kill, wiped)
		t.Revive(wiped)
		t.ExpectService(t.Keepers())
	})
}

// A later leader has saved writes, and all who knew of it have lost their disks. Every machine is
// in the old leader's reach, and none tells it of that term.
func TestADeposedLeaderRefillsNobodyBesideKeepersThatHaveRestarted(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		t.ExpectService(t.Keepers())
		old, wiped := cluster.Nodes{t.Leader()}, t.Pick(5, t.Acceptors())
		others := t.Keepers().Except(old...)
		t.Inflict(trial.Freeze, old)
		t.Inflict(trial.Isolate, old.And(t.Acceptors().Except(wiped...)...))
		t.ExpectService(others)
		t.Inflict(trial.Wipe, wiped.And(others...))
		t.HealAndReset()
		t.Revive(wiped.And(others...))
		old.Thaw()
		t.ExpectNoSaves(trial.SeveralElections)
		t.Inflict(trial.Kill, wiped)
		t.Revive(wiped)
		t.ExpectNoSaves(trial.SeveralElections)
		t.Abandon()
	})
}
