// Reads on disks that have less room than the nodes would ever have left on them.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestAQuotaBelowWhatIsStoredStopsNoReadOrDelete(t *testing.T) {
	tuning := map[string]any{"reserve_bytes": "16MiB", "segment_bytes": "1MiB"}
	run(t, trial.Options{Sharing: "shamir", Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		t.Load.Stop()
		keeper := t.Keepers()[0]
		for number := range 30 {
			t.Put(keeper, fmt.Sprint(ballastPrefix, number), strings.Repeat("v", 1<<20))
		}
		t.Inflict(trial.Kill, t.Nodes)
		t.Must(t.Acceptors().Retune(map[string]any{"quota_bytes": "8MiB"}))
		t.Revive(t.Nodes)
		readAtEveryKeeper(t)
		t.Insist(func(ctx context.Context) error {
			if _, err := t.ClientOf(keeper).Put(ctx, ballastPrefix, ""); !errors.Is(err, rpctypes.ErrNoSpace) {
				return errors.Join(errors.New("puts are not refused for space"), err)
			}
			return nil
		})
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(keeper).Delete(ctx, ballastPrefix, clientv3.WithPrefix())
			return err
		})
		t.Put(keeper, ballastPrefix, "")
		t.ReadBack(t.Keepers())
		t.Abandon()
	})
}

// The disks fill under load, and stay full through a failover and a restart of their nodes.
func TestReadsGoOnWhenSomethingElseFillsTheDisks(t *testing.T) {
	for name, it := range map[string]struct {
		role, sharing string
		freeBytes     int64
	}{
		"acceptors-nearly": {"acceptors", "ssms", 1 << 20},
		"acceptors":        {"acceptors", "shamir", 0},
		"keepers":          {"keepers", "ssms", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disks := mountSmallDisks(t, 3)
			run(t, trial.Options{Sharing: it.sharing, Tuning: littleSpace, Load: load.Light}, func(t *trial.Trial) {
				victims := tooMany[it.role](t)
				moveTo(t, disks, victims)
				leader := t.Leader()
				defer hog(t, victims, it.freeBytes)()
				time.Sleep(500 * time.Millisecond)
				for _, restarted := range []cluster.Nodes{{leader}, victims} {
					t.Inflict(trial.Kill, restarted)
					t.Revive(restarted)
					readAtEveryKeeper(t)
				}
			})
		})
	}
}

// The ballast is 1 MiB here, and the put that is in flight as the disks fill is larger.
func TestReadsGoOnWithMoreInFlightThanAFullDiskTakes(t *testing.T) {
	disks := mountSmallDisks(t, 3)
	run(t, trial.Options{Sharing: "shamir", Tuning: littleSpace, Load: load.Light}, func(t *trial.Trial) {
		victims := tooMany["acceptors"](t)
		moveTo(t, disks, victims)
		t.Load.Stop()
		readAfterFillingInMidFlight(t, victims, 1, func() func() { return hog(t, victims, 0) })
	})
}

// An idle node's ballast is 4 MiB, and these puts take more. The same load came before them.
func TestReadsGoOnWithTheUsualLoadInFlightAsTheDisksFill(t *testing.T) {
	disks := mountSmallDisks(t, 3)
	resize := func(disk string, bytes int64) error {
		return syscall.Mount("", disk, "", syscall.MS_REMOUNT, fmt.Sprint("size=", bytes))
	}
	large := make(chan string, 3)
	for range 3 {
		disk := <-disks
		must(t, resize(disk, 1<<30))
		large <- disk
	}
	tuning := map[string]any{"reserve_bytes": "256MiB"}
	run(t, trial.Options{Sharing: "shamir", Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		victims := tooMany["acceptors"](t)
		moveTo(t, large, victims)
		t.Load.Stop()
		t.Eventually(func() error {
			sendLargePuts(t, t.Leader(), 4, 5*time.Second)
			for _, node := range victims {
				var file syscall.Stat_t
				if err := syscall.Stat(filepath.Join(node.Data(), "ballast"), &file); err != nil || file.Blocks*512 < 16<<20 {
					return errors.Join(fmt.Errorf("the ballast of %v has not grown", node), err)
				}
			}
			return nil
		})
		readAfterFillingInMidFlight(t, victims, 4, func() func() {
			for _, node := range victims {
				var disk syscall.Statfs_t
				t.Must(syscall.Statfs(node.Data(), &disk))
				t.Must(resize(node.Data(), int64(disk.Blocks-disk.Bfree)*disk.Bsize))
			}
			return func() {}
		})
	})
}

func readAfterFillingInMidFlight(t *trial.Trial, victims cluster.Nodes, puts int, fill func() (giveBack func())) {
	leader := t.Leader()
	t.Inflict(trial.Freeze, victims)
	sendLargePuts(t, leader, puts, 300*time.Millisecond)
	defer fill()()
	t.Inflict(trial.Kill, victims.And(leader))
	t.Revive(victims.And(leader))
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	_, err := t.ClientOf(leader).Get(ctx, "absent")
	t.Require(err == nil, "no read after the restart: %w", err)
	t.Abandon()
}

// sendLargePuts sends so many puts at once, whatever becomes of them.
func sendLargePuts(t *trial.Trial, keeper *cluster.Node, count int, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var puts sync.WaitGroup
	for range count {
		puts.Go(func() { _, _ = t.ClientOf(keeper).Put(ctx, ballastPrefix, strings.Repeat("v", 1_400_000)) })
	}
	puts.Wait()
}

// hog takes all but so many bytes of each node's disk, and whatever is freed, until it is told to give it back.
func hog(t *trial.Trial, nodes cluster.Nodes, freeBytes int64) (giveBack func()) {
	t.Note("fill the disks of %v", nodes)
	var files []*os.File
	for _, node := range nodes {
		file, err := os.Create(filepath.Join(node.Data(), "hog"))
		t.Must(errors.Join(err, os.Remove(filepath.Join(node.Data(), "hog"))))
		files = append(files, file)
	}
	grow := func() {
		for _, file := range files {
			var disk syscall.Statfs_t
			if syscall.Fstatfs(int(file.Fd()), &disk) == nil {
				_, _ = file.Write(make([]byte, max(0, int64(disk.Bavail)*disk.Bsize-freeBytes)))
			}
		}
	}
	grow()
	done := make(chan struct{})
	go func() {
		for {
			select {
			case <-done:
				for _, file := range files {
					_ = file.Close()
				}
				return
			case <-time.After(20 * time.Millisecond):
				grow()
			}
		}
	}()
	return func() { close(done) }
}

func readAtEveryKeeper(t *trial.Trial) {
	for _, keeper := range t.Keepers() {
		t.Note("reading at %s", keeper)
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(keeper).Get(ctx, "absent")
			return err
		})
	}
}
