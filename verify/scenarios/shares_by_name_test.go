// What a keeper has is shared by client name, so that whatever one name does, another goes on.

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// A watch that cannot begin ends its whole call, and so frees room. The last ones here each have a
// call to themselves, so that the forwarding keeper's queue stays full.
func TestIdleWatchesThatFillTheForwardingQueueRefuseNoRead(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true, SpareKeeper: true})
	keeper, identity := c.Named("keeper-spare"), rogueEnrol(t, c, true, false)
	admin, rogue := connect(t, c, keeper), rogueConnect(t, identity, keeper)
	key := []byte(roguePrefix + strings.Repeat("k", 32<<10-2))
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: append(key[:len(key):len(key)], 0)}}}
	open := func(watches int) {
		call, err := pb.NewWatchClient(rogue.ActiveConnection()).Watch(t.Context())
		for i := 0; i < watches && err == nil; i++ {
			if err = call.Send(create); err == nil {
				_, err = call.Recv()
			}
		}
	}
	for range 19 {
		open(50)
	}
	for range 120 {
		open(1)
	}
	outage, last := rogueLongestOutage(t, 4*time.Second, func(ctx context.Context) error {
		_, err := admin.Get(ctx, "other")
		return err
	})
	if last != nil {
		t.Errorf("another client got %v, and went %v without a read", last, outage)
	}
}

// Both clients are at one keeper that forwards. No connection of the flood holds much by itself.
func TestAFloodOnManyConnectionsOfAForwardingKeeperGetsNoOtherClientRefused(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true, SpareKeeper: true, Tuning: map[string]any{"queue_bytes": "8MiB"}})
	keeper, identity := c.Named("keeper-spare"), rogueEnrol(t, c, true, true)
	admin := connect(t, c, keeper)
	rogueLiveKeys(t, admin)
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("r~"), Value: make([]byte, 8<<10)}}}
	walk := rogueRange(&pb.RangeRequest{Key: []byte("r/"), RangeEnd: []byte("r/150"), MaxCreateRevision: 1})
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{walk, put}}
	var rogues []pb.KVClient
	for range 300 {
		rogues = append(rogues, pb.NewKVClient(rogueConnect(t, identity, keeper).ActiveConnection()))
	}
	for _, rogue := range rogues {
		for range 8 {
			go func() {
				for t.Context().Err() == nil {
					if _, err := rogue.Txn(t.Context(), txn); err != nil {
						time.Sleep(time.Second)
					}
				}
			}()
		}
	}
	outage, last := rogueLongestOutage(t, 8*time.Second, func(ctx context.Context) error {
		_, err := admin.Put(ctx, "other", strings.Repeat("v", 8<<10))
		return err
	})
	t.Logf("another client went at most %v without a write", outage)
	if last != nil {
		t.Errorf("and got %v", last)
	}
}

// Stalled watchers take all the room for pages that their name has.
func TestStalledWatchersKeepNoOtherWatchFromItsEvents(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	keeper, identity := c.Keepers()[2], rogueEnrol(t, c, true, false)
	admin, sameName := connect(t, c, keeper), rogueConnect(t, identity, keeper)
	for i := range 20 {
		_, err := admin.Put(patiently(t), fmt.Sprint(roguePrefix, i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	message, err := (&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(roguePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(roguePrefix)), StartRevision: 1}}}).Marshal()
	must(t, err)
	for range 150 {
		_, err := rogueCall(t, rogueWire(t, identity, 16<<10), keeper, "Watch/Watch", bytes.NewReader(rogueFrame(message)))
		must(t, err)
	}
	time.Sleep(2 * time.Second)
	if resident := rogueResident(t, keeper); resident > 1<<30 {
		t.Errorf("the keeper holds %d MiB", resident>>20)
	}
	// A watcher of the same name has to wait until the stalled ones have been dropped.
	for _, turn := range []struct {
		client   *clientv3.Client
		patience time.Duration
	}{{admin, 10 * time.Second}, {sameName, 70 * time.Second}} {
		select {
		case told := <-turn.client.Watch(t.Context(), roguePrefix+"0", clientv3.WithRev(1)):
			if len(told.Events) != 1 {
				t.Fatalf("a watch was told %v", told.Err())
			}
		case <-time.After(turn.patience):
			t.Fatalf("a watch heard nothing for %v", turn.patience)
		}
	}
}

// A page's room must not be free for the next watch while a thread is still making that page.
func TestCancelledWatchesMakeNoPagesBeyondTheirRoom(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true, Tuning: map[string]any{"cache_bytes": "8MiB"}})
	keeper, identity := c.Keepers()[2], rogueEnrol(t, c, true, false)
	admin, rogue := connect(t, c, keeper), rogueConnect(t, identity, keeper)
	for i := range 64 {
		_, err := admin.Put(patiently(t), fmt.Sprint(roguePrefix, i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	deleted, err := admin.Delete(patiently(t), roguePrefix, clientv3.WithPrefix())
	must(t, err)
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(roguePrefix),
		RangeEnd: []byte(clientv3.GetPrefixRangeEnd(roguePrefix)), StartRevision: deleted.Header.Revision, PrevKv: true}}}
	before, most := rogueResident(t, keeper), int64(0)
	for i, end := 0, time.Now().Add(5*time.Second); time.Now().Before(end); i++ {
		ctx, cancel := context.WithCancel(t.Context())
		call, err := pb.NewWatchClient(rogue.ActiveConnection()).Watch(ctx)
		must(t, errors.Join(err, call.Send(create)))
		_, err = call.Recv()
		must(t, err)
		time.Sleep(time.Duration(2+i%10) * time.Millisecond)
		cancel()
		most = max(most, rogueResident(t, keeper)-before)
	}
	t.Logf("one watch at a time took up to %d MiB", most>>20)
	if most > 320<<20 {
		t.Error("its connection has room for 320 MiB")
	}
}
