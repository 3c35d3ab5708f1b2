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

func TestUndoingARevokeDoesNotShortenTheLease(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	put := func(key string, lease clientv3.LeaseID) {
		s.do(clientv3.OpPut("patient/7/"+key, secret, clientv3.WithLease(lease)))
	}
	grant := func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) { return s.client.Grant(ctx, 3600) }
	seen := call(t, grant).ID
	put("a", seen)
	v.backUp(s).succeeds(upToDate)
	unseen := call(t, grant).ID
	put("b", seen)
	put("c", unseen)
	before := quietMoment()
	for _, lease := range []clientv3.LeaseID{seen, unseen} {
		_, err := s.client.Revoke(t.Context(), lease)
		must(t, err)
	}
	v.backUp(s).succeeds(upToDate)
	v.restore(s, "--prefix=patient/7/", "--at", before).succeeds(fmt.Sprintf("lease revoke %x", unseen))
	for lease, ttl := range map[clientv3.LeaseID]int64{seen: 3600, unseen: clientv3.MaxLeaseTTL} {
		left, err := s.client.TimeToLive(t.Context(), lease)
		if must(t, err); left.GrantedTTL != ttl {
			t.Errorf("a lease was granted again for %d s, and not for %d", left.GrantedTTL, ttl)
		}
	}
}
