// Attacks by acceptors that lie. Each of them once worked: see journal/lying-acceptors.md.

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// With the WAN's delays, provider-a's answers are always among the first five.
func attack(t *testing.T, script func(*trial.Trial)) {
	t.Parallel()
	report, err := trial.Run(trial.Options{Load: load.Light, WAN: true}, script)
	t.Logf("%+v", report)
	if err != nil {
		t.Error(err)
	}
}

func TestAFalseTrimPointEmptiesNoStore(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		t.Must(t.Load.Fill(1000, cluster.Patience))
		t.Corrupt("empty-a-store", t.Pick(1, t.Zones("provider-a")))
		time.Sleep(2 * trial.SeveralElections)
		t.ReadBack(t.Keepers())
		t.ReplaceLeader()
		t.ReplaceLeader()
	})
}

// No honest acceptor may get ahead of the keepers' trim point, and in the end only shares are left.
func TestATrimPointInFlightIsNotPassedOn(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		t.Must(t.Load.Fill(1000, cluster.Patience))
		liar := t.Pick(1, t.Zones("provider-a"))
		t.Corrupt("trim-too-early", liar)
		for range 4 {
			for range 8 {
				t.Churn(t.Keepers()[0], 1<<20)
				expectNoEarlyTrim(t, t.Acceptors().Except(liar...))
			}
			t.ReplaceLeader()
		}
		t.Inflict(trial.Wipe, t.Keepers())
	})
}

func expectNoEarlyTrim(t *trial.Trial, acceptors cluster.Nodes) {
	before, err := t.Details()
	t.Must(err)
	after, err := t.Details()
	t.Must(err)
	committed := 0
	for _, keeper := range t.Keepers() {
		committed = max(committed, after[keeper.Name].Trim)
	}
	for _, acceptor := range acceptors {
		erased := before[acceptor.Name].Start
		t.Require(erased <= committed, "%v has erased ..%d, and the log allows only ..%d", acceptor, erased, committed)
	}
}

func TestAFalsePredecessorDropsNoWrite(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		t.Corrupt("drop-a-write", t.Pick(1, t.Zones("provider-a")))
		for range 3 {
			leader := cluster.Nodes{t.Leader()}
			standbys := t.Keepers().Except(leader...)
			t.Inflict(trial.Kill, standbys)
			t.ExpectService(leader)
			t.Inflict(trial.Wipe, leader)
			t.Revive(standbys)
			t.ExpectService(standbys)
			t.Revive(leader)
			t.Work(t.Keepers())
		}
	})
}

func TestEmptySharesDoNotFillAKeepersMemory(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		liars := t.Zones("provider-a")
		t.Corrupt("flood", liars[:1])
		t.Corrupt("hold-up-recovery", liars[1:])
		t.Work(t.Keepers())
		leader := t.Leader()
		t.Inflict(trial.Kill, cluster.Nodes{leader})
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			for _, keeper := range t.Keepers().Except(leader) {
				usage, err := keeper.Usage()
				t.Must(err)
				t.Require(usage.PeakBytes < 512<<20, "%v has grown to %d MiB", keeper, usage.PeakBytes>>20)
			}
		}
		t.ExpectService(t.Keepers().Except(leader))
	})
}

func TestOutbiddingDoesNotStopTheLog(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		t.Corrupt("outbid", t.Pick(1, t.Zones("provider-a")))
		time.Sleep(time.Second)
		t.ExpectService(t.Keepers())
		t.ReplaceLeader()
	})
}

func TestLiarsAreNamedAndAreNoSpares(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		liars := t.Pick(2, t.Untrusted())
		t.Corrupt("discard", liars[:1])
		t.ExpectNamed(liars[:1])
		t.Corrupt("outbid", liars[1:])
		t.ExpectNamed(liars)
		t.ExpectService(t.Keepers())
		t.ExpectNoneNamedBut(liars)
	})
}

// The deposed leader hears the two liars and two honest acceptors, and so must confirm no read.
func TestTwoLiarsServeTwoLeaders(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		liars, leader := t.Zones("provider-a"), t.Leader()
		t.Corrupt("serve-two-leaders", liars)
		t.Work(t.Keepers())
		others, loyal := t.Keepers().Except(leader), t.Pick(2, t.Acceptors().Except(liars...))
		t.Sever(cluster.Nodes{leader}, t.Nodes.Except(liars.And(loyal...).And(leader)...))
		t.Sever(others, loyal)
		t.ExpectService(others)
		time.Sleep(trial.SeveralElections)
	})
}

func TestTwoLiarsFollowRandomPlotsAcrossElections(t *testing.T) {
	attack(t, func(t *trial.Trial) {
		liars := t.Pick(2, t.Untrusted())
		t.Corrupt("1", liars)
		t.ExpectService(t.Keepers())
		t.ReplaceLeader()
		t.DeposeLeader(liars)
		t.ReplaceLeader()
		t.ExpectNoneNamedBut(liars)
	})
}

// The liar is honest again before the keepers restart, so none can catch it a second time.
func TestALiarStaysNamedUntilItIsReplaced(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		liar := acceptors(t, 3)
		expect := func(isNamed bool, spare int) {
			t.Eventually(func() error {
				offences, counted, err := t.Offences()
				t.Must(err)
				if len(offences[liar[0].Name]) > 0 != isNamed || counted != spare {
					return fmt.Errorf("%d to spare, with the offences %v", counted, offences)
				}
				return nil
			})
		}
		t.Corrupt("outbid", liar)
		expect(true, 1)
		t.Restore()
		t.Inflict(trial.Kill, t.Keepers())
		t.Restore()
		expect(true, 1)
		t.ExpectNoneNamedBut(liar)
		beginReplacing(t, liar[0])
		awaitMoved(t)
		expect(false, 2)
	})
}
