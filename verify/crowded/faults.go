// Faults that are aimed at writes on their way to a leader, and at their outcomes on the way back.

package crowded

import (
	"context"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Script is a named fault. It starts and ends with a healthy cluster.
type Script struct {
	Name string
	Play func(*trial.Trial)
}

// Scripts are all that there are.
var Scripts = []Script{
	{"leader", leaderIsLost},
	{"successor", SuccessorIsLostToo},
	{"outcomes", outcomesAreLost},
	{"links", linksKeepBreaking},
	{"left-behind", senderIsLeftBehind},
	{"stop", keepersAreStopped},
	{"slow-link", leadersLinkIsSlow},
	{"backups", backupsAreSlowInTurn},
	{"amnesia", leaderAndTwoAcceptorsForget},
	{"rot", keepersFilesRot},
}

func leaderIsLost(t *trial.Trial) {
	t.Pause(burst + lull)
	t.Survive(trial.OneOf(t, trial.Outages), cluster.Nodes{t.Leader()})
}

// SuccessorIsLostToo strikes the leader that writes were sent to again, just as the first returns.
func SuccessorIsLostToo(t *trial.Trial) {
	t.Pause(burst + lull)
	first := t.Leader()
	t.Inflict(trial.OneOf(t, trial.Outages), cluster.Nodes{first})
	second, err := t.LeaderAmong(t.Keepers().Except(first))
	t.Must(err)
	t.Pause(100 * time.Millisecond)
	t.Release()
	t.Survive(trial.OneOf(t, trial.Outages), cluster.Nodes{second})
}

// The leader commits a standby's writes and cannot say so. Only the next one's log can.
func outcomesAreLost(t *trial.Trial) {
	t.Pause(burst + lull)
	leader := cluster.Nodes{t.Leader()}
	t.Note("%v is not heard by the standbys", leader)
	t.CutOneWay(leader, t.Pick(1+t.Random.IntN(2), t.Keepers().Except(leader...)))
	t.Pause(time.Second)
	t.Survive(trial.OneOf(t, []trial.Harm{trial.Kill, trial.Freeze}), leader)
}

func linksKeepBreaking(t *trial.Trial) {
	for range 8 {
		ends := t.Pick(2, t.Keepers())
		t.Sever(ends[:1], ends[1:])
		t.Pause(300 * time.Millisecond)
		t.Rejoin(ends[:1], ends[1:])
		t.Pause(500 * time.Millisecond)
	}
	t.Restore()
}

// A standby sleeps through a change of leader with its writes under way, and perhaps through the
// trimming of their receipts.
func senderIsLeftBehind(t *trial.Trial) {
	t.Pause(burst + lull)
	leader := t.Leader()
	t.Inflict(trial.OneOf(t, []trial.Harm{trial.Freeze, trial.Deafen}), t.Pick(1, t.Keepers().Except(leader)))
	t.Pause(300 * time.Millisecond)
	t.Inflict(trial.Kill, cluster.Nodes{leader})
	t.Revive(cluster.Nodes{leader})
	t.Pause(2 * trial.SeveralElections)
	t.Restore()
}

func keepersAreStopped(t *trial.Trial) {
	for _, keeper := range t.Pick(3, t.Keepers()) {
		t.Pause(burst + lull)
		t.Note("stop %v", keeper)
		t.Must(keeper.Stop(syscall.SIGTERM))
		t.Count(trial.Report{Faults: 1})
		t.Restore()
	}
}

// The window shrinks and the backup changes. A standby must take over all the same.
func leadersLinkIsSlow(t *trial.Trial) {
	leader := cluster.Nodes{t.Leader()}
	t.Note("the link of %v is slow", leader)
	t.Count(trial.Report{Faults: 1})
	leader.Shape(cluster.Uplink{BytesPerSecond: 1 << 20})
	_, err := t.LeaderAmong(t.Keepers().Except(leader...))
	t.Must(err)
	t.ExpectService(t.Keepers().Except(leader...))
	leader.Shape(cluster.Uplink{})
	t.Restore()
}

// Whichever standby is the backup turns slow, then both are, and then the leader and two acceptors are lost.
func backupsAreSlowInTurn(t *trial.Trial) {
	leader := cluster.Nodes{t.Leader()}
	standbys := t.Keepers().Except(leader...)
	for _, slow := range []cluster.Nodes{standbys[:1], standbys[1:], standbys} {
		t.Note("the way to %v is slow", slow)
		t.Throttle(leader, standbys, 0)
		t.Throttle(leader, slow, 256<<10)
		t.Pause(time.Second)
		t.Work(leader)
	}
	t.Inflict(trial.Kill, leader.And(t.Pick(2, t.Acceptors())...))
	t.Throttle(leader, standbys, 0)
	t.ExpectService(standbys)
	t.Restore()
}

// The keeper that returns serves its part of the crowd while it lacks the archive.
func leaderAndTwoAcceptorsForget(t *trial.Trial) {
	victims := t.Pick(2, t.Acceptors()).And(t.Leader())
	t.Prepare(victims)
	t.Pause(burst + lull)
	t.Survive(trial.OneOf(t, []trial.Harm{trial.Wipe, trial.RollBack}), victims)
}

// Rehearsals and reads meet the damage, and keepers start over with writes under way.
func keepersFilesRot(t *trial.Trial) {
	victims := t.Pick(1+t.Random.IntN(2), t.Keepers())
	t.Note("bits flip under %v", victims)
	t.Count(trial.Report{Faults: 1})
	for _, keeper := range victims {
		for _, file := range keeper.Files() {
			if file.Size > 64<<10 && t.Random.IntN(3) == 0 {
				flipBit(file.Path, t.Random.Int64N(file.Size))
			}
		}
	}
	t.Nurse(victims, func() {
		time.Sleep(2 * (burst + lull))
		t.Must(t.AwaitHealthy())
		t.ReadBack(t.Keepers())
	})
	// With so much history, cleaning would take minutes to reach the damage that is left.
	t.Survive(trial.Wipe, victims)
}

// flipBit leaves a file alone that has just been deleted or cut.
func flipBit(path string, offset int64) {
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		defer file.Close()
		var one [1]byte
		if _, err := file.ReadAt(one[:], offset); err == nil {
			_, _ = file.WriteAt([]byte{one[0] ^ 1}, offset)
		}
	}
}

// evictFiles keeps a keeper's files out of the page cache, where its index would always be found.
func evictFiles(ctx context.Context, keeper *cluster.Node) {
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		for _, file := range keeper.Files() {
			if opened, err := os.Open(file.Path); err == nil {
				_ = unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_DONTNEED) // it is only advice
				opened.Close()
			}
		}
	}
}
