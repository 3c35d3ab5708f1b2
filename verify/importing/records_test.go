package importing

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const patients = 40

func partition(patient int) string { return fmt.Sprintf("patient/%d/", patient) }

// write need not succeed: the source's own answers say what it holds.
func write(t *testing.T, client *clientv3.Client) {
	prefix, note := partition(rand.N(patients)), rand.N(30)
	put := func(note int) clientv3.Op {
		return clientv3.OpPut(fmt.Sprint(prefix, note), strings.Repeat(fmt.Sprintf("%08x", rand.Uint32()), []int{0, 3, 1024}[rand.N(3)]))
	}
	operations := []clientv3.Op{put(note)}
	switch dice := rand.N(100); {
	case dice == 0:
		operations[0] = clientv3.OpDelete(prefix, clientv3.WithPrefix())
	case dice < 15:
		operations[0] = clientv3.OpDelete(fmt.Sprint(prefix, note))
	case dice < 30:
		operations = append(operations, clientv3.OpDelete(fmt.Sprint(prefix, note+1)), put(note-1))
	}
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	defer cancel()
	_, _ = client.Txn(ctx).Then(operations...).Commit()
}

// fill returns the revision that it reached, which is at least `revisions` further on.
func fill(t *testing.T, client *clientv3.Client, revisions int64) int64 {
	for goal := revision(t, client) + revisions; revision(t, client) < goal; {
		var writers sync.WaitGroup
		for range 50 {
			writers.Add(1)
			go func() { defer writers.Done(); write(t, client) }()
		}
		writers.Wait()
	}
	return revision(t, client)
}

func keepWriting(t *testing.T, client *clientv3.Client) (stop func()) {
	var stopped atomic.Bool
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
			write(t, client)
		}
	}()
	stop = func() { stopped.Store(true); <-ended }
	t.Cleanup(stop)
	return stop
}

func persist(t *testing.T, try func(context.Context) error) {
	t.Helper()
	for ctx := bounded(t); ; time.Sleep(50 * time.Millisecond) {
		if err := try(ctx); err == nil || ctx.Err() != nil || errors.Is(err, rpctypes.ErrCompacted) {
			must(t, err)
			return
		}
	}
}

func get(t *testing.T, client *clientv3.Client, key string, options ...clientv3.OpOption) (found *clientv3.GetResponse) {
	t.Helper()
	persist(t, func(ctx context.Context) (err error) { found, err = client.Get(ctx, key, options...); return err })
	return found
}

func put(t *testing.T, client *clientv3.Client, key, value string, options ...clientv3.OpOption) {
	t.Helper()
	persist(t, func(ctx context.Context) error { _, err := client.Put(ctx, key, value, options...); return err })
}

func revision(t *testing.T, client *clientv3.Client) int64 {
	return get(t, client, partition(0)).Header.Revision
}

// requireRefusal fails at once if the call succeeds, and tries again after any other error.
func requireRefusal(t *testing.T, text string, call func(context.Context) error) {
	t.Helper()
	persist(t, func(ctx context.Context) error {
		err := call(ctx)
		if err == nil {
			t.Fatalf("a call succeeded that should have got %q", text)
		} else if strings.Contains(err.Error(), text) {
			return nil
		}
		return err
	})
}

func requireClosed(t *testing.T, client *clientv3.Client) {
	t.Helper()
	kv := pb.NewKVClient(client.ActiveConnection())
	for patient := range 9 {
		key := []byte(partition(patient) + "1")
		requireRefusal(t, "not open yet", func(ctx context.Context) error { _, err := kv.Range(ctx, &pb.RangeRequest{Key: key}); return err })
		requireRefusal(t, "not open yet", func(ctx context.Context) error { _, err := kv.Put(ctx, &pb.PutRequest{Key: key}); return err })
	}
}

func requireSameRange(t *testing.T, theirs, ours *clientv3.Client, prefix string, options ...clientv3.OpOption) {
	t.Helper()
	options = append(options, clientv3.WithPrefix())
	if a, b := get(t, theirs, prefix, options...), get(t, ours, prefix, options...); a.Count != b.Count || !reflect.DeepEqual(a.Kvs, b.Kvs) {
		t.Fatalf("the records under %q differ; the source counts %d, and the target %d", prefix, a.Count, b.Count)
	}
}

// eventsUpTo ends with the put of the key `last`.
func eventsUpTo(t *testing.T, watch clientv3.WatchChan, last string) (events []string) {
	t.Helper()
	for response := range watch {
		must(t, response.Err())
		for _, event := range response.Events {
			if string(event.Kv.Key) == last {
				return events
			}
			events = append(events, fmt.Sprint(event))
		}
	}
	t.Fatal("a watch ended early")
	return nil
}

// requireSameHistory compares past ranges and all events after `oldest`. It adds a key on both sides.
func requireSameHistory(t *testing.T, theirs, ours *clientv3.Client, prefix string, oldest, newest int64) {
	t.Helper()
	for part := range int64(8) {
		at := clientv3.WithRev(oldest + (newest-oldest)*part/7)
		requireSameRange(t, theirs, ours, prefix, at)
		requireSameRange(t, theirs, ours, prefix, at, clientv3.WithLimit(1))
	}
	var events [2][]string
	for side, client := range []*clientv3.Client{theirs, ours} {
		put(t, client, prefix+"last", "")
		watch := client.Watch(bounded(t), prefix, clientv3.WithPrefix(), clientv3.WithRev(oldest+1), clientv3.WithPrevKV())
		events[side] = eventsUpTo(t, watch, prefix+"last")
	}
	if len(events[0]) == 0 {
		t.Fatalf("the test wrote nothing under %q after revision %d", prefix, oldest)
	}
	if !reflect.DeepEqual(events[0], events[1]) {
		t.Fatalf("the events under %q differ; the source has %d, and the target %d", prefix, len(events[0]), len(events[1]))
	}
}
