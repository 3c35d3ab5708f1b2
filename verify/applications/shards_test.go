package applications

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func TestOnlyTheNamedPrefixesAreSpreadAndNoAnswerDependsOnTheHash(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	put := func(key string) clientv3.Op { return clientv3.OpPut(key, "") }

	home := do(t, client, together(put("/registry/pods/a/1"), put("/registry/nodes/b"), put("/c"), put("zone"))).Txn().Header
	told := <-client.Watch(bounded(t), "/", clientv3.WithPrefix(), clientv3.WithRev(home.Revision))
	if count(t, client, "/") != 3 || len(told.Events) != 3 {
		t.Fatalf("a tree that is not spread has %d records and %d events", count(t, client, "/"), len(told.Events))
	}
	_, err := client.Compact(bounded(t), home.Revision)
	must(t, err)
	if _, err := client.Get(bounded(t), "/c", clientv3.WithRev(home.Revision-1)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Fatalf("a read from before a Compact got %v", err)
	}

	patients := map[uint64][]string{}
	for patient := range 48 {
		shard := do(t, client, bundle(patient, 0, 2, 10)).Txn().Header.ClusterId - home.ClusterId
		patients[shard] = append(patients[shard], resource(patient, 0))
		for _, other := range []string{"index/name", resource(patient+1, 0)} {
			if _, err := client.Do(bounded(t), together(put(resource(patient, 0)), put(other))); !strings.Contains(fmt.Sprint(err), "spans shards") {
				t.Fatalf("patient %d and %s in one transaction got %v", patient, other, err)
			}
		}
	}
	inShard1 := metadata.AppendToOutgoingContext(bounded(t), "blindlog-shard", "1")
	_, err = client.Do(inShard1, together(put(patients[1][0]), put(patients[1][1])))
	must(t, err)
	if _, err := client.Do(inShard1, together(put(patients[1][0]), put(patients[0][0]))); err == nil {
		t.Fatal("a shard took a key of another")
	}
	if files := c.Acceptors().FilesHolding([]byte("patient/")); len(files) > 0 {
		t.Fatalf("the prefix can be read in %v", files)
	}
}
