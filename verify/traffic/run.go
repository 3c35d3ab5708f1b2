// Sends each operation when it is due, and records what comes back.
// What can be checked without the history is checked here: an answer's shape, and its values' bytes.

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"blindlog/verify/history"
	"blindlog/verify/load"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Past this many unanswered requests, new ones wait, and their latency runs. Without a limit, one
// stall grows the heap so fast that the client never recovers.
const inFlightMax = 10_000

type run struct {
	clients []*clientv3.Client
	start   time.Time
	buffers sync.Pool
	// Indexes of the operations whose puts were last acknowledged, plus one.
	recent [4096]atomic.Int64
	// The revision at which each hot key was last heard to be written.
	hot [hotKeys]atomic.Int64

	mutex sync.Mutex
	record
	failures map[string]int
}

func newRun(clients []*clientv3.Client, operations []operation) *run {
	return &run{
		clients:  clients,
		buffers:  sync.Pool{New: func() any { return new([]byte) }},
		record:   record{firstWriter: rand.Uint64() >> 1, operations: operations, sightings: make([]sighting, 0, 4*len(operations))},
		failures: map[string]int{},
	}
}

func bounded() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), *timeout)
}

func (r *run) pace() {
	// Workers are kept, so that a new goroutine's stack need not grow for each call.
	var workers sync.WaitGroup
	work, hired := make(chan int), 0
	r.start = time.Now()
	for index := range r.operations {
		o := &r.operations[index]
		time.Sleep(o.due - time.Since(r.start))
		select {
		case work <- index:
		default:
			if hired++; hired > inFlightMax {
				work <- index
				continue
			}
			workers.Go(func() {
				r.perform(index)
				for index := range work {
					r.perform(index)
				}
			})
		}
	}
	close(work)
	workers.Wait()
}

func (r *run) perform(index int) {
	o := &r.operations[index]
	if o.kind == recent {
		if saved := r.recent[rand.IntN(len(r.recent))].Load(); saved > 0 {
			o.key = r.operations[saved-1].key
		}
	}
	ctx, cancel := bounded()
	defer cancel()
	call := r.get
	if o.puts() > 0 {
		call = r.put
	}
	if o.sent = time.Since(r.start); o.sent-o.due > *timeout {
		o.outcome, o.returned = history.Refused, o.sent
		r.fail(o, "not sent: too many requests are unanswered")
		return
	}
	header, err := call(ctx, r.clients[index%len(r.clients)], index)
	o.returned = time.Since(r.start)
	switch {
	case err == nil:
		o.shard, o.revision = header.ClusterId, header.Revision
		if o.puts() > 0 {
			r.recent[int(o.revision)%len(r.recent)].Store(int64(index + 1))
		}
		return
	case load.IsRefusal(err):
		o.outcome = history.Refused
	default:
		o.outcome = history.Unknown
	}
	r.fail(o, err.Error())
}

func (r *run) put(ctx context.Context, client clientv3.KV, index int) (*pb.ResponseHeader, error) {
	o := &r.operations[index]
	put := func(k key) clientv3.Op {
		buffer := r.buffers.Get().(*[]byte)
		defer r.buffers.Put(buffer)
		*buffer = k.appendValue((*buffer)[:0], r.firstWriter+uint64(index), o.size)
		// OpPut copies the value.
		return clientv3.OpPut(k.String(), unsafe.String(&(*buffer)[0], o.size))
	}
	if o.kind == cas {
		return r.swap(ctx, client, index, put(o.key))
	}
	if o.kind != replace {
		response, err := client.Do(ctx, put(o.key))
		if err != nil {
			return nil, err
		}
		return response.Put().Header, nil
	}
	first, both := o.key.next(2).String(), clientv3.WithRange(o.key.next(3).String()+"\x00")
	count := clientv3.OpGet(first, both, clientv3.WithCountOnly())
	response, err := client.Txn(ctx).Then(count, clientv3.OpDelete(first, both), put(o.key), put(o.key.next(1))).Commit()
	if err != nil {
		return nil, err
	}
	if steps := response.Responses; !response.Succeeded || len(steps) != 4 ||
		steps[0].GetResponseRange().GetCount() != steps[1].GetResponseDeleteRange().GetDeleted() {
		r.garbled("a range delete from %v was miscounted", first)
	}
	return response.Header, nil
}

func (r *run) swap(ctx context.Context, client clientv3.KV, index int, put clientv3.Op) (*pb.ResponseHeader, error) {
	o := &r.operations[index]
	o.expected, o.end = r.hot[o.hot].Load(), o.key.next(1)
	unchanged := clientv3.Compare(clientv3.ModRevision(o.key.String()), "=", o.expected)
	response, err := client.Txn(ctx).If(unchanged).Then(put).Else(clientv3.OpGet(o.key.String())).Commit()
	if err != nil {
		return nil, err
	}
	writtenAt := response.Header.Revision
	if !response.Succeeded {
		o.kind, writtenAt = lostCas, 0
		for _, row := range response.Responses[0].GetResponseRange().GetKvs() {
			writtenAt = r.see(index, row, o.key).writtenAt
		}
		if writtenAt == o.expected {
			r.garbled("%v: a compare with its revision, %d, failed", o.key, writtenAt)
		}
	}
	r.hot[o.hot].Store(writtenAt)
	return response.Header, nil
}

func (r *run) get(ctx context.Context, client clientv3.KV, index int) (*pb.ResponseHeader, error) {
	o := &r.operations[index]
	name, limit := o.key.String(), int64(recordsPerPatient)
	var options []clientv3.OpOption
	switch o.end = o.key.next(1); o.kind {
	case patient:
		name, o.end = folder(o.key.position), o.key.next(recordsPerPatient)
		options = append(options, clientv3.WithPrefix())
	case scan:
		limit, o.end = int64(*scanRecords), key{position: o.key.position + scanWidth()}
		options = append(options, clientv3.WithRange(o.end.String()), clientv3.WithLimit(limit))
	}
	response, err := client.Get(ctx, name, options...)
	if err != nil {
		return nil, err
	}
	if int64(len(response.Kvs)) != min(response.Count, limit) || response.More != (response.Count > limit) {
		r.garbled("a read of %d records from %v gave %d", response.Count, name, len(response.Kvs))
	}
	earliest := o.key
	for _, row := range response.Kvs {
		earliest = r.see(index, row, earliest).key.next(1)
	}
	if response.More {
		o.end = earliest
	}
	return response.Header, nil
}

// see verifies and records a row that an operation read.
func (r *run) see(index int, row *mvccpb.KeyValue, earliest key) sighting {
	o := &r.operations[index]
	seen := r.verify(row, earliest, o.end)
	seen.reader = index
	o.readBytes += len(row.Value)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sightings = append(r.sightings, seen)
	return seen
}

// verify requires the row to be intact, and in [from, to).
func (r *run) verify(row *mvccpb.KeyValue, from, to key) sighting {
	k, ok := parseKey(string(row.Key))
	if !ok || k.before(from) || !k.before(to) {
		r.garbled("%q came unasked or out of order", row.Key)
	}
	writer, intact := k.writerOf(row.Value)
	if !intact {
		r.garbled("%v: its value of revision %d is corrupt", k, row.ModRevision)
	}
	return sighting{key: k, writer: writer, writtenAt: row.ModRevision}
}

func (r *run) garbled(format string, args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
}

func (r *run) fail(o *operation, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if o.due >= *warmUp {
		r.failures[reason]++
	}
}
