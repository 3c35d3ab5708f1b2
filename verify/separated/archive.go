// Package separated has the scripts about large values, for the scenarios and the campaign. Such a
// value is sent once and outlives its slot, so a log that reads back says little about it. Each
// script therefore begins with Age, and most end by making certain nodes the only source.
package separated

import (
	"context"
	"fmt"
	"os"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Tuning adds a scrub that goes round in about a second.
var Tuning = map[string]any{"scrub_interval": "1s", "scrub_bytes_per_second": "32MiB"}

// Age saves a cold archive, with values on both sides of separate_value_bytes, as part of the
// recorded history. It returns once those slots are trimmed and every node has compacted.
func Age(t *trial.Trial, records int) {
	t.Fill(t.Keepers(), records)
	AwaitTrim(t, t.Leader())
	awaitCompaction(t, t.Nodes)
}

// AwaitTrim makes garbage until all that the leader has committed so far is trimmed.
func AwaitTrim(t *trial.Trial, leader *cluster.Node) {
	end := metric(t, leader, "end_slot")
	t.Note("waiting for the trim point to pass slot %d", end)
	t.Eventually(func() error {
		if trim := metric(t, leader, "trim_slot"); trim < end {
			churnHeaders(t, leader)
			return fmt.Errorf("the trim point is at %d, short of %d", trim, end)
		}
		return nil
	})
}

// churnHeaders writes long keys. Large values would hardly move the log.
func churnHeaders(t *trial.Trial, keeper *cluster.Node) {
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("%sheaders/%0500d", t.Partitions[0], i), ""))
	}
	t.Insist(func(ctx context.Context) error {
		_, err := t.ClientOf(keeper).Txn(ctx).Then(puts...).Commit()
		return err
	})
}

func awaitCompaction(t *trial.Trial, nodes cluster.Nodes) {
	for _, node := range nodes {
		t.Eventually(func() error {
			if metric(t, node, "compacted_bytes_total") == 0 {
				t.Churn(t.Keepers()[0], 1<<20)
				return fmt.Errorf("%v has compacted nothing", node)
			}
			return nil
		})
	}
}

func metric(t *trial.Trial, node *cluster.Node, name string) (value int) {
	t.Eventually(func() error {
		sum, err := node.Metric(name)
		value = int(sum)
		return err
	})
	return value
}

// AwaitSound waits until every node is in service, and has been free of known damage for long
// enough to be told which values live and to finish a scrub.
func AwaitSound(t *trial.Trial) {
	t.Note("waiting for all repairs")
	t.Must(t.AwaitHealthy())
	streak := 0
	t.Eventually(func() error {
		damaged := t.Acceptors().Where(func(n *cluster.Node) bool { return metric(t, n, "damaged_slots") > 0 })
		if streak++; len(damaged) > 0 {
			streak = 0
			return fmt.Errorf("%v has %d damaged slots", damaged[0], metric(t, damaged[0], "damaged_slots"))
		}
		if streak < soundPolls {
			return fmt.Errorf("no damage for only %d polls", streak)
		}
		return nil
	})
}

// Polls are at least 20 ms apart.
const soundPolls = 200

// ProveHolders requires each of the acceptors to have its fragment of every live value below the
// trim point. It leaves them, made up to three, the only source of those: a single fragment that
// they lack then stops the keepers for good.
func ProveHolders(t *trial.Trial, acceptors cluster.Nodes) {
	AwaitSound(t)
	holders := acceptors.And(t.Pick(3-len(acceptors), t.Acceptors().Except(acceptors...))...)
	trim := metric(t, t.Leader(), "trim_slot")
	t.Note("leaving %v the only holders of values below slot %d", holders, trim)
	t.Inflict(trial.Kill, t.Nodes)
	t.Inflict(trial.Wipe, t.Keepers())
	for _, other := range t.Acceptors().Except(holders...) {
		cold := slices.DeleteFunc(other.ValueFiles(), func(file cluster.File) bool { return file.EndSlot() > trim })
		t.Require(len(cold) > 0, "%v has no file below the trim point, so this proves nothing", other)
		for _, file := range cold {
			t.Must(os.Remove(file.Path))
		}
	}
	t.Restore()
	t.ReadBack(t.Keepers())
	AwaitSound(t)
}

func valueBytes(node *cluster.Node) (total int64) {
	for _, file := range node.ValueFiles() {
		total += file.Size
	}
	return total
}
