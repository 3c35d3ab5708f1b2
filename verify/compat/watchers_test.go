// Watchers that are many, slow or cut off, with the stock client where it can play the part.

package compat

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func putMany(t *testing.T, client *clientv3.Client, count int, key func(int) string, value string) {
	var puts errgroup.Group
	puts.SetLimit(8)
	for i := range count {
		puts.Go(func() error {
			_, err := client.Put(bounded(t), key(i), value)
			return err
		})
	}
	must(t, puts.Wait())
}

func TestEachOfManyWatchesGetsItsOwnEvents(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	folder := func(i int) string { return fmt.Sprintf("patient/%d/", i) }
	var watches []clientv3.WatchChan
	for i := range 300 {
		watches = append(watches, client.Watch(bounded(t), folder(i), clientv3.WithPrefix()))
	}
	putMany(t, client, len(watches), func(i int) string { return folder(i) + "name" }, "")
	must(t, client.RequestProgress(bounded(t)))
	for i, watch := range watches {
		var keys []string
		for response := range watch {
			for _, event := range response.Events {
				keys = append(keys, string(event.Kv.Key))
			}
			if response.IsProgressNotify() && response.Header.Revision == int64(1+len(watches)) {
				break
			}
		}
		if len(keys) != 1 || keys[0] != folder(i)+"name" {
			t.Fatalf("the watch on %s was told of %q", folder(i), keys)
		}
	}
}

// It reads nothing while more is written than a keeper holds for watchers, or keeps as history.
func TestStalledWatcherHoldsUpNobodyAndMissesNothingUntold(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"history_bytes": "8MiB"}})
	client := connect(t, c, c.Keepers()[0])
	stalled := openCall(t, pb.NewWatchClient(client.ActiveConnection()))
	stalled.create(t, &pb.WatchCreateRequest{Key: []byte("scan")})
	quiet := client.Watch(bounded(t), "quiet")
	putMany(t, client, 140, func(int) string { return "scan" }, strings.Repeat("v", 1<<20))
	_, err := client.Put(bounded(t), "quiet", "")
	must(t, err)
	if response := <-quiet; len(response.Events) != 1 {
		t.Errorf("a quiet watch was told %+v", response)
	}

	next := int64(2)
	last := stalled.until(t, func(r *pb.WatchResponse) bool {
		for _, event := range r.Events {
			if event.Kv.ModRevision != next {
				t.Fatalf("got revision %d for %d", event.Kv.ModRevision, next)
			}
			next++
		}
		return r.Canceled
	})
	if last.CompactRevision <= next {
		t.Errorf("cancelled at %d with %+v", next, last)
	}
}

func TestCutOffKeeperSendsItsWatchersAway(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": "2s"}})
	keeper := c.Keepers()[0]
	client := connect(t, c, keeper)
	strict := client.Watch(clientv3.WithRequireLeader(bounded(t)), "k")
	bare := openCall(t, pb.NewWatchClient(client.ActiveConnection()))
	bare.create(t, &pb.WatchCreateRequest{Key: []byte("k")})
	c.Isolate(cluster.Nodes{keeper})
	if response := <-strict; !errors.Is(response.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("a watch that requires a leader was told %+v", response)
	}
	if _, err := bare.stream.Recv(); status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("%v would not make a stock client resume elsewhere", err)
	}
}

func TestOneCallWatchesSeveralShards(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 4, SpareKeeper: true})
	var quiet []clientv3.WatchChan
	for _, keeper := range []*cluster.Node{c.Keepers()[0], c.Keepers()[3]} {
		client := connect(t, c, keeper)
		quiet = append(quiet, client.Watch(bounded(t), "quiet", clientv3.WithProgressNotify()))
		folder := func(i int) string { return fmt.Sprintf("%s/%d/", keeper, i) }
		var watches []clientv3.WatchChan
		// Each cluster has a hash of its own, so twenty folders may happen to miss a shard.
		for i, probed := 0, map[uint64]bool{}; i < 20 || len(probed) < 4 && i < 200; i++ {
			probe, err := client.Get(bounded(t), folder(i)+"name")
			must(t, err)
			probed[probe.Header.ClusterId] = true
			watches = append(watches, client.Watch(bounded(t), folder(i), clientv3.WithPrefix()))
		}
		shards := map[uint64]bool{}
		for i, watch := range watches {
			put, err := client.Put(bounded(t), folder(i)+"name", "")
			must(t, err)
			told := <-watch
			if len(told.Events) != 1 || told.Events[0].Kv.ModRevision != put.Header.Revision || told.Header.ClusterId != put.Header.ClusterId {
				t.Fatalf("%s told %+v of %+v", keeper, told, put)
			}
			shards[told.Header.ClusterId] = true
		}
		if len(shards) != 4 {
			t.Errorf("the watches were on %d shards", len(shards))
		}

		// A key in a partition below the watched one is in another shard, so it must end the watch.
		_, err := client.Put(bounded(t), folder(0)+"notes/1", "")
		must(t, err)
		if told, isOpen := <-watches[0]; isOpen {
			t.Errorf("a watch that came to span shards was told %+v", told)
		}
		for _, prefix := range []string{"", keeper.Name + "/", folder(0)} {
			told := <-client.Watch(bounded(t), prefix, clientv3.WithPrefix())
			if !strings.Contains(fmt.Sprint(told.Err()), "the watch spans shards") {
				t.Errorf("a watch on %q was told %+v", prefix, told)
			}
		}
	}
	for _, watch := range quiet {
		if told := <-watch; !told.IsProgressNotify() {
			t.Errorf("a quiet watch that asked for progress was told %+v", told)
		}
	}
}

// A revision too large for a short read takes one of the keeper's few lanes for long ones. Here it
// queues behind a small response that is never read.
func TestStalledWatchersGiveUpTheLanesForLongReads(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	client, value := connect(t, c, keeper), strings.Repeat("v", 1<<20)
	for _, folder := range []string{"doomed/", "kept/"} {
		putMany(t, client, 5, func(i int) string { return fmt.Sprint(folder, i) }, value)
	}
	for range 4 {
		connection := connect(t, c, keeper).ActiveConnection()
		watch := &pb.WatchCreateRequest{Key: []byte("doomed/"), RangeEnd: []byte("doomed0"), PrevKv: true}
		openCall(t, pb.NewWatchClient(connection)).create(t, watch)
	}
	putMany(t, client, 1, func(int) string { return "doomed/0" }, value)
	time.Sleep(time.Second) // so that the delete has a page to itself
	_, err := client.Delete(bounded(t), "doomed/", clientv3.WithPrefix())
	must(t, err)
	time.Sleep(time.Second)
	await(t, client, clientv3.OpGet("kept/", clientv3.WithPrefix()), nil)
}
