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

func TestStatusNamesTheNodesThatHaveNoFreeInodes(t *testing.T) {
	for role := range tooMany {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			withoutInodes(t, role, func(t *trial.Trial, victims cluster.Nodes) {
				t.Eventually(func() error {
					_ = putLarge(t) // A keeper that has yet to need a file still serves.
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

// withoutInodes puts records until one fails because too many nodes of a role cannot begin a file.
// It skips the test without the right to mount.
func withoutInodes(t *testing.T, role string, check func(*trial.Trial, cluster.Nodes)) {
	disks := mountSmallDisks(t, 3)
	tuning := map[string]any{"reserve_bytes": "16MiB", "segment_bytes": "1MiB"}
	run(t, trial.Options{Sharing: "shamir", Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		victims := tooMany[role](t)
		moveTo(t, disks, victims)
		t.Load.Stop()
		for _, node := range victims {
			t.Must(syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, "nr_inodes=300"))
		}
		files := 0
		takeInodes := func() {
			for _, node := range victims {
				for files++; os.WriteFile(filepath.Join(node.Data(), fmt.Sprint("hog", files)), nil, 0o600) == nil; {
					files++
				}
			}
		}
		takeInodes()
		ctx, stop := context.WithCancel(context.Background())
		stopped := make(chan struct{})
		defer func() { stop(); <-stopped }()
		go func() {
			defer close(stopped)
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				takeInodes()
			}
		}()
		var err error
		for number := 0; err == nil && number < 40; number++ {
			err = putLarge(t)
		}
		t.Note("the last put ended with %v", err)
		check(t, victims)
		t.Abandon()
	})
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
