// The limits on watches that docs/etcd-compatibility.md gives.

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

func TestAConnectionHoldsAboutThirtyThousandWatches(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper, err := c.Leader()
	must(t, err)
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}
	// Returns why the watch was refused, if it was.
	open := func(call pb.Watch_WatchClient) string {
		_ = call.Send(create) // Recv has the error.
		told, err := call.Recv()
		if err != nil {
			return err.Error()
		}
		return told.CancelReason
	}
	const streams = 50
	watches, calls := pb.NewWatchClient(connect(t, c, keeper).ActiveConnection()), make([]pb.Watch_WatchClient, streams)
	for i := range calls {
		calls[i], err = watches.Watch(patiently(t))
		must(t, err)
		if reason := open(calls[i]); reason != "" {
			t.Fatal(reason)
		}
	}
	var all sync.WaitGroup
	var opened atomic.Int64
	opened.Store(streams)
	for _, call := range calls {
		all.Go(func() {
			reason := open(call)
			for reason == "" && opened.Add(1) < 40_000 {
				reason = open(call)
			}
			if reason != "etcdserver: too many requests" {
				t.Errorf("the last watch was told %q", reason)
			}
		})
	}
	all.Wait()
	if count := opened.Load() + 64*streams; count < 30_000 || count > 33_000 {
		t.Errorf("%d watches were opened", opened.Load())
	}

	// Another connection has room, and so has this one once it has cancelled a watch.
	other, err := pb.NewWatchClient(connect(t, c, keeper).ActiveConnection()).Watch(patiently(t))
	must(t, err)
	must(t, calls[0].Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}))
	_, err = calls[0].Recv()
	must(t, err)
	for _, call := range []pb.Watch_WatchClient{other, calls[0]} {
		if reason := open(call); reason != "" {
			t.Error(reason)
		}
	}
}

func TestARevisionOfOver48MiBIsToldOnlyByAMemberOfItsShard(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	member, spare := connect(t, c, c.Keepers()[0]), connect(t, c, c.Named("keeper-spare"))
	const records = 49
	for i := range records {
		_, err := member.Put(patiently(t), fmt.Sprint("k", i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	deleted, err := member.Delete(patiently(t), "k", clientv3.WithPrefix())
	must(t, err)
	first := func(client *clientv3.Client, key string, options ...clientv3.OpOption) clientv3.WatchResponse {
		return <-client.Watch(patiently(t), key, append(options, clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))...)
	}
	if told := first(member, "k", clientv3.WithPrefix()); len(told.Events) != records {
		t.Errorf("a member told %d events, and %v", len(told.Events), told.Err())
	}
	if told := first(spare, "k10", clientv3.WithRange("l")); len(told.Events) != records-2 {
		t.Errorf("of 47 MiB, the other keeper told %d events, and %v", len(told.Events), told.Err())
	}
	// The stock client closes such a watch's channel, and keeps the reason to itself.
	call, err := pb.NewWatchClient(spare.ActiveConnection()).Watch(patiently(t))
	must(t, err)
	must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, StartRevision: deleted.Header.Revision}}}))
	told, err := call.Recv()
	if err == nil && !told.Canceled {
		told, err = call.Recv()
	}
	must(t, err)
	if len(told.Events) != 0 || !strings.Contains(told.CancelReason, "one revision's events are too large to send") {
		t.Errorf("of 49 MiB, it told %d events, and %q", len(told.Events), told.CancelReason)
	}
	if told.CompactRevision != deleted.Header.Revision+1 {
		t.Errorf("Go's client would not say where to go on: the compacted revision is %d", told.CompactRevision)
	}
}

// Generated stubs and some clients have a call for each watch.
func TestStalledWatchersSlowNoWatchOnTheirConnection(t *testing.T) {
	watchBesideStalledCalls(t, 12, 150*time.Millisecond, 15*time.Second, "now")
}

// Each keeps a page, and together they use up the connection's room for pages.
func TestDozensOfStalledWatchersSlowNoWatchOnTheirConnection(t *testing.T) {
	watchBesideStalledCalls(t, 100, 30*time.Millisecond, 5*time.Second, "now")
}

