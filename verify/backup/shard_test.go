package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestOneShardIsReadWatchedAndCompactedAcrossPartitions(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{Shards: 2, SpareKeeper: true})
	s.admit(0, 40)
	get := func(shard any, wanted string, options ...clientv3.OpOption) (found *clientv3.GetResponse) {
		return call(t, func(ctx context.Context) (*clientv3.GetResponse, error) {
			found, err := s.client.Get(inShard(ctx, shard), "patient/", append(options, clientv3.WithPrefix())...)
			if !strings.Contains(fmt.Sprint(err), wanted) {
				return nil, fmt.Errorf("shard %v gave %v, and not %s", shard, err, wanted)
			}
			return found, nil
		})
	}
	records := 0
	for shard := range 2 {
		get(shard, "<nil>", clientv3.WithRev(2))
		found := get(shard, "<nil>")
		records += len(found.Kvs)
		for _, keeper := range s.Keepers() {
			client, err := s.Client(keeper)
			must(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(inShard(context.Background(), shard), cluster.Patience)
			defer cancel()
			var changes []*mvccpb.KeyValue
			for response := range client.Watch(ctx, "patient/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
				for _, event := range response.Events {
					changes = append(changes, event.Kv)
				}
				if len(changes) >= len(found.Kvs) {
					break
				}
			}
			requireSame(t, changes, get(shard, "<nil>", clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend)).Kvs, true)
		}
		call(t, func(ctx context.Context) (*clientv3.CompactResponse, error) {
			return s.client.Compact(inShard(ctx, shard), found.Header.Revision)
		})
		get(shard, rpctypes.ErrCompacted.Error(), clientv3.WithRev(2))
	}
	if records != 400 {
		t.Fatalf("the shards have %d records of 400", records)
	}
	for _, wrong := range []any{2, -1, "one", ""} {
		get(wrong, "a number from 0 to 1")
	}
}
