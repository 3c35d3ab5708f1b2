// A shard that cannot answer, beside others that must.

package sharded

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

const (
	floodPerKeeper = 300 // requests at a time; with their size, more than a connection's windows
	floodBytes     = 32 << 10

	// If each waited for even a tenth of a flooding request's timeout, patience would run out.
	answersInARow = 200
)

// StuckShard takes three acceptors from the first shard, or else its keepers, and floods it. Each
// shard that keeps a quorum must go on answering every keeper's client, on the flood's connection.
func StuckShard(t *trial.Trial, harm trial.Harm, from cluster.Nodes) {
	all := shards(t)
	victims := t.Pick(3, from.Where(all[0].Seats))
	keepers := t.Keepers().Except(victims...)
	well := slices.DeleteFunc(all, func(shard cluster.Shard) bool { return len(victims.Where(shard.Seats)) == 3 })
	t.Require(len(well) > 0, "every shard depends on %v", victims)
	began := time.Now()
	for range 5 {
		t.Probe(keepers[:1], well[0].ID)
	}
	t.Note("for comparison: a write now takes %v", time.Since(began)/5)
	t.Inflict(harm, victims)
	for _, shard := range well {
		t.Probe(keepers, shard.ID)
	}

	ctx, stop := context.WithTimeout(context.Background(), cluster.Patience)
	var flood sync.WaitGroup
	var saved atomic.Bool
	defer flood.Wait()
	defer stop()
	ballast := strings.Repeat("x", floodBytes)
	for _, keeper := range keepers {
		for i := range floodPerKeeper {
			flood.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					if i%4 == 0 {
						_, _ = t.ClientOf(keeper).Get(ctx, t.Partitions[0]+"flood")
					} else if _, err := t.ClientOf(keeper).Put(ctx, t.Partitions[0]+"flood", ballast); err == nil {
						saved.Store(true)
					}
				}
			})
		}
	}
	var askers errgroup.Group
	for _, keeper := range keepers {
		for _, shard := range well {
			askers.Go(func() error { return askOnAndOn(ctx, t, keeper, shard.ID) })
		}
	}
	t.Must(askers.Wait())
	stop()
	flood.Wait()
	t.Require(!saved.Load(), "a write was acknowledged without a quorum")
	t.Restore()
}

// askOnAndOn requires answers in a row, for longer than a flooding request takes to time out.
func askOnAndOn(ctx context.Context, t *trial.Trial, keeper *cluster.Node, shard int) error {
	key, began := t.Partitions[shard]+"beside-the-flood", time.Now()
	steps := []clientv3.Op{clientv3.OpPut(key, ""), clientv3.OpGet(key)}
	for answers := 0; answers < answersInARow || time.Since(began) < 2*trial.SeveralElections; answers++ {
		if _, err := t.ClientOf(keeper).Do(ctx, steps[answers%2]); err != nil {
			return fmt.Errorf("shard %d has a quorum, but after %d answers in %v, %s said: %w", shard, answers, time.Since(began), keeper, err)
		}
	}
	return nil
}

// WatchesBesideAStuckShard freezes three acceptors of the first shard, and watches it and then the second.
// The history must outlast it.
func WatchesBesideAStuckShard(t *trial.Trial, from cluster.Nodes) {
	ctx, stop := context.WithTimeout(context.Background(), cluster.Patience)
	defer stop()
	client, stuck, well := t.ClientOf(t.Keepers()[0]), t.Partitions[0]+"alert", t.Partitions[1]+"alert"
	before, err := client.Put(ctx, stuck, "now")
	t.Must(err)
	t.Inflict(trial.Freeze, t.Pick(3, from.Where(shards(t)[0].Seats)))
	cluster.OutlastReadLeases()
	began := time.Now()
	resumed := client.Watch(ctx, stuck, clientv3.WithRev(before.Header.Revision))
	told := <-client.Watch(ctx, stuck)
	t.Require(ctx.Err() == nil && told.Err() != nil, "a watch from now on was told %v", told.Err())
	events := client.Watch(ctx, well)
	_, err = client.Put(ctx, well, "now")
	t.Must(err)
	told = <-events
	t.Require(len(told.Events) == 1, "a watch on the shard that has a quorum was told %v", told.Err())
	t.Note("a watch behind two on the stuck shard had its event after %v", time.Since(began))
	t.Restore()
	told = <-resumed
	t.Require(len(told.Events) == 1, "once its shard was back, a watch was told %v", told.Err())
}

// WatchesAtALoneKeeper cuts a keeper that leads a shard from the other keepers. Every shard keeps
// its quorum, so a call with a watch on each must end, and so must one that asks for a new watch.
func WatchesAtALoneKeeper(t *trial.Trial) {
	AwaitEvenLeaders(t, t.Keepers())
	all := shards(t)
	lone := t.Keepers().Where(func(n *cluster.Node) bool { return n.Name == all[0].Leader })
	t.Require(all[1].Leader != all[0].Leader, "%v leads both shards", lone)
	ctx, stop := context.WithTimeout(context.Background(), cluster.Patience)
	defer stop()
	watch := func(call pb.Watch_WatchClient, shard int) error {
		request := &pb.WatchCreateRequest{Key: []byte(t.Partitions[shard] + "alert")}
		t.Must(call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		_, err := call.Recv()
		return err
	}
	var calls [2]pb.Watch_WatchClient
	for i := range calls {
		var err error
		calls[i], err = pb.NewWatchClient(t.ClientOf(lone[0]).ActiveConnection()).Watch(ctx)
		t.Must(err)
		t.Must(watch(calls[i], 0))
	}
	t.Must(watch(calls[0], 1))
	t.Sever(lone, t.Keepers().Except(lone...))
	began := time.Now()
	err := watch(calls[1], 1)
	t.Require(status.Code(err) == codes.Unavailable, "a new watch was answered, or its call was told %v", err)
	t.Note("the call with the new watch ended after %v", time.Since(began))
	_, err = calls[0].Recv()
	t.Require(status.Code(err) == codes.Unavailable, "the call with an open watch was told %v", err)
	t.Note("both had ended after %v", time.Since(began))
	t.Restore()
}

// WatchesAtAKeeperWithoutAGateway cuts a keeper from all but its own zone, where another keeper
// leads one shard. Its call must end, since it cannot follow the other two.
func WatchesAtAKeeperWithoutAGateway(t *trial.Trial) {
	AwaitEvenLeaders(t, t.Keepers())
	cut := t.Keepers().Where(func(n *cluster.Node) bool { return n.Name == "keeper-a1" })
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	call, err := pb.NewWatchClient(t.ClientOf(cut[0]).ActiveConnection()).Watch(ctx)
	t.Must(err)
	for _, partition := range t.Partitions {
		request := &pb.WatchCreateRequest{Key: []byte(partition + "alert")}
		t.Must(call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		_, err := call.Recv()
		t.Must(err)
	}
	t.Sever(cut, t.Acceptors().And(t.Keepers()...).Where(func(n *cluster.Node) bool { return n.Zone != cut[0].Zone }))
	began := time.Now()
	time.AfterFunc(20*time.Second, stop)
	_, err = call.Recv()
	t.Note("the call ended after %v", time.Since(began))
	t.Restore()
	t.Require(status.Code(err) == codes.Unavailable, "the call stayed open: %v", err)
}
