// A trial's own watchers cannot span shards, so with shards they stay under a second at a keeper,
// and one that fell silent would pass. These stay where they are while the seats move under them.

package sharded

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/trial"
)

// counter is a key whose value is its version, so that any gap or repeat in its events shows.
type counter struct {
	key      string
	from     int64          // the revision of its first version
	watchers []atomic.Int64 // by keeper: the last version that it told of
}

// WhileWatching counts in every shard all through the steps, with a watch on each count at every
// keeper. No watch may end, so the trial must keep all history.
func WhileWatching(t *trial.Trial, steps func()) {
	clients := t.Clients()
	watching, stopWatching := context.WithCancel(context.Background())
	defer stopWatching()
	counting, stopCounting := context.WithCancel(watching)
	defer stopCounting()
	var writers sync.WaitGroup
	watches, failed := errgroup.WithContext(watching)
	var counters []*counter
	for _, partition := range t.Partitions {
		c := &counter{key: partition + "counter", watchers: make([]atomic.Int64, len(clients))}
		t.Insist(func(ctx context.Context) error { return c.step(ctx, clients[0]) })
		c.from = c.read(t).CreateRevision
		counters = append(counters, c)
		writers.Go(func() { c.count(counting, clients) })
		for keeper, client := range clients {
			watches.Go(func() error { return c.watch(watching, client, keeper) })
		}
	}
	steps()
	stopCounting()
	writers.Wait()
	for _, c := range counters {
		last := c.read(t).Version
		t.Note("waiting for every watcher of %s to count to %d", c.key, last)
		t.Require(last > 1, "%s was never counted up", c.key)
		t.Eventually(func() error {
			t.Must(context.Cause(failed))
			for keeper := range c.watchers {
				if told := c.watchers[keeper].Load(); told < last {
					return fmt.Errorf("server %d has told of %d of the %d versions of %s", keeper, told, last, c.key)
				}
			}
			return nil
		})
	}
	stopWatching()
	t.Must(watches.Wait())
}

func (c *counter) read(t *trial.Trial) (record *mvccpb.KeyValue) {
	t.Insist(func(ctx context.Context) error {
		found, err := t.Clients()[0].Get(ctx, c.key)
		if err == nil {
			t.Require(len(found.Kvs) == 1, "%s is gone", c.key)
			record = found.Kvs[0]
		}
		return err
	})
	return record
}

func (c *counter) count(ctx context.Context, clients []*clientv3.Client) {
	for turn := 0; ctx.Err() == nil; turn++ {
		attempt, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		_ = c.step(attempt, clients[turn%len(clients)]) // the next finds out what became of it
		cancel()
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *counter) step(ctx context.Context, client *clientv3.Client) error {
	found, err := client.Get(ctx, c.key)
	if err != nil {
		return err
	}
	var version int64
	if len(found.Kvs) > 0 {
		version = found.Kvs[0].Version
	}
	_, err = client.Txn(ctx).If(clientv3.Compare(clientv3.Version(c.key), "=", version)).
		Then(clientv3.OpPut(c.key, strconv.FormatInt(version+1, 10))).Commit()
	return err
}

// watch leaves it to the stock client to resume, at the same keeper.
func (c *counter) watch(ctx context.Context, client *clientv3.Client, keeper int) error {
	told := &c.watchers[keeper]
	for response := range client.Watch(ctx, c.key, clientv3.WithRev(c.from)) {
		if err := response.Err(); err != nil && ctx.Err() == nil {
			return fmt.Errorf("server %d cancelled the watch on %s after version %d: %w", keeper, c.key, told.Load(), err)
		}
		for _, event := range response.Events {
			if due := told.Load() + 1; event.Kv.Version != due || string(event.Kv.Value) != strconv.FormatInt(due, 10) {
				return fmt.Errorf("server %d sent %v when version %d was due", keeper, event, due)
			}
			told.Add(1)
		}
	}
	if ctx.Err() == nil {
		return fmt.Errorf("server %d ended the watch on %s after version %d", keeper, c.key, told.Load())
	}
	return nil
}
