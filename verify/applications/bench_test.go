package applications

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// DF1
func TestBenchWritesOnlyKeysOfItsOwnAndReachesEveryShard(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	_, err := c.Command("bench", "--load=400", "--value-size=16", "--duration=0s", "--connections=3")
	must(t, err)
	shards := map[uint64]bool{}
	for _, record := range do(t, client, clientv3.OpGet("", clientv3.WithPrefix(), clientv3.WithSerializable())).Get().Kvs {
		if !strings.Contains(string(record.Key), "blindlog-bench") {
			t.Fatalf("it wrote %s", record.Key)
		}
		shards[do(t, client, clientv3.OpGet(string(record.Key))).Get().Header.ClusterId] = true
	}
	if len(shards) != 2 {
		t.Fatalf("it wrote in %d shards", len(shards))
	}
}
