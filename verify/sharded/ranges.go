// Requests with random bounds, held against a map. Which of them span shards is the server's to
// say: it must refuse and do nothing, or else be exactly right.

package sharded

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Of the bytes in these, "." and "0" are the neighbours of "/".
var pieces = []string{"/", "/", "/", "a", "a", "b", "a/", "b/", ".", "0", "\x00", "\xff"}

type oracle struct {
	*trial.Trial
	depth   int // partition_depth, or 0
	root    string
	records map[string]*mvccpb.KeyValue
}

// RandomRanges needs a healthy cluster. Keys start afresh under a new root every few steps, since
// it is while few exist that a range may be answered by one shard.
func RandomRanges(t *trial.Trial, depth, roots int) {
	const atOnce = 20
	t.SideBySide(atOnce, func(t *trial.Trial) { randomRanges(t, depth, roots/atOnce) })
}

func randomRanges(t *trial.Trial, depth, roots int) {
	for range roots {
		o := oracle{t, depth, fmt.Sprintf("r%016x", t.Random.Uint64()), map[string]*mvccpb.KeyValue{}}
		for range 3 + t.Random.IntN(12) {
			o.write()
			for range 6 {
				trial.OneOf(t, []func(){o.read, o.read, o.read, o.compare})()
			}
			if t.Random.IntN(3) == 0 {
				o.delete()
			}
		}
		o.requireRead(o.root, clientv3.GetPrefixRangeEnd(o.root), true, query{})
	}
}

func (o oracle) key() string {
	key := o.root
	if known := slices.Sorted(maps.Keys(o.records)); len(known) > 0 && o.Random.IntN(4) > 0 {
		key = trial.OneOf(o.Trial, known)
		key = key[:len(o.root)+o.Random.IntN(len(key)-len(o.root)+1)]
	}
	for range o.Random.IntN(4) {
		key += trial.OneOf(o.Trial, pieces)
	}
	return key
}

func (o oracle) bounds() (key, end string) {
	switch key, end = o.key(), o.key(); o.Random.IntN(4) {
	case 0:
		return min(key, end), max(key, end)
	case 1:
		key = key[:max(len(o.root), strings.LastIndex(key, "/")+1)]
	}
	return key, clientv3.GetPrefixRangeEnd(key)
}

func (o oracle) within(key, end string) (found []*mvccpb.KeyValue) {
	for _, name := range slices.Sorted(maps.Keys(o.records)) {
		if key <= name && name < end {
			found = append(found, o.records[name])
		}
	}
	return found
}

// do returns false if the request was refused for spanning shards.
func (o oracle) do(op clientv3.Op) (response clientv3.OpResponse, isDone bool) {
	o.Insist(func(ctx context.Context) (err error) {
		response, err = o.ClientOf(trial.OneOf(o.Trial, o.Keepers())).Do(ctx, op)
		if isDone = err == nil; isDone || spans(err) {
			return nil
		}
		o.Require(op.IsGet() || load.IsRefusal(err), "a healthy cluster left a write in doubt: %w", err)
		return err
	})
	return response, isDone
}

func spans(err error) bool {
	return status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "spans shards")
}

// write puts one key, or two in a transaction whose branches differ.
func (o oracle) write() {
	keys := []string{o.key()}
	if other := o.key(); other != keys[0] && o.Random.IntN(2) == 0 {
		keys = append(keys, other)
	}
	value := fmt.Sprint(o.Random.IntN(1000))
	var puts []clientv3.Op
	for _, key := range keys {
		puts = append(puts, clientv3.OpPut(key, value))
	}
	never := []clientv3.Cmp{clientv3.Compare(clientv3.Version(keys[0]), "<", 0)}
	op := trial.OneOf(o.Trial, []clientv3.Op{
		clientv3.OpTxn(nil, puts, nil),
		clientv3.OpTxn(never, nil, puts),
		clientv3.OpTxn(nil, append([]clientv3.Op{clientv3.OpTxn(never, nil, puts[:1])}, puts[1:]...), nil),
	})
	if len(keys) == 1 && o.Random.IntN(2) == 0 {
		op = puts[0]
	}
	response, isDone := o.do(op)
	o.Require(isDone || o.partition(keys[0]) != o.partition(keys[len(keys)-1]), "a write within a partition was refused: %q", keys)
	if !isDone {
		return
	}
	revision := (*etcdserverpb.PutResponse)(response.Put()).GetHeader().GetRevision() +
		(*etcdserverpb.TxnResponse)(response.Txn()).GetHeader().GetRevision() // one of them is there
	for _, key := range keys {
		old := cmp.Or(o.records[key], &mvccpb.KeyValue{CreateRevision: revision})
		o.records[key] = &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value),
			CreateRevision: old.CreateRevision, ModRevision: revision, Version: old.Version + 1}
		single, _ := o.do(clientv3.OpGet(key))
		o.Must(query{}.check((*etcdserverpb.RangeResponse)(single.Get()), o.within(key, key+"\x00")))
	}
}

