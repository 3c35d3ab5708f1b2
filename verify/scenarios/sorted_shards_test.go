package scenarios

import (
	"context"
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/trial"
)

// Given a target but no order, etcd sorts only the first keys, one more than the limit.
func TestARangeOverShardsSortsTheFirstKeysAsEtcdDoes(t *testing.T) {
	withShards(t, trial.Options{Shards: 4}, func(t *trial.Trial) {
		keeper := t.Keepers()[0]
		for number := 10; number < 40; number++ {
			t.Put(keeper, fmt.Sprint("sorted/", number, "/chart"), fmt.Sprint(99-number))
		}
		t.Insist(func(ctx context.Context) error {
			got, err := t.ClientOf(keeper).Get(ctx, "sorted/", clientv3.WithPrefix(), clientv3.WithSerializable(),
				clientv3.WithLimit(3), clientv3.WithSort(clientv3.SortByValue, clientv3.SortNone))
			if err != nil {
				return err
			}
			var values []string
			for _, record := range got.Kvs {
				values = append(values, string(record.Value))
			}
			t.Require(slices.Equal(values, []string{"86", "87", "88"}) && got.More && got.Count == 30, "got %v", got)
			return nil
		})
	})
}
