// The space that dead values take, and what is left of them.

package separated

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const bulkValueBytes = 64 << 10

func putBulk(t *trial.Trial, keeper *cluster.Node, bytes int) {
	value := strings.Repeat(rand.Text(), bulkValueBytes)[:bulkValueBytes]
	for batch := range bytes >> 20 {
		var puts []clientv3.Op
		for i := range 1 << 20 / bulkValueBytes {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(t.Partitions[0], "bulk/", batch, "-", i), value))
		}
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(keeper).Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
}

func remove(t *trial.Trial, keeper *cluster.Node, prefix string) {
	t.Insist(func(ctx context.Context) error {
		_, err := t.ClientOf(keeper).Delete(ctx, prefix, clientv3.WithPrefix())
		return err
	})
}

// Small has a reserve that fits a trial's quotas.
var Small = map[string]any{"reserve_bytes": "8MiB"}

// FullOfDeadValues brings back an acceptor whose quota is taken up by values that died while it was
// away. Two others are down and the leader is new, so its vote is needed before anything commits.
// It needs Small.
func FullOfDeadValues(t *trial.Trial) {
	const bulkBytes = 72 << 20
	leader, victim := t.Leader(), t.Pick(1, t.Acceptors())
	putBulk(t, leader, bulkBytes)
	t.Inflict(trial.Kill, victim)
	t.Must(victim.Retune(map[string]any{"quota_bytes": valueBytes(victim[0]) * 3 / 2}))
	remove(t, leader, t.Partitions[0]+"bulk/")
	putBulk(t, leader, bulkBytes)
	AwaitTrim(t, leader)
	t.Inflict(trial.Kill, t.Pick(2, t.Acceptors().Except(victim...)).And(leader))
	t.Revive(victim)
	t.ExpectService(t.Keepers().Except(leader))
	t.Inflict(trial.Kill, victim)
	t.Must(victim.Retune(map[string]any{"quota_bytes": "1GiB"}))
	t.Restore()
}

// OverfillStandby has three times a standby's quota and reserve saved. It needs Small.
func OverfillStandby(t *trial.Trial) (leader *cluster.Node, victim cluster.Nodes) {
	const quotaBytes, reserveBytes = 8 << 20, 8 << 20
	leader = t.Leader()
	victim = t.Pick(1, t.Keepers().Except(leader))
	t.Inflict(trial.Kill, victim)
	t.Must(victim.Retune(map[string]any{"quota_bytes": quotaBytes}))
	t.Restore()
	t.Load.Stop()
	putBulk(t, leader, 3*(quotaBytes+reserveBytes))
	end := metric(t, leader, "end_slot")
	t.Eventually(func() error {
		if metric(t, victim[0], "end_slot") < end {
			return fmt.Errorf("%v has stopped following the log", victim)
		}
		return nil
	})
	// The last message that it took comes on top.
	used := victim[0].DiskBytes()
	t.Require(used <= 2*(quotaBytes+reserveBytes), "%v holds %d MiB, far beyond its quota", victim, used>>20)
	return leader, victim
}

// StandbyWithASmallQuota overfills a standby, and then deletes the records. It needs Small.
func StandbyWithASmallQuota(t *trial.Trial) {
	leader, victim := OverfillStandby(t)
	t.ReadBack(t.Keepers().Except(victim...))

	remove(t, leader, t.Partitions[0]+"bulk/")
	t.Insist(func(ctx context.Context) error {
		answer, err := t.ClientOf(leader).Put(ctx, t.Partitions[0]+"after", strings.Repeat("v", bulkValueBytes))
		if err == nil {
			_, err = t.ClientOf(leader).Compact(ctx, answer.Header.Revision)
		}
		return err
	})
	t.Eventually(func() error {
		if metric(t, victim[0], "caught_up") == 0 {
			return fmt.Errorf("%v has not caught up", victim)
		}
		return nil
	})
	t.ReadBack(victim)
	t.Abandon()
}

// StandbyFullOfDeadValues starts over with a quota that has room for the records, but not also for
// the values that died while it was away. It needs Small.
func StandbyFullOfDeadValues(t *trial.Trial) {
	const bulkBytes, reserveBytes = 72 << 20, 8 << 20
	leader := t.Leader()
	victim := t.Pick(1, t.Keepers().Except(leader))
	putBulk(t, leader, bulkBytes)
	t.Load.Stop()
	t.ReadBack(victim)
	t.Inflict(trial.Kill, victim)
	quota := victim[0].DiskBytes() * 3 / 2
	t.Must(victim.Retune(map[string]any{"quota_bytes": quota}))
	t.Put(leader, t.Partitions[0]+"missed", "")
	AwaitTrim(t, leader)
	putBulk(t, leader, bulkBytes)
	t.Throttle(t.Keepers(), victim, 4*slowLink) // so that a look at its folder misses little
	t.Revive(victim)
	end := metric(t, leader, "end_slot")
	t.Eventually(func() error {
		used := valueBytes(victim[0])
		t.Require(used <= quota+reserveBytes, "%v holds %d MiB with a quota of %d", victim, used>>20, quota>>20)
		if metric(t, victim[0], "end_slot") < end || metric(t, victim[0], "caught_up") == 0 {
			return fmt.Errorf("%v has not caught up", victim)
		}
		return nil
	})
	t.ReadBack(victim)
	t.Abandon()
}