// partition is as the documents define it. With too few slashes for the depth, it is the whole key.
func (o oracle) partition(key string) string {
	if o.depth == 0 {
		return key[:strings.LastIndex(key, "/")+1]
	}
	parts := strings.SplitAfter(key, "/")
	return strings.Join(parts[:min(o.depth, len(parts))], "")
}

func (o oracle) delete() {
	key, end := o.bounds()
	response, isDone := o.do(clientv3.OpDelete(key, clientv3.WithRange(end)))
	if doomed := o.within(key, end); isDone {
		o.Require(response.Del().Deleted == int64(len(doomed)), "deleting %q to %q took %d of %v", key, end, response.Del().Deleted, doomed)
		for _, record := range doomed {
			delete(o.records, string(record.Key))
		}
	}
}

// compare asks, of a range, whether it is empty, and then reads it within a transaction.
func (o oracle) compare() {
	key, end := o.bounds()
	isEmpty := clientv3.Compare(clientv3.Version(key), "=", 0).WithRange(end)
	if response, isDone := o.do(clientv3.OpTxn([]clientv3.Cmp{isEmpty}, nil, nil)); isDone {
		o.Require(response.Txn().Succeeded == (o.within(key, end) == nil), "a comparison over %q to %q overlooked %v", key, end, o.within(key, end))
	}
	get := clientv3.OpGet(key, clientv3.WithRange(end))
	if response, isDone := o.do(clientv3.OpTxn(nil, []clientv3.Op{get}, nil)); isDone {
		o.Must(query{}.check(response.Txn().Responses[0].GetResponseRange(), o.within(key, end)))
	}
}

type query struct {
	limit       int64
	target      clientv3.SortTarget
	order       clientv3.SortOrder
	isCountOnly bool
}

func (o oracle) read() {
	key, end := o.bounds()
	q := query{limit: o.Random.Int64N(4), isCountOnly: o.Random.IntN(8) == 0}
	if o.Random.IntN(2) == 0 {
		q.target, q.order = clientv3.SortTarget(o.Random.IntN(5)), clientv3.SortOrder(1+o.Random.IntN(2))
	}
	o.requireRead(key, end, o.Random.IntN(2) == 0, q)
}

// requireRead lets a serializable read be stale for a while, as etcd does.
func (o oracle) requireRead(key, end string, isSerializable bool, q query) {
	options := []clientv3.OpOption{clientv3.WithRange(end), clientv3.WithLimit(q.limit), clientv3.WithSort(q.target, q.order)}
	if isSerializable {
		options = append(options, clientv3.WithSerializable())
	}
	if q.isCountOnly {
		options = append(options, clientv3.WithCountOnly())
	}
	o.Eventually(func() (err error) {
		response, isDone := o.do(clientv3.OpGet(key, options...))
		if isDone {
			err = q.check((*etcdserverpb.RangeResponse)(response.Get()), o.within(key, end))
		} else if isSerializable || o.isOnePartition(key, end) {
			err = errors.New("refused")
		}
		if err != nil {
			err = fmt.Errorf("%q to %q, %+v, serializable %t: %w", key, end, q, isSerializable, err)
		}
		o.Require(err == nil || isSerializable && isDone, "%w", err)
		return err
	})
}

// isOnePartition says whether the range is one that must be answered.
func (o oracle) isOnePartition(key, end string) bool {
	return o.depth > 0 && strings.Count(key, "/") >= o.depth && end <= clientv3.GetPrefixRangeEnd(o.partition(key))
}

// check leaves the order of ties open.
func (q query) check(got *etcdserverpb.RangeResponse, all []*mvccpb.KeyValue) error {
	order := func(a, b *mvccpb.KeyValue) int {
		if q.order == clientv3.SortDescend {
			a, b = b, a
		}
		return [...]int{bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value)}[q.target]
	}
	want := slices.SortedFunc(slices.Values(all), order)
	if q.isCountOnly {
		want = nil
	} else if q.limit > 0 {
		want = want[:min(len(want), int(q.limit))]
	}
	unseen := slices.Clone(all)
	isRight := func(got, want *mvccpb.KeyValue) bool {
		before := len(unseen)
		unseen = slices.DeleteFunc(unseen, func(record *mvccpb.KeyValue) bool { return record.String() == got.String() })
		return order(got, want) == 0 && len(unseen) < before
	}
	if got.GetCount() != int64(len(all)) || got.More != (!q.isCountOnly && len(want) < len(all)) || !slices.EqualFunc(got.Kvs, want, isRight) {
		return fmt.Errorf("got %v, but the records are %v", got, all)
	}
	return nil
}
