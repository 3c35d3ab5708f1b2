package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"blindlog/verify/cluster"
)

// W5. They stall in mid-response, need more room than their connection has, and then read on.
// By then there is a later revision, and for half of them the previous values are gone.
func TestStalledCallsThatGaveUpTheirPagesGetNoWrongEvent(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	put := func(letter string) int64 {
		put, err := client.Put(patiently(t), "scan", strings.Repeat(letter, 400<<10))
		must(t, err)
		return put.Header.Revision
	}
	put("a")
	start := put("b")
	var calls []pb.Watch_WatchClient
	for number := range 130 {
		call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(patiently(t))
		must(t, err)
		_, err = createWatch(call, &pb.WatchCreateRequest{Key: []byte("scan"), StartRevision: start, PrevKv: number%2 == 1})
		must(t, err)
		calls = append(calls, call)
	}
	// This needs room too, and so comes after pages have been given up.
	if told := <-client.Watch(patiently(t), "scan", clientv3.WithRev(start)); len(told.Events) != 1 {
		t.Fatal("a watch was told", told.Err())
	}
	put("c")
	_, err := client.Compact(patiently(t), start)
	must(t, err)
	for number, call := range calls {
		for letters := ""; letters != "bc"; {
			told, err := call.Recv()
			if number%2 == 1 && letters == "" && strings.Contains(fmt.Sprint(err), "RST_STREAM") {
				break
			}
			must(t, err)
			for _, event := range told.Events {
				letters += string(event.Kv.Value[:1])
				if !strings.HasPrefix("bc", letters) || string(event.Kv.Value) != strings.Repeat(letters[len(letters)-1:], 400<<10) {
					t.Fatalf("call %d got %q, or a wrong value", number, letters)
				}
			}
		}
	}
}

// K186: a call that waited for room kept its part of the connection's window from those that had room.
// Each page was then read again for every 64 KiB of it, and this took a minute.
func TestStalledCallsThatReadAgainShareTheirConnectionsWindow(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + c.Keepers()[1].Client}, TLS: identity, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithStaticStreamWindowSize(128 << 10), grpc.WithStaticConnWindowSize(256 << 10)}})
	must(t, err)
	defer client.Close()
	value := strings.Repeat("v", 1400<<10)
	put, err := client.Put(patiently(t), "scan", value)
	must(t, err)
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	calls := make([]pb.Watch_WatchClient, 150)
	for i := range calls {
		calls[i], err = pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
		must(t, err)
		_, err = createWatch(calls[i], &pb.WatchCreateRequest{Key: []byte("scan"), StartRevision: put.Header.Revision})
		must(t, err)
	}
	// This needs room too, and so comes after pages have been given up.
	if told := <-client.Watch(ctx, "scan", clientv3.WithRev(put.Header.Revision)); len(told.Events) != 1 {
		t.Fatal("a watch was told", told.Err())
	}
	var all sync.WaitGroup
	var served atomic.Int64
	for _, call := range calls {
		all.Go(func() {
			if told, err := call.Recv(); err == nil && len(told.Events) == 1 && string(told.Events[0].Kv.Value) == value {
				served.Add(1)
			}
		})
	}
	all.Wait()
	if served.Load() < int64(len(calls)) {
		t.Errorf("%d of %d calls got their event", served.Load(), len(calls))
	}
}
