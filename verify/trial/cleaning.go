// Making the log turn over, and seeing from outside that it has.

package trial

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

// eagerCleaning makes compaction run all through a trial, so that faults land in the middle of it.
var eagerCleaning = map[string]any{
	"segment_bytes":   "512KiB",
	"log_bytes_floor": "4MiB",
	"history_bytes":   "256KiB",
}

// Churn overwrites one record in each shard, through the keeper, until each has saved that many bytes.
func (t *Trial) Churn(keeper *cluster.Node, bytes int) {
	const valueBytes, atOnce = 128 << 10, 8
	for ; bytes > 0; bytes -= atOnce * valueBytes {
		t.Insist(func(ctx context.Context) error {
			var puts errgroup.Group
			for _, partition := range slices.Repeat(t.Partitions, atOnce) {
				puts.Go(func() error {
					value := make([]byte, valueBytes)
					_, _ = rand.Read(value) // never fails
					_, err := t.ClientOf(keeper).Put(ctx, partition+"churn", string(value))
					return err
				})
			}
			return puts.Wait()
		})
	}
}

// makeGarbage overwrites a large record, and small ones. Only those bring on a pass over the headers.
func (t *Trial) makeGarbage(keeper *cluster.Node) {
	t.Churn(keeper, 1<<20)
	for _, partition := range t.Partitions {
		var puts []clientv3.Op
		for i := range 64 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(partition, "churn", i), strings.Repeat(".", 900)))
		}
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(keeper).Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
}

// Put saves a record outside the history, trying until it is acknowledged.
func (t *Trial) Put(keeper *cluster.Node, key, value string) {
	t.Insist(func(ctx context.Context) error {
		_, err := t.ClientOf(keeper).Put(ctx, key, value)
		return err
	})
}

// Insist repeats a request until it succeeds, or patience runs out.
func (t *Trial) Insist(request func(context.Context) error) {
	t.Eventually(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		return request(ctx)
	})
}

// AwaitFullPass saves and deletes a record, and makes garbage until the record's bytes have left
// the keepers' files. By then all that was in the log before has been trimmed.
func (t *Trial) AwaitFullPass(keepers cluster.Nodes) {
	t.Note("waiting for a full pass of cleaning")
	if t.separatesAll {
		// A tracer would be sealed, and as a dead value among live ones it may stay for good.
		t.awaitNewSegments(keepers)
		return
	}
	for _, partition := range t.Partitions {
		t.trace(keepers, partition+"tracer")
	}
}

func (t *Trial) trace(keepers cluster.Nodes, key string) {
	tracer := rand.Text()
	t.Put(keepers[0], key, tracer)
	t.Eventually(func() error {
		if len(keepers.FilesHolding([]byte(tracer))) == 0 {
			t.Put(keepers[0], key, tracer)
			return fmt.Errorf("a saved value is in no file of %v, so its absence would prove nothing", keepers)
		}
		return nil
	})
	t.Insist(func(ctx context.Context) error {
		_, err := t.ClientOf(keepers[0]).Delete(ctx, key)
		return err
	})
	t.AwaitErased(keepers[0], keepers, []byte(tracer))
}

// awaitNewSegments makes garbage until the keepers have none of the segments that they have now.
func (t *Trial) awaitNewSegments(keepers cluster.Nodes) {
	segments := func() (names []string) {
		for _, keeper := range keepers {
			for _, file := range keeper.Files() {
				if filepath.Ext(file.Path) == ".segment" {
					// The rest of its name changes when it is sealed.
					firstSlot, _, _ := strings.Cut(filepath.Base(file.Path), "-")
					names = append(names, filepath.Join(filepath.Dir(file.Path), firstSlot))
				}
			}
		}
		return names
	}
	old := segments()
	t.Require(len(old) > 0, "the keepers have no segments, so their absence would prove nothing")
	t.Eventually(func() error {
		if left := slices.DeleteFunc(segments(), func(name string) bool { return !slices.Contains(old, name) }); len(left) > 0 {
			t.makeGarbage(keepers[0])
			return fmt.Errorf("segments that cleaning should have erased are still there: %v", left)
		}
		return nil
	})
}

// AwaitErased makes garbage through a keeper until the bytes are in none of the nodes' files.
func (t *Trial) AwaitErased(keeper *cluster.Node, nodes cluster.Nodes, bytes []byte) {
	t.Eventually(func() error {
		if paths := nodes.FilesHolding(bytes); len(paths) > 0 {
			t.makeGarbage(keeper)
			return fmt.Errorf("bytes that cleaning should have erased are still in %v", paths)
		}
		return nil
	})
}