// OneDeleteMakesRoom fills the victims' quotas, and frees them with one request after which nothing
// is written. The watchers stay. It needs Small.
func OneDeleteMakesRoom(t *trial.Trial, victims cluster.Nodes) {
	t.Inflict(trial.Kill, victims)
	t.Must(victims.Retune(map[string]any{"quota_bytes": "16MiB"}))
	t.Restore()
	t.Load.Stop()
	keeper, value := t.Keepers()[0], strings.Repeat(rand.Text(), bulkValueBytes)[:bulkValueBytes]
	for round := range 3 {
		saved := 0
		for savedAt := time.Now(); time.Since(savedAt) < trial.SeveralElections; {
			t.Insist(func(ctx context.Context) error {
				_, err := t.ClientOf(keeper).Put(ctx, fmt.Sprint(t.Partitions[0], "bulk/", saved), value)
				if err == nil {
					saved, savedAt = saved+1, time.Now()
				} else if errors.Is(err, rpctypes.ErrNoSpace) {
					time.Sleep(20 * time.Millisecond)
					return nil
				}
				return err
			})
		}
		t.Require(saved*bulkValueBytes > 4<<20, "in round %d only %d records fitted", round, saved)
		t.Note("deleting %d records", saved)
		remove(t, keeper, t.Partitions[0]+"bulk/")
		for _, node := range victims {
			t.Eventually(func() error {
				if used := valueBytes(node); used > 8<<20 {
					return fmt.Errorf("%v still holds %d MiB of values", node, used>>20)
				}
				return nil
			})
		}
	}
	t.ReadBack(t.Keepers())
	t.Abandon()
}

// SpaceReturnsAfterARestart deletes nearly everything just before every node crashes. Nobody has
// stored which values are dead, and little else dies afterwards.
func SpaceReturnsAfterARestart(t *trial.Trial) {
	leader, before := t.Leader(), map[*cluster.Node]int64{}
	putBulk(t, leader, 96<<20)
	for _, node := range t.Nodes {
		before[node] = node.DiskBytes()
	}
	sleepers := t.Pick(1, t.Acceptors()).And(t.Pick(1, t.Keepers().Except(leader))...)
	t.Inflict(trial.Kill, sleepers)
	remove(t, leader, t.Partitions[0]+"bulk/")
	t.Inflict(trial.Kill, t.Nodes)
	t.Restore()
	for _, node := range t.Nodes {
		t.Eventually(func() error {
			if now := node.DiskBytes(); now > before[node]/2 {
				return fmt.Errorf("%v still holds %d MiB of %d", node, now>>20, before[node]>>20)
			}
			return nil
		})
	}
}

// RedealErasesALargeValue deletes one value from the middle of a cold file, which no compaction
// would touch for so little. It needs spares or shards, for the operator.
func RedealErasesALargeValue(t *trial.Trial) {
	leader, key, value := t.Leader(), t.Partitions[0]+"erased", load.ValueMark+strings.Repeat(rand.Text(), 100)
	putBulk(t, leader, 1<<20)
	t.Put(leader, key, value)
	secret := sealedBytes(t, leader, len(value))
	t.Fill(t.Keepers(), 400)
	t.Require(len(t.Keepers().FilesHolding(secret)) >= 3, "the value is not in each keeper's files")
	t.Load.Stop()
	remove(t, leader, key)
	t.Insist(func(ctx context.Context) error {
		answer, err := t.ClientOf(leader).Put(ctx, key+"-after", "")
		if err == nil {
			_, err = t.ClientOf(leader).Compact(ctx, answer.Header.Revision)
		}
		return err
	})
	time.Sleep(time.Second) // the sweep follows Compact
	t.Must(t.Operate("redeal"))
	t.Eventually(func() error {
		if paths := t.Keepers().FilesHolding(secret); len(paths) > 0 {
			return fmt.Errorf("after `redeal` a deleted value is still in %v", paths)
		}
		return nil
	})
	t.ReadBack(t.Keepers())
	t.Abandon()
}

// sealedBytes are some of those that every keeper stores for the one value of this length.
func sealedBytes(t *trial.Trial, keeper *cluster.Node, length int) (sample []byte) {
	// The magic, two bytes for the sharing, and the length. A fingerprint and perhaps a key follow.
	const magic, prefixBytes = "sealed", 48
	t.Eventually(func() error {
		for _, file := range keeper.ValueFiles() {
			content, _ := os.ReadFile(file.Path) // it may just have been renamed
			for _, rest := range bytes.Split(content, []byte(magic))[1:] {
				if len(rest) > length && binary.LittleEndian.Uint32(rest[2:]) == uint32(length) {
					sample = rest[prefixBytes:][:32]
					return nil
				}
			}
		}
		return fmt.Errorf("%v stores no value of %d bytes", keeper, length)
	})
	return sample
}

// SparseRepair deletes an acceptor's fragments of an archive in which no two values have
// neighbouring slots, as among the survivors of many compactions.
func SparseRepair(t *trial.Trial) {
	const records = 300
	leader, victim := t.Leader(), t.Pick(1, t.Acceptors())
	t.Load.Stop()
	for i := range records {
		t.Put(leader, fmt.Sprint(t.Partitions[0], "sparse/", i), strings.Repeat(rand.Text(), 1000))
		t.Put(leader, t.Partitions[0]+"small", "")
	}
	AwaitTrim(t, leader)
	Spoil(t, LoseAll, victim)
	t.Revive(victim)
	AwaitSound(t)
	log, err := os.ReadFile(leader.Log())
	t.Must(err)
	repairs := strings.Count(string(log), "repairing")
	t.Require(0 < repairs && repairs < records/10, "%d records took %d repairs, each of which waits for a heartbeat", records, repairs)
	t.Require(valueBytes(victim[0]) > records*26000/3, "%v has too few fragments", victim)
	t.Abandon()
}
