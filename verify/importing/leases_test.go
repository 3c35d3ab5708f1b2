package importing

import (
	"context"
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestLeasesComeAlongFromEtcd(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{Shards: 3})
	grant := func(ttl int64, name string) clientv3.LeaseID {
		lease, err := from.Grant(bounded(t), ttl)
		must(t, err)
		for patient := range 6 {
			put(t, from.Client, partition(patient)+name, "", clientv3.WithLease(lease.ID))
		}
		return lease.ID
	}
	unused, held, revoked := grant(3000, "lock"), grant(3600, "lock"), grant(3600, "gone")
	_, err := from.Revoke(bounded(t), revoked)
	must(t, err)
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	persist(t, func(ctx context.Context) error {
		if all, err := ours.Leases(ctx); err != nil || len(all.Leases) != 2 || all.Leases[0].ID != unused {
			return errors.Join(err, errors.New("the leases are not the source's"))
		}
		return nil
	})
	requireSameRange(t, from.Client, ours, "", clientv3.WithSerializable())
	persist(t, func(ctx context.Context) error { _, err := ours.KeepAliveOnce(ctx, held); return err })
	_, err = ours.Revoke(bounded(t), held)
	must(t, err)
	if left := get(t, ours, "", clientv3.WithPrefix(), clientv3.WithSerializable()); left.Count != 0 {
		t.Fatalf("%d keys outlived their lease", left.Count)
	}
}
