// The same watches are made on blindlog and on etcd, and must be told the same.

package compat

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"blindlog/verify/cluster"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// call is one Watch call, on bare gRPC. It notes what each watch is told, except for what depends
// on timing: how events are grouped, and the revision in the header.
type call struct {
	stream pb.Watch_WatchClient
	told   map[int64][]string
	newest map[int64]int64 // the revision of each watch's last event
}

func openCall(t *testing.T, server pb.WatchClient) *call {
	// Longer than any other wait, so that a stalled call cannot end by itself and hide a fault.
	ctx, cancel := context.WithTimeout(t.Context(), 3*cluster.Patience)
	t.Cleanup(cancel)
	stream, err := server.Watch(ctx, patient...)
	must(t, err)
	return &call{stream, map[int64][]string{}, map[int64]int64{}}
}

func (c *call) create(t *testing.T, watch *pb.WatchCreateRequest) *pb.WatchResponse {
	must(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}}))
	return c.until(t, func(r *pb.WatchResponse) bool { return r.Created })
}

func (c *call) cancel(t *testing.T, id int64) {
	cancel := &pb.WatchCancelRequest{WatchId: id}
	must(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: cancel}}))
}

func (c *call) until(t *testing.T, isLast func(*pb.WatchResponse) bool) *pb.WatchResponse {
	t.Helper()
	for {
		r, err := c.stream.Recv()
		must(t, err)
		id := r.WatchId
		if r.Created {
			c.told[id] = append(c.told[id], fmt.Sprint("created at ", r.Header.Revision*min(1, id+1)))
		}
		if r.Canceled {
			c.told[id] = append(c.told[id], fmt.Sprint("canceled: ", r.CompactRevision, r.CancelReason))
		}
		if len(r.Events) > 0 && r.Events[0].Kv.ModRevision <= c.newest[id] {
			t.Fatalf("watch %d: revision %d is split or out of order", id, c.newest[id])
		}
		for _, event := range r.Events {
			c.told[id] = append(c.told[id], event.String())
		}
		if len(r.Events) > 0 && !r.Fragment {
			c.newest[id] = r.Events[len(r.Events)-1].Kv.ModRevision
		}
		if isLast(r) {
			return r
		}
	}
}

// await reads until each watch has been told as much as its twin.
func (c *call) await(t *testing.T, twin *call) {
	t.Helper()
	for id, told := range twin.told {
		for len(c.told[id]) < len(told) {
			c.until(t, func(*pb.WatchResponse) bool { return true })
		}
	}
}

// settle reads until each of the watches has reported progress up to the present.
func (c *call) settle(t *testing.T, watches int) {
	t.Helper()
	must(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	for range watches {
		c.until(t, func(r *pb.WatchResponse) bool { return len(r.Events) == 0 && !r.Created && !r.Canceled })
	}
}

func (c *call) mustMatch(t *testing.T, etcd *call) {
	t.Helper()
	etcd.await(t, c)
	c.await(t, etcd)
	for id, told := range etcd.told {
		for i, want := range told {
			if got := c.told[id][i]; got != want {
				t.Fatalf("watch %d, after %d things\n    etcd: %.3000s\nblindlog: %.3000s", id, i, want, got)
			}
		}
	}
}

func (g *generator) watch() *pb.WatchCreateRequest {
	w := &pb.WatchCreateRequest{PrevKv: g.oneIn(2), Fragment: g.oneIn(2)}
	w.Key, w.RangeEnd = g.span(1 + g.IntN(2))
	if g.oneIn(2) {
		w.StartRevision = max(1, g.nearRevision())
	}
	if g.oneIn(4) {
		w.Filters = append(w.Filters, pb.WatchCreateRequest_FilterType(g.IntN(3)))
	}
	if g.oneIn(4) {
		w.WatchId = g.Int64N(20)
	}
	return w
}

func TestRandomWatchesAreToldWhatEtcdTells(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	for seed := range (*seeds + 2) / 3 {
		g := newGenerator(seed, []int{stableSortMax, 4}[seed%2])
		etcd, ours := openCall(t, p.etcdWatch), openCall(t, p.keeperWatches[int(seed)%len(p.keeperWatches)])
		var watches, events int
		for range requestsPerSeed / 2 {
			g.revision = p.revision
			// When etcd gets round to a watch that is behind decides what Compact does to it.
			if request := g.request(); !strings.Contains(fmt.Sprintf("%T", request), "Compaction") {
				p.send(t, request)
			}
			if g.oneIn(6) {
				watch := g.watch()
				etcd.create(t, watch)
				if !ours.create(t, watch).Canceled {
					watches++
				}
			}
		}
		// This takes the revision past every start, and tells each watch that it can of one more event.
		for range 3 {
			p.send(t, &pb.PutRequest{Key: g.keys[0]})
		}
		p.send(t, &pb.DeleteRangeRequest{Key: everything, RangeEnd: everything})
		ours.settle(t, watches)
		ours.mustMatch(t, etcd)
		for _, told := range ours.told {
			events += len(told)
		}
		t.Logf("seed %d: %d watches were told of %d things", seed, watches, events)
	}
}

func TestWatchesEndAsInEtcd(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	key, large := []byte("k"), make([]byte, 1<<20)
	for range 4 {
		p.send(t, &pb.PutRequest{Key: key, Value: large})
	}
	p.send(t, &pb.CompactionRequest{Revision: 4})
	etcd, ours := openCall(t, p.etcdWatch), openCall(t, p.keeperWatches[0])
	for _, c := range []*call{etcd, ours} {
		c.create(t, &pb.WatchCreateRequest{Key: key, StartRevision: 3})
		c.until(t, func(r *pb.WatchResponse) bool { return r.Canceled })
		c.create(t, &pb.WatchCreateRequest{Key: key, StartRevision: 4, PrevKv: true, Fragment: true})
		c.until(t, func(*pb.WatchResponse) bool { return c.newest[1] == 5 })
		c.create(t, &pb.WatchCreateRequest{Key: key, WatchId: 7})
		c.cancel(t, 99)
		c.cancel(t, 7)
		c.create(t, &pb.WatchCreateRequest{Key: []byte("other"), WatchId: 7})
		must(t, c.stream.CloseSend())
	}
	p.send(t, &pb.DeleteRangeRequest{Key: key})
	ours.until(t, func(*pb.WatchResponse) bool { return ours.newest[1] == 6 })
	ours.mustMatch(t, etcd)
}

// One revision's events are here larger than a short read may be.
func TestLargeRevisionComesInFragments(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c)
	for i := range 8 {
		_, err := client.Put(bounded(t), fmt.Sprint("big/", i), strings.Repeat("v", 900<<10))
		must(t, err)
	}
	call := openCall(t, pb.NewWatchClient(client.ActiveConnection()))
	call.create(t, &pb.WatchCreateRequest{Key: everything, RangeEnd: everything, PrevKv: true, Fragment: true})
	_, err := pb.NewKVClient(client.ActiveConnection()).DeleteRange(bounded(t), &pb.DeleteRangeRequest{Key: everything, RangeEnd: everything})
	must(t, err)
	var sizes []int
	call.until(t, func(r *pb.WatchResponse) bool { sizes = append(sizes, len(r.Events)); return !r.Fragment })
	if !slices.Equal(sizes, []int{2, 2, 2, 2}) {
		t.Errorf("the fragments had %v events", sizes)
	}
}
