// Disks that have free bytes, and no free inodes.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestReadsGoOnWithNoFreeInodes(t *testing.T) {
	withoutInodes(t, "acceptors", func(t *trial.Trial, _ cluster.Nodes) {
		ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
		defer cancel()
		_, err := t.ClientOf(t.Keepers()[0]).Get(ctx, "absent")
		t.Must(err)
	})
}

// The inodes go under load, and stay away through a failover and a restart of their nodes.
func TestWithNoFreeInodesPutsAreRefusedAndRestartsStopNoRead(t *testing.T) {
	for role := range tooMany {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			disks := mountSmallDisks(t, 3)
			run(t, trial.Options{Sharing: "ssms", Tuning: littleSpace, Load: load.Light}, func(t *trial.Trial) {
				victims := tooMany[role](t)
				moveTo(t, disks, victims)
				leader := t.Leader()
				stop := hogInodes(t, victims)
				defer stop()
				t.Insist(func(ctx context.Context) error {
					if _, err := t.ClientOf(leader).Put(ctx, ballastPrefix, ""); !errors.Is(err, rpctypes.ErrNoSpace) {
						return errors.Join(errors.New("puts are not refused for space"), err)
					}
					return nil
				})
				for _, restarted := range []cluster.Nodes{{leader}, victims} {
					t.Inflict(trial.Kill, restarted)
					t.Revive(restarted)
					readAtEveryKeeper(t)
				}
				stop()
				for _, node := range victims {
					t.Must(syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, "nr_inodes=2000"))
				}
				t.Put(leader, ballastPrefix, "")
			})
		})
	}
}

// The nodes have spent the files that they had set aside, and cannot open their shard after a restart.
func TestStatusNamesTheNodesThatHaveNoFreeInodes(t *testing.T) {
	for role := range tooMany {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			withoutInodes(t, role, func(t *trial.Trial, victims cluster.Nodes) {
				for _, node := range victims {
					// These are not freed, or the node might get them back.
					t.Must(os.Rename(filepath.Join(node.Data(), "inodes"), filepath.Join(node.Data(), "spent")))
				}
				var restarted time.Time
				t.Eventually(func() error {
					// A start may delete a file, and so find one inode.
					if time.Since(restarted) > 6*time.Second {
						t.Inflict(trial.Kill, victims)
						t.Revive(victims)
						restarted = time.Now()
					}
					said, _ := t.Command("status")
					_, awaited, _ := strings.Cut(said, "Waiting for")
					isNamed := func(n *cluster.Node) bool { return strings.Contains(awaited, n.Name) }
					if !strings.Contains(awaited, "inodes") || len(victims.Where(isNamed)) < len(victims) || strings.Contains(said, "slow link") {
						return fmt.Errorf("%v have no inodes, and status says:\n%s", victims, said)
					}
					return nil
				})
			})
		})
	}
}

// Each restart spends some of the files that a node has set aside. These have all but two behind them.
func TestReadsGoOnThroughManyRestartsWithNoFreeInodes(t *testing.T) {
	withoutInodes(t, "keepers", func(t *trial.Trial, victims cluster.Nodes) {
		t.Inflict(trial.Kill, victims)
		for _, node := range victims {
			files, _ := filepath.Glob(filepath.Join(node.Data(), "inodes", "*"))
			for _, file := range files[min(2, len(files)):] {
				t.Must(os.Rename(file, filepath.Join(node.Data(), "spent-"+filepath.Base(file))))
			}
		}
		for range 8 {
			t.Revive(victims)
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			for err := errors.New("not asked"); err != nil; time.Sleep(100 * time.Millisecond) {
				_, err = t.ClientOf(victims[0]).Get(ctx, "absent")
				t.Require(ctx.Err() == nil, "no read was answered for 10 s after a restart")
			}
			t.Inflict(trial.Kill, victims)
		}
	})
}

// withoutInodes puts records until one fails because too many nodes of a role have no free inodes.
// It skips the test without the right to mount.
func withoutInodes(t *testing.T, role string, check func(*trial.Trial, cluster.Nodes)) {
	disks := mountSmallDisks(t, 3)
	tuning := map[string]any{"reserve_bytes": "16MiB", "segment_bytes": "1MiB"}
	run(t, trial.Options{Sharing: "shamir", Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		victims := tooMany[role](t)
		moveTo(t, disks, victims)
		t.Load.Stop()
		defer hogInodes(t, victims)()
		var err error
		for number := 0; err == nil && number < 40; number++ {
			err = putLarge(t)
		}
		t.Note("the last put ended with %v", err)
		check(t, victims)
		t.Abandon()
	})
}

// hogInodes takes every free inode of each node's disk, and whatever is freed, until it is stopped.
func hogInodes(t *trial.Trial, nodes cluster.Nodes) (stop func()) {
	for _, node := range nodes {
		t.Must(syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, "nr_inodes=300"))
	}
	files := 0
	takeInodes := func() {
		for _, node := range nodes {
			for files++; os.WriteFile(filepath.Join(node.Data(), fmt.Sprint("hog", files)), nil, 0o600) == nil; {
				files++
			}
		}
	}
	takeInodes()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			takeInodes()
		}
	}()
	return func() { cancel(); <-stopped }
}

// putLarge asks every keeper, since one whose store is closed passes nothing on.
func putLarge(t *trial.Trial) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	outcomes := make(chan error)
	for _, keeper := range t.Keepers() {
		client := t.ClientOf(keeper)
		go func() {
			_, err := client.Put(ctx, ballastPrefix, strings.Repeat("v", 300_000))
			outcomes <- err
		}()
	}
	var err error
	for range t.Keepers() {
		err = errors.Join(err, <-outcomes)
	}
	return err
}
