// Lack of space never ends a node, and deletes win it back whatever the records look like.

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

func TestNodesWithoutAByteFreeKeepRunningAndStartAgain(t *testing.T) {
	t.Parallel()
	for role, pick := range tooMany {
		t.Run(role, func(t *testing.T) {
			disks := mountSmallDisks(t, 6)
			inBothModes(t, littleSpace, func(t *trial.Trial) {
				victims := pick(t)
				moveTo(t, disks, victims)
				for range 2 {
					for _, node := range victims {
						err := os.WriteFile(filepath.Join(node.Data(), "hog"), make([]byte, smallDisk), 0o600)
						t.Require(errors.Is(err, syscall.ENOSPC), "the disk did not fill up: %v", err)
					}
					time.Sleep(trial.SeveralElections)
					stopped := victims.Where((*cluster.Node).Quit)
					t.Require(len(stopped) == 0, "%v stopped on a full disk", stopped)
					t.Inflict(trial.Kill, victims)
					t.Revive(victims)
				}
				for _, node := range victims {
					t.Must(os.Remove(filepath.Join(node.Data(), "hog")))
				}
				t.ExpectService(t.Keepers())
			})
		})
	}
}

// With long keys the indexes are as large as the logs, and two shards have theirs on one disk.
func TestDeletingLongKeysMakesRoomInTwoShards(t *testing.T) {
	tuning := map[string]any{"reserve_bytes": "16MiB", "segment_bytes": "1MiB", "cache_bytes": "32MiB"}
	c := cluster.ForTest(t, cluster.Options{Sharing: "shamir", Shards: 2, Tuning: tuning})
	c.Keepers().Kill()
	for _, keeper := range c.Keepers() {
		aside := keeper.Data() + ".aside"
		must(t, errors.Join(os.Rename(keeper.Data(), aside), os.Mkdir(keeper.Data(), 0o700)))
		if err := syscall.Mount("small", keeper.Data(), "tmpfs", 0, "size=200m,mode=700"); err != nil {
			t.Skipf("this test needs to mount a small tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(keeper.Data(), syscall.MNT_DETACH) })
		must(t, os.CopyFS(keeper.Data(), os.DirFS(aside)))
	}
	must(t, errors.Join(c.Keepers().Start(), c.AwaitHealthy()))
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	partitions := crowdedPartitions(t, client, 2)

	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	defer cancel()
	prefix := func(group int) string { return fmt.Sprint(partitions[group%2], group, "/") }
	save := func(group int) error {
		var puts []clientv3.Op
		for number := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix(group), number, strings.Repeat(rand.Text(), 35)), "v"))
		}
		_, err := client.Txn(ctx).Then(puts...).Commit()
		return err
	}
	insist := func(what string, attempt func() error) {
		for err := attempt(); err != nil; err = attempt() {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("%s: %v; %s", what, err, reserveFreeSpace(c.Keepers()))
			}
		}
	}

	groups := 0
	for round := range 2 {
		first := groups
		for savedAt := time.Now(); time.Since(savedAt) < 3*time.Second; {
			insist("a put", func() error {
				err := save(groups)
				if err == nil {
					groups, savedAt = groups+1, time.Now()
				} else if errors.Is(err, rpctypes.ErrNoSpace) {
					time.Sleep(20 * time.Millisecond)
					return nil
				}
				return err
			})
		}
		t.Logf("round %d: %d records fitted; %s", round, 100*(groups-first), reserveFreeSpace(c.Keepers()))
		for group := groups - 1; group >= (first+groups)/2; group-- {
			insist("a delete", func() error {
				_, err := client.Delete(ctx, prefix(group), clientv3.WithPrefix())
				return err
			})
		}
		for range 2 {
			insist("a put after the deletes", func() error { return save(groups) })
			groups++
		}
	}
	reserveRequireRunning(t, c.Keepers())
}