// This event does not fit in a small page.
func TestDozensOfStalledWatchersDelayNoLargeEvent(t *testing.T) {
	watchBesideStalledCalls(t, 100, 30*time.Millisecond, 5*time.Second, strings.Repeat("v", 200<<10))
}

// A few calls with many watches use up a connection's room for full pages, at a member and at a keeper that has to ask.
func TestAWatchBesideStalledCallsGetsEveryEventInSmallPages(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	writer, value := connect(t, c, c.Keepers()[0]), strings.Repeat("v", 8<<10)
	const revisions, each = 60, 3
	// Every half second, 60 of their pages are given up for the next. So the room stays used up for over 6 s.
	const watches = 100
	for i := range revisions {
		var puts []clientv3.Op
		for j := range each {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("history/", i*each+j), value))
		}
		_, err := writer.Txn(patiently(t)).Then(puts...).Commit()
		must(t, err)
	}
	for _, keeper := range []*cluster.Node{c.Keepers()[1], c.Named("keeper-spare")} {
		client, scan := connect(t, c, keeper), "scan/"+keeper.Name
		ctx, stop := context.WithTimeout(t.Context(), 15*time.Second) // Before any stalled call is reset.
		defer stop()
		for range 8 {
			call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
			must(t, err)
			for range watches {
				must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
					Key: []byte(scan)}}}))
			}
			for range watches {
				_, err := call.Recv()
				must(t, err)
			}
		}
		_, err := writer.Put(ctx, scan, strings.Repeat("v", 1<<20))
		must(t, err)
		time.Sleep(2 * time.Second)
		next, pages := 0, 0
		for events := client.Watch(ctx, "history/", clientv3.WithPrefix(), clientv3.WithRev(1)); next < revisions*each; pages++ {
			told := <-events
			if len(told.Events) == 0 || len(told.Events)%each != 0 {
				t.Fatalf("after %d events, a watch at %v was told %d more, and %v", next, keeper, len(told.Events), told.Err())
			}
			for _, event := range told.Events {
				if string(event.Kv.Key) != fmt.Sprint("history/", next) || string(event.Kv.Value) != value {
					t.Fatalf("event %d at %v is of %s", next, keeper, event.Kv.Key)
				}
				next++
			}
		}
		stop()
		t.Logf("%v sent %d pages", keeper, pages)
		// A small page ends once it is past 32 KiB, so it has two of these revisions.
		if pages < revisions/3 {
			t.Errorf("%v sent %d pages, so they were not small", keeper, pages)
		}
	}
}

func watchBesideStalledCalls(t *testing.T, calls int, pause, patience time.Duration, alert string) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	for i := range 25 {
		var puts []clientv3.Op
		for j := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("history/", i, ".", j), strings.Repeat("v", 8<<10)))
		}
		_, err := client.Txn(patiently(t)).Then(puts...).Commit()
		must(t, err)
	}
	for range calls {
		call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(t.Context())
		must(t, err)
		must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte("history/"), RangeEnd: []byte("history0"), StartRevision: 1}}}))
		time.Sleep(pause)
	}
	put, err := client.Put(patiently(t), "alert", alert)
	must(t, err)
	select {
	case told := <-client.Watch(t.Context(), "alert", clientv3.WithRev(put.Header.Revision)):
		if len(told.Events) != 1 {
			t.Errorf("a watch was told %v", told.Err())
		}
	case <-time.After(patience): // Before any stalled call is reset.
		t.Error("a watch heard nothing")
	}
}

// Each keeps a page, and together they use up their name's room for pages.
func TestHundredsOfStalledWatchersSlowNoWatchOfTheirName(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[1]
	client := connect(t, c, keeper)
	for range 30 {
		_, err := client.Put(patiently(t), "history", strings.Repeat("v", 100<<10))
		must(t, err)
	}
	alerts := client.Watch(t.Context(), "alert")
	for range 500 {
		call, err := pb.NewWatchClient(connect(t, c, keeper).ActiveConnection()).Watch(t.Context())
		must(t, err)
		must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte("history"), StartRevision: 1}}}))
	}
	time.Sleep(time.Second)
	_, err := client.Put(patiently(t), "alert", "now")
	must(t, err)
	select {
	case <-alerts:
	case <-time.After(3 * time.Second):
		t.Error("a watch heard nothing")
	}
}

