package importing

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestACompactOfTheSourceWhileItIsFollowedIsCarriedOver(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{Shards: 2})
	oldest := fill(t, from.Client, 100)
	// requireSameHistory needs an event, and 300 random writes miss one of six patients once in 330 runs.
	for patient := range 6 {
		put(t, from.Client, partition(patient)+"name", "ada")
	}
	newest := fill(t, from.Client, 300)
	first := from.importInto(t, c, "--follow")
	first.awaitText(ready)
	compact(t, from, oldest)
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	for patient := range 6 {
		requireRefusal(t, "compacted", func(ctx context.Context) error {
			_, err := ours.Get(ctx, partition(patient), clientv3.WithPrefix(), clientv3.WithRev(oldest-1))
			return err
		})
		requireSameHistory(t, from.Client, ours, partition(patient), oldest, newest)
	}
	first.awaitEnd(false, "taken over")
}
