// Package crowded has the scripts about the request path. Beside the recorded load, a crowd keeps
// more calls on each keeper's one connection than that takes, in bursts, so that connections and
// links keep changing threads. Every write also creates a key of its own, its mark, whose version
// tells how often it was applied. Most read an archive that is far larger than the cache.
package crowded

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

const (
	callers        = 2500 // for each connection, which takes 2,048 calls
	archiveRecords = 2000
	// Long enough for threads to spread out, and for some of them to be given up again.
	burst, lull = 1500 * time.Millisecond, 1100 * time.Millisecond

	markPrefix = "crowd/mark/"
)

// Tuning has a cache for a few dozen records, and history enough for the crowd's watchers.
var Tuning = map[string]any{"cache_bytes": "1MiB", "history_bytes": "128MiB", "segment_bytes": "4MiB"}

type crowd struct {
	began  time.Time
	marks  atomic.Int64
	latest atomic.Pointer[write] // to be acknowledged

	mutex  sync.Mutex
	writes []write
	wrong  []error
}

type write struct {
	mark     string
	revision int64
	err      error
}

// During plays the faults under a crowd, and then accounts for each of its calls.
func During(t *trial.Trial, faults func(*trial.Trial)) {
	for i := 0; i < archiveRecords; i += 50 {
		var puts []clientv3.Op
		for j := range 50 {
			puts = append(puts, clientv3.OpPut(archiveKey(i+j), string(archived(i+j))))
		}
		t.Insist(func(ctx context.Context) error {
			_, err := t.Clients()[0].Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
	c := &crowd{began: time.Now()}
	running, stop := context.WithCancel(context.Background())
	defer stop()
	var all sync.WaitGroup
	var clients []*clientv3.Client
	var watchers []*watcher
	for _, keeper := range t.Keepers() {
		client, err := t.Client(keeper)
		t.Must(err)
		defer client.Close()
		clients, watchers = append(clients, client), append(watchers, watch(t, client))
		all.Go(func() { evictFiles(running, keeper) })
	}
	for _, client := range clients {
		for range callers {
			random := rand.New(rand.NewPCG(t.Random.Uint64(), 0))
			all.Go(func() {
				for c.awaitBurst(); running.Err() == nil; c.awaitBurst() {
					c.call(client, random)
				}
			})
		}
	}
	faults(t)
	t.Restore()
	stop()
	all.Wait()
	c.account(t, watchers)
}

func (c *crowd) awaitBurst() {
	if into := time.Since(c.began) % (burst + lull); into > burst {
		time.Sleep(burst + lull - into)
	}
}

func (c *crowd) call(client *clientv3.Client, random *rand.Rand) {
	patience, givesUp := cluster.Patience, random.IntN(20) == 0
	if givesUp {
		patience = time.Duration(random.Int64N(int64(300 * time.Millisecond)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var err error
	switch percent := random.IntN(100); {
	case percent < 15:
		err = c.readArchive(ctx, client, random.IntN(archiveRecords))
	case percent < 25:
		err = c.readLatest(ctx, client)
	default:
		err = c.write(ctx, client, random)
	}
	if ctx.Err() != nil && !givesUp {
		c.complain("a call to %v got no answer in %v", client.Endpoints(), patience)
	} else if err != nil {
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *crowd) write(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
	w := write{mark: fmt.Sprintf("%s%09d", markPrefix, c.marks.Add(1))}
	ops, guards := []clientv3.Op{clientv3.OpPut(w.mark, "")}, []clientv3.Cmp{}
	first, count := random.IntN(archiveRecords), 0
	switch permille := random.IntN(1000); {
	case permille < 2: // too much for the cache, and for the first try
		count, first = 500, first%(archiveRecords-500)
	case permille < 5: // an import
		ops = append(ops, clientv3.OpPut(fmt.Sprint("crowd/large/", first%8), string(make([]byte, 65<<10<<random.IntN(4)))))
	case permille < 25:
		ops = append(ops, clientv3.OpPut(archiveKey(first), "", clientv3.WithIgnoreValue()))
	case permille < 125: // cold, and its reply is too long for a receipt
		count = 1
	case permille < 225: // cold, with a short reply
		guards = append(guards, clientv3.Compare(clientv3.Value(archiveKey(first)), "=", string(archived(first))))
	}
	if count > 0 {
		ops = append(ops, clientv3.OpGet(archiveKey(first), clientv3.WithRange(archiveKey(first+count))))
	}
	reply, err := client.Txn(ctx).If(guards...).Then(ops...).Commit()
	if w.err = err; err == nil {
		w.revision = reply.Header.Revision
		c.latest.Store(&w)
		if !reply.Succeeded || len(reply.Responses) != len(ops) {
			c.complain("%s got the reply of another request, or its guard read a wrong value", w.mark)
		} else if count > 0 {
			c.compare((*clientv3.GetResponse)(reply.Responses[1].GetResponseRange()), first, count)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes = append(c.writes, w)
	return err
}

func (c *crowd) readArchive(ctx context.Context, client *clientv3.Client, record int) error {
	got, err := client.Get(ctx, archiveKey(record))
	if err == nil {
		c.compare(got, record, 1)
	}
	return err
}

// readLatest looks for a write that some keeper has just acknowledged.
func (c *crowd) readLatest(ctx context.Context, client *clientv3.Client) error {
	w := c.latest.Load()
	if w == nil {
		return nil
	}
	got, err := client.Get(ctx, w.mark)
	if err == nil && (len(got.Kvs) != 1 || got.Kvs[0].ModRevision != w.revision) {
		c.complain("%s was acknowledged at revision %d, and then %v read %v", w.mark, w.revision, client.Endpoints(), got.Kvs)
	}
	return err
}

func (c *crowd) compare(got *clientv3.GetResponse, first, count int) {
	if got == nil || len(got.Kvs) != count {
		c.complain("a read of %d records from %s has too many or too few", count, archiveKey(first))
		return
	}
	for i, record := range got.Kvs {
		if string(record.Key) != archiveKey(first+i) || !bytes.Equal(record.Value, archived(first+i)) {
			c.complain("%s was read wrongly", archiveKey(first+i))
		}
	}
}

func (c *crowd) complain(format string, args ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wrong = append(c.wrong, fmt.Errorf(format, args...))
}

func archiveKey(record int) string { return fmt.Sprintf("crowd/archive/%05d", record) }

func archived(record int) []byte { return archive()[record] }

// Every other record is large enough to be a value.
var archive = sync.OnceValue(func() (records [][]byte) {
	stream := rand.NewChaCha8([32]byte{})
	for i := range archiveRecords {
		records = append(records, make([]byte, []int{8192, 700}[i%2]))
		_, _ = stream.Read(records[i]) // never fails
	}
	return records
})