// As when a site is lost, and all the watchers of one name come to one keeper.
func TestEachConnectionHasRoomForACallWithWatches(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper, err := c.Leader()
	must(t, err)
	for calls := 2; calls > 1; {
		watches := pb.NewWatchClient(connect(t, c, keeper).ActiveConnection())
		for calls = 0; ; calls++ {
			call, err := watches.Watch(patiently(t))
			must(t, err)
			if header, _ := call.Header(); header == nil {
				if _, err := call.Recv(); status.Code(err) != codes.Unavailable {
					t.Fatalf("a stock client would give up after %v", err)
				}
				break
			}
		}
	}
	if told := <-connect(t, c, keeper).Watch(patiently(t), "k", clientv3.WithCreatedNotify()); !told.Created {
		t.Errorf("a new connection's watch was told %v", told.Err())
	}
}

// History is short, nothing fails, and a watcher at each keeper reads all that it is sent.
func TestAWatchThatKeepsUpOutlivesARedeal(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"history_bytes": "64 KiB"}})
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for _, keeper := range c.Keepers() {
		events := connect(t, c, keeper).Watch(ctx, "p/", clientv3.WithPrefix(), clientv3.WithPrevKV())
		all.Go(func() {
			for told := range events {
				if told.Err() != nil && ctx.Err() == nil {
					t.Errorf("at %v: %v", keeper, told.Err())
					stop()
				}
			}
		})
	}
	client, value := connect(t, c, c.Keepers()[0]), strings.Repeat("v", 8<<10)
	for writer := range 16 {
		all.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = client.Put(ctx, fmt.Sprint("p/", (writer*7+i*i)%20), value)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for ctx.Err() == nil {
		time.Sleep(2 * time.Second)
		_, err := c.Command("redeal")
		must(t, err)
	}
}

// No answer can be true once a key below the prefix has been written, since the watch will never have it.
// The keeper is frozen meanwhile, so that its watches are still behind when it has just caught up.
func TestAWatchThatHasComeToSpanShardsIsToldOfNoProgress(t *testing.T) {
	const watches = 8
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	identity, err := c.TLS("client")
	must(t, err)
	keeper := c.Keepers()[2]
	client := connect(t, c, c.Keepers()[0])
	for round := range 3 {
		call := callAs(t, "go", identity, keeper)
		for watch := range watches {
			_, err := createWatch(call, prefixWatch(fmt.Sprint(round, "/", watch, "/")))
			must(t, err)
		}
		cluster.Nodes{keeper}.Freeze()
		putAll := func(suffix, value string) {
			var puts sync.WaitGroup
			for watch := range watches {
				puts.Go(func() {
					// The frozen keeper may have led a shard.
					for ctx := patiently(t); ; time.Sleep(50 * time.Millisecond) {
						if _, err := client.Put(ctx, fmt.Sprint(round, "/", watch, suffix), value); err == nil {
							return
						} else if ctx.Err() != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			puts.Wait()
		}
		putAll("-beside/a", strings.Repeat("v", 512<<10))
		putAll("/below/a", "")
		must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		cluster.Nodes{keeper}.Thaw()
		for range watches {
			told, err := call.Recv()
			if status.Code(err) == codes.Unavailable {
				break // It was frozen for long enough to send its clients elsewhere.
			}
			must(t, err)
			if !strings.Contains(told.CancelReason, "the watch spans shards") {
				t.Fatalf("in round %d, a watch was told %v", round, told)
			}
		}
	}
}

// The watch is on a key that nobody writes, and its own keeper keeps running.
func TestAForwardedWatchThatKeepsUpOutlivesAChangeOfLeader(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	leader, err := c.Leader()
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	client := connect(t, c, c.Named("keeper-spare"))
	events := client.Watch(ctx, "quiet", clientv3.WithCreatedNotify())
	<-events
	for range 4 {
		all.Go(func() {
			for ctx.Err() == nil {
				if put, err := client.Put(ctx, "busy", ""); err == nil {
					_, _ = client.Compact(ctx, put.Header.Revision)
				}
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	leader.Stop(syscall.SIGTERM)
	select {
	case told := <-events:
		t.Error("it was told:", told.Err())
	case <-time.After(3 * time.Second):
	}
}
