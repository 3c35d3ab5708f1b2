package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// All keepers and three acceptors each have a disk, on which a copy shares their files' blocks where
// it can. Something else then takes the rest, and keeps it through a failover and a restart.
func TestReadsGoOnWhenRealFileSystemsAreFull(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(kind, func(t *testing.T) {
			disks := mountImages(t, kind, 6)
			run(t, trial.Options{Tuning: map[string]any{"reserve_bytes": "64MiB"}, Load: load.Light}, func(t *trial.Trial) {
				victims := t.Pick(3, t.Acceptors()).And(t.Keepers()...)
				moveTo(t, disks, victims)
				t.Load.Stop()
				leader, key, value := t.Leader(), t.Partitions[0]+"chart", strings.Repeat("v", 8000)
				t.Put(leader, key, value)
				t.Must(t.AwaitHealthy())
				victims.Freeze()
				var hogs []*os.File
				for _, node := range victims {
					hogs = append(hogs, copyAndFill(t, node))
				}
				victims.Thaw()
				for _, restarted := range []cluster.Nodes{{leader}, victims} {
					t.Inflict(trial.Kill, restarted)
					t.Revive(restarted)
					for _, keeper := range t.Keepers() {
						t.Insist(func(ctx context.Context) error {
							answer, err := t.ClientOf(keeper).Get(ctx, key)
							t.Require(err != nil || answer.Count == 1 && string(answer.Kvs[0].Value) == value, "%s has lost the record", keeper)
							return err
						})
					}
				}
				for _, hog := range hogs {
					t.Must(hog.Close())
				}
				t.Put(leader, key, "after")
				t.ReadBack(t.Keepers())
				t.Abandon()
			})
		})
	}
}

// mountImages gives a folder on each of so many new file systems. It skips the test if it cannot make them.
func mountImages(t *testing.T, kind string, count int) <-chan string {
	folders := make(chan string, count)
	for range count {
		disk := t.TempDir()
		script := `truncate -s 400M "$1.image" && mkfs.$0 -q "$1.image" && mount -o loop "$1.image" "$1"`
		if output, err := exec.Command("sh", "-c", script, kind, disk).CombinedOutput(); err != nil {
			t.Skipf("this test needs to make and mount %s: %v: %s", kind, err, output)
		}
		t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
		folders <- filepath.Join(disk, "node")
	}
	return folders
}

// copyAndFill returns a file without a name that has all the space.
func copyAndFill(t *trial.Trial, node *cluster.Node) *os.File {
	t.Note("copy the folder of %s, and fill its disk", node)
	folder, err := filepath.EvalSymlinks(node.Data())
	t.Must(err)
	if output, err := exec.Command("cp", "-a", "--reflink=auto", folder, folder+".copy").CombinedOutput(); err != nil {
		t.Note("the copy is incomplete: %s", output) // a node freezes only once its system calls have ended
	}
	hog, err := os.Create(folder + ".hog")
	t.Must(errors.Join(err, os.Remove(folder+".hog")))
	for end, step := int64(0), int64(16<<20); step >= 4096; step /= 4 {
		for unix.Fallocate(int(hog.Fd()), 0, end, step) == nil {
			end += step
		}
		_ = unix.Syncfs(int(hog.Fd()))
	}
	var disk syscall.Statfs_t
	if t.Must(syscall.Statfs(folder, &disk)); int64(disk.Bavail)*disk.Bsize > 16<<20 {
		t.Must(fmt.Errorf("the disk of %s did not fill up", node))
	}
	return hog
}
