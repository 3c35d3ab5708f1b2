// Disks that refuse: full ones, and ones whose syncs fail.

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const (
	ballastPrefix = load.KeyMark + "ballast/"
	ballastBytes  = 64 << 10
	smallDisk     = 32 << 20
)

// With so high a floor, only a lack of space makes anyone clean.
var littleSpace = map[string]any{"log_bytes_floor": "1GiB", "reserve_bytes": "16MiB"}

// Three acceptors are one more than a quorum can do without.
var tooMany = map[string]func(*trial.Trial) cluster.Nodes{
	"acceptors": func(t *trial.Trial) cluster.Nodes { return t.Pick(3, t.Acceptors()) },
	"keepers":   func(t *trial.Trial) cluster.Nodes { return t.Keepers() },
}

func TestQuotaRefusesWritesUntilDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	for role, pick := range tooMany {
		t.Run(role, func(t *testing.T) {
			inBothModes(t, littleSpace, func(t *trial.Trial) {
				victims := pick(t)
				t.Inflict(trial.Kill, victims)
				t.Must(victims.Retune(map[string]any{"quota_bytes": "16MiB"}))
				t.Restore()
				fillAndFree(t)
			})
		})
	}
}

func TestFullDiskRefusesWritesUntilDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	for role, pick := range tooMany {
		t.Run(role, func(t *testing.T) {
			disks := mountSmallDisks(t, 6)
			inBothModes(t, littleSpace, func(t *trial.Trial) {
				moveTo(t, disks, pick(t))
				fillAndFree(t)
			})
		})
	}
}

// Somebody else takes the reserve too, so that not even a delete fits. A node may then stop.
func TestDiskFilledToTheLastByteLosesNothing(t *testing.T) {
	t.Parallel()
	for role, pick := range tooMany {
		t.Run(role, func(t *testing.T) {
			disks := mountSmallDisks(t, 6)
			inBothModes(t, littleSpace, func(t *trial.Trial) {
				victims := pick(t)
				moveTo(t, disks, victims)
				for _, node := range victims {
					t.Note("fill the disk of %s", node)
					err := os.WriteFile(filepath.Join(node.Data(), "hog"), make([]byte, smallDisk), 0o600)
					t.Require(errors.Is(err, syscall.ENOSPC), "the disk did not fill up: %v", err)
				}
				time.Sleep(trial.SeveralElections)
				stopped := victims.Where((*cluster.Node).Quit)
				for _, node := range stopped {
					requireLastWords(t, node, "the disk is full")
				}
				stopped.Kill()
				for _, node := range victims {
					t.Must(os.Remove(filepath.Join(node.Data(), "hog")))
				}
			})
		})
	}
}

// With two others down, every write needs this acceptor's vote.
func TestAcceptorWhoseSyncFailsStopsAndAcknowledgesNothing(t *testing.T) {
	library := compileFailingSync(t)
	inBothModes(t, nil, func(t *trial.Trial) {
		acceptors := t.Pick(3, t.Acceptors())
		preload(t, library, acceptors[:1])
		t.Inflict(trial.Kill, acceptors[1:])
		t.ExpectService(t.Keepers())
		t.Must(os.WriteFile(triggerOf(t, acceptors[0]), nil, 0o600))
		t.ExpectNoSaves(trial.SeveralElections)
		awaitStop(t, acceptors[0])
	})
}

// No acknowledgement depends on a keeper's disk, so the others go on.
func TestLeaderWhoseSyncFailsStopsAndIsReplaced(t *testing.T) {
	library := compileFailingSync(t)
	inBothModes(t, nil, func(t *trial.Trial) {
		preload(t, library, t.Keepers())
		leader := t.Leader()
		t.Must(os.WriteFile(triggerOf(t, leader), nil, 0o600))
		awaitStop(t, leader)
		t.ExpectService(t.Keepers().Except(leader))
	})
}

