package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/separated"
	"blindlog/verify/trial"
)

// A refill that does not fit stops at 1.25 times the reserve, which is half of a small disk.
const refilledFreeBytes = smallDisk * 3 / 4

// All keepers lose their folders. The first to be back has a disk that is too small for the values,
// and only a leader can rebuild them from the acceptors.
func TestALeaderWithNoRoomForItsValuesGivesWay(t *testing.T) {
	t.Parallel()
	disks := mountSmallDisks(t, 1)
	tuning := map[string]any{"segment_bytes": "1MiB", "reserve_bytes": "16MiB"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		crampedArchive(t)

		small, large := t.Keepers()[:1], t.Keepers()[1:]
		t.Inflict(trial.Wipe, t.Keepers())
		t.Must(errors.Join(os.RemoveAll(small[0].Data()), os.Symlink(<-disks, small[0].Data())))
		t.Revive(small)
		t.Eventually(func() error {
			if missing, err := small[0].Metric("missing_values"); missing == 0 {
				return fmt.Errorf("%v has not begun to rebuild (%v)", small, err)
			}
			return nil
		})
		t.Revive(large)
		unfitRequireService(t, large)

		t.Inflict(trial.Kill, small)
		t.Must(os.Remove(small[0].Data()))
		t.Revive(small)
	})
}

// No keeper has room for the values, and reads are served (K144). Two get larger disks and restart, but cannot hear the leader.
func TestALeaderWithNoRoomThatIsCutOffIsReplaced(t *testing.T) {
	t.Parallel()
	disks := mountSmallDisks(t, 3)
	tuning := map[string]any{"segment_bytes": "1MiB", "reserve_bytes": "16MiB"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		crampedArchive(t)
		t.Inflict(trial.Wipe, t.Keepers())
		for _, keeper := range t.Keepers() {
			t.Must(errors.Join(os.RemoveAll(keeper.Data()), os.Symlink(<-disks, keeper.Data())))
		}
		t.Revive(t.Keepers())
		t.Eventually(func() error {
			if slices.ContainsFunc(t.Keepers(), func(it *cluster.Node) bool { return crampedFreeBytes(t, it) > refilledFreeBytes }) {
				return errors.New("the disks are not full yet")
			}
			return nil
		})
		for _, keeper := range t.Keepers() {
			t.Eventually(func() error {
				got, err := t.ClientOf(keeper).Get(context.Background(), t.Partitions[0]+"archive/63")
				t.Require(err != nil || len(got.Kvs) == 1 && string(got.Kvs[0].Value) == string(make([]byte, 1<<20)), "the last value is wrong")
				return err
			})
		}
		// The one that campaigned last leads.
		time.Sleep(3 * time.Second)
		cramped := cluster.Nodes{slices.MaxFunc(t.Keepers(), func(a, b *cluster.Node) int {
			return strings.Compare(lastLogLine(a, "campaigning"), lastLogLine(b, "campaigning"))
		})}
		others := t.Keepers().Except(cramped...)
		t.Cut(cramped, others)
		t.Inflict(trial.Kill, others)
		crampedGrow(t, others)
		t.Revive(others[:1]) // two would take the lead even from a sound leader
		t.Eventually(func() error {
			_, err := t.ClientOf(others[0]).Put(context.Background(), t.Partitions[0]+"canary", "")
			return err
		})
		t.Revive(others[1:])
		crampedGrow(t, cramped)
	})
}

// Its maintainer is slow to write the values that come, and to see what room they have taken.
func TestARefillingStandbyWithSlowReadsDoesNotFillItsDisk(t *testing.T) {
	t.Parallel()
	disks, library := mountSmallDisks(t, 1), compileSlowDisk(t)
	tuning := map[string]any{"segment_bytes": "1MiB", "reserve_bytes": "16MiB"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		standby := t.Keepers().Except(t.Leader())[:1]
		preloadSlowDisk(t, library, standby)
		crampedArchive(t)
		t.Inflict(trial.Wipe, standby)
		t.Must(errors.Join(os.RemoveAll(standby[0].Data()), os.Symlink(<-disks, standby[0].Data())))
		cure := slowDisk{read: 20 * time.Millisecond}.inflict(t, standby)
		t.Revive(standby)
		least, lowAt := int64(smallDisk), time.Now()
		for deadline := lowAt.Add(cluster.Patience); time.Since(lowAt) < 3*time.Second; time.Sleep(time.Millisecond) {
			t.Require(time.Now().Before(deadline), "the standby does not refill")
			if least = min(least, crampedFreeBytes(t, standby[0])); least > refilledFreeBytes {
				lowAt = time.Now()
			}
		}
		fmt.Println("the standby had at least", least, "bytes free")
		t.Require(least > smallDisk/4, "the refill took half of the reserve")
		t.Require(lastLogLine(standby[0], "the disk is full") == "", "a write found the disk full")
		cure()
		crampedGrow(t, standby)
	})
}

// crampedArchive saves twice what a small disk takes, in values that the log no longer brings.
func crampedArchive(t *trial.Trial) {
	leader, value := t.Leader(), string(make([]byte, 1<<20))
	for number := range 2 * smallDisk >> 20 {
		t.Put(leader, fmt.Sprint(t.Partitions[0], "archive/", number), value)
	}
	separated.AwaitTrim(t, leader)
}

func crampedGrow(t *trial.Trial, nodes cluster.Nodes) {
	for _, node := range nodes {
		t.Must(syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, "size=400m"))
	}
}

func crampedFreeBytes(t *trial.Trial, node *cluster.Node) int64 {
	var disk syscall.Statfs_t
	t.Must(syscall.Statfs(node.Data(), &disk))
	return int64(disk.Bavail) * disk.Bsize
}

// lastLogLine is the last line of the node's log that has the text, if any does. It begins with the time.
func lastLogLine(node *cluster.Node, text string) (last string) {
	log, _ := os.ReadFile(node.Log())
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, text) {
			last = line
		}
	}
	return last
}
