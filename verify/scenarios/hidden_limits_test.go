package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Open bug K134: a snapshot keeps the blocks that the ballast gives up.
func TestReadsGoOnWhenBtrfsWithASnapshotIsFull(t *testing.T) { readOnFullBtrfs(t, true) }

func TestReadsGoOnWhenBtrfsWithoutASnapshotIsFull(t *testing.T) { readOnFullBtrfs(t, false) }

// Open bug A17. Like a user's quota, that of btrfs refuses writes with EDQUOT while statvfs shows room.
func TestReadsGoOnAtAQuotaOfTheFileSystem(t *testing.T) { readAtAQuota(t, false) }

func TestReadsGoOnAtAQuotaBelowThatOfTheFileSystem(t *testing.T) { readAtAQuota(t, true) }

func readOnFullBtrfs(test *testing.T, hasSnapshot bool) {
	readAtALimit(test, !hasSnapshot, map[string]any{"reserve_bytes": "64MiB"}, func(t *trial.Trial, victims cluster.Nodes) {
		victims.Freeze()
		defer victims.Thaw()
		for _, node := range victims {
			if disk := diskUnder(t, node); hasSnapshot {
				btrfs(t, "subvolume", "snapshot", "-r", disk, filepath.Join(disk, "snapshot"))
			}
			hog := copyAndFill(t, node)
			test.Cleanup(func() { hog.Close() })
		}
	})
}

func readAtAQuota(t *testing.T, hasOwnQuota bool) {
	tuning := map[string]any{"reserve_bytes": "16MiB", "quota_bytes": "1GiB"}
	if hasOwnQuota {
		tuning["quota_bytes"] = "8MiB"
	}
	readAtALimit(t, hasOwnQuota, tuning, func(t *trial.Trial, victims cluster.Nodes) {
		for _, node := range victims {
			disk := diskUnder(t, node)
			btrfs(t, "quota", "enable", disk)
			btrfs(t, "quota", "rescan", "-w", disk)
			btrfs(t, "qgroup", "limit", "32M", disk)
		}
		client := t.ClientOf(t.Leader())
		// Only its own quota has a node refuse puts. At the other they time out.
		for n, err := 0, error(nil); err == nil || hasOwnQuota && !errors.Is(err, rpctypes.ErrNoSpace); n++ {
			t.Require(n < 200, "the disks did not fill up: %v", err)
			ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
			_, err = client.Put(ctx, fmt.Sprint(t.Partitions[0], "bulk/", n), strings.Repeat("v", 512<<10))
			cancel()
		}
	})
}

// readAtALimit has three acceptors' disks filled, and then restarts them and the leader.
func readAtALimit(t *testing.T, isControl bool, tuning map[string]any, fill func(t *trial.Trial, victims cluster.Nodes)) {
	disks := mountImages(t, "btrfs", 3)
	run(t, trial.Options{Sharing: "shamir", Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		victims := t.Pick(3, t.Acceptors())
		moveTo(t, disks, victims)
		t.Load.Stop()
		leader, key := t.Leader(), t.Partitions[0]+"chart"
		t.Put(leader, key, strings.Repeat("v", 8000))
		t.Must(t.AwaitHealthy())
		fill(t, victims)
		t.Inflict(trial.Kill, victims.And(leader))
		t.Revive(victims.And(leader))
		patience := 15 * time.Second
		if isControl {
			patience = cluster.Patience
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		t.Eventually(func() error {
			_, err := t.ClientOf(leader).Get(ctx, key)
			t.Require(err == nil || ctx.Err() == nil, "no read after the restart: %w", err)
			return err
		})
		t.Abandon()
	})
}

func diskUnder(t *trial.Trial, node *cluster.Node) string {
	folder, err := filepath.EvalSymlinks(node.Data())
	t.Must(err)
	return filepath.Dir(folder)
}

func btrfs(t *trial.Trial, arguments ...string) {
	output, err := exec.Command("btrfs", arguments...).CombinedOutput()
	t.Require(err == nil, "btrfs %v: %v: %s", arguments, err, output)
}