// fillAndFree saves records until they are refused for good, reads and deletes them, and requires
// that half as many can then be saved again, all without an operator.
func fillAndFree(t *trial.Trial) {
	client, value := t.ClientOf(t.Keepers()[0]), strings.Repeat(rand.Text(), ballastBytes)[:ballastBytes]
	key := func(number int) string { return fmt.Sprint(ballastPrefix, number) }

	t.Note("saving records until there is no space")
	saved := 0
	for savedAt := time.Now(); time.Since(savedAt) < trial.SeveralElections; {
		t.Require(saved*ballastBytes < 4*smallDisk, "%d records were saved, which cannot fit", saved)
		t.Insist(func(ctx context.Context) error {
			_, err := client.Put(ctx, key(saved), value)
			if err == nil {
				saved, savedAt = saved+1, time.Now()
			} else if errors.Is(err, rpctypes.ErrNoSpace) {
				time.Sleep(20 * time.Millisecond)
				return nil
			}
			return err
		})
	}
	t.Require(saved*ballastBytes > smallDisk/8, "only %d records fitted", saved)

	t.Note("reading and deleting %d records", saved)
	t.ReadBack(t.Keepers())
	for number := range saved {
		t.Insist(func(ctx context.Context) error {
			answer, err := client.Get(ctx, key(number))
			t.Require(err != nil || answer.Count == 1 && string(answer.Kvs[0].Value) == value, "record %d is lost", number)
			return err
		})
	}
	t.Insist(func(ctx context.Context) error {
		_, err := client.Delete(ctx, ballastPrefix, clientv3.WithPrefix())
		return err
	})

	t.Note("saving half as many again")
	for number := range saved / 2 {
		t.Put(t.Keepers()[0], key(number), value)
	}
}

// mountSmallDisks skips the test without the right to mount.
func mountSmallDisks(t *testing.T, count int) <-chan string {
	disks := make(chan string, count)
	for range count {
		disk := t.TempDir()
		if err := syscall.Mount("small", disk, "tmpfs", 0, fmt.Sprint("size=", smallDisk)); err != nil {
			t.Skipf("this test needs to mount a small tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
		disks <- disk
	}
	return disks
}

// moveTo restarts each node with its folder moved to a disk of its own.
func moveTo(t *trial.Trial, disks <-chan string, nodes cluster.Nodes) {
	t.Inflict(trial.Kill, nodes)
	for _, node := range nodes {
		disk := <-disks
		t.Must(errors.Join(os.CopyFS(disk, os.DirFS(node.Data())), os.RemoveAll(node.Data()), os.Symlink(disk, node.Data())))
	}
	t.Restore()
}

func compileFailingSync(t *testing.T) (library string) {
	library = filepath.Join(t.TempDir(), "failing_sync.so")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/failing_sync.c").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, output)
	}
	return library
}

// triggerOf is the file whose presence fails the node's syncs, once it has the library.
func triggerOf(t *trial.Trial, node *cluster.Node) string {
	return filepath.Join(t.Dir, node.Name+".failing")
}

func preload(t *trial.Trial, library string, nodes cluster.Nodes) {
	t.Inflict(trial.Kill, nodes)
	for _, node := range nodes {
		node.Env = []string{"LD_PRELOAD=" + library, "FAIL_SYNCS_WHILE=" + triggerOf(t, node)}
	}
	t.Restore()
}

// awaitStop then mends the disk, and leaves the node ready to be started again.
func awaitStop(t *trial.Trial, node *cluster.Node) {
	t.Eventually(func() error {
		if !node.Quit() {
			return fmt.Errorf("%s carries on after a failed sync", node)
		}
		return nil
	})
	requireLastWords(t, node, "Input/output error")
	cluster.Nodes{node}.Kill()
	t.Must(os.Remove(triggerOf(t, node)))
}

func requireLastWords(t *trial.Trial, node *cluster.Node, cause string) {
	log, err := os.ReadFile(node.Log())
	t.Must(err)
	end := string(log[max(0, len(log)-1000):])
	t.Require(strings.Contains(end, cause) && strings.Contains(end, node.Data()) && strings.HasSuffix(end, "exit status 1\n"),
		"%s did not stop with a failure that names its folder and says %q:\n%s", node, cause, end)
}
