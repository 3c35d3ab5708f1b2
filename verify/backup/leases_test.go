package backup

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestKeysAreRestoredWithTheirLeases(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{Shards: 2}), newVault(t)
	lease := call(t, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) { return s.client.Grant(ctx, 3600) }).ID
	for patient := range 8 {
		s.do(clientv3.OpPut(fmt.Sprintf("patient/%d/lock", patient), secret, clientv3.WithLease(lease)))
	}
	right := s.records("")
	v.backUp(s).succeeds(upToDate)
	s = startSite(t, cluster.Options{Shards: 3})
	for _, flags := range [][]string{nil, {"--prefix=patient/", "--yes"}} {
		v.restore(s, flags...).succeeds("Restored")
		requireSame(t, s.records(""), right, false)
		left := call(t, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) {
			return s.client.TimeToLive(ctx, lease, clientv3.WithAttachedKeys())
		})
		_, err := s.client.Revoke(t.Context(), lease)
		if must(t, err); left.GrantedTTL != 3600 || len(left.Keys) != 8 || len(s.records("")) != 0 {
			t.Fatalf("after a restore with %v, the lease was %+v, and left %d keys", flags, left, len(s.records("")))
		}
	}
}
