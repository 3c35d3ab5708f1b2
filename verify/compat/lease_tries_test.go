// Calls about leases that are repeated, given up or denied.

package compat

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	v3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func underID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id)
}

func grantAll(t *testing.T, client *v3.Client, ids ...int64) {
	t.Helper()
	for _, id := range ids {
		_, err := v3.RetryLeaseClient(client).LeaseGrant(underID(bounded(t), fmt.Sprint("grant ", id)), &pb.LeaseGrantRequest{ID: id, TTL: 6000})
		must(t, err)
	}
}

func TestALeaseThatWasNotFoundIsAnAnswerInEveryShard(t *testing.T) {
	client := connect(t, cluster.ForTest(t, cluster.Options{Shards: 3}))
	for range 2 {
		for patient := range 16 {
			key := fmt.Sprintf("patient-%d/note", patient)
			if _, err := client.Put(underID(bounded(t), key), key, "", v3.WithLease(1)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
				t.Fatalf("%s got %v", key, err)
			}
		}
		grantAll(t, client, 1)
	}
}

func TestALeaseEndsEverywhereAndInTheTrailThoughItsRevokeIsGivenUp(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Shards: 3, WAN: true})
	client := connect(t, c, c.Keepers()[0])
	grantAll(t, client, 1)
	for patient := range 16 {
		await(t, client, v3.OpPut(fmt.Sprintf("patient-%d/note", patient), "", v3.WithLease(1)), nil)
	}
	for ctx, left := bounded(t), int64(0); left >= 0; {
		// A commit takes over 20 ms with these delays.
		hasty, giveUp := context.WithTimeout(ctx, 10*time.Millisecond)
		client.Revoke(hasty, 1)
		giveUp()
		lease, err := client.TimeToLive(ctx, 1)
		must(t, err)
		left = lease.TTL
	}
	for patient := range 16 {
		if _, err := client.Put(bounded(t), fmt.Sprintf("patient-%d/late", patient), "", v3.WithLease(1)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Fatalf("a put under the ended lease got %v", err)
		}
	}
	for ctx := bounded(t); ; time.Sleep(100 * time.Millisecond) {
		if trail, _ := c.Command("audit", "--prefix=patient-"); strings.Count(trail, "LeaseRevoke") >= 16 {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("the trail lacks deletes: %s", trail)
		}
	}
}

func TestALeaseThatIsDeniedCostsNoOtherItsRenewal(t *testing.T) {
	admin, ward := adminAndWard(t)
	grantAll(t, admin, 1)
	grantAll(t, ward, 2)
	renewals, err := pb.NewLeaseClient(ward.ActiveConnection()).LeaseKeepAlive(bounded(t))
	must(t, err)
	for _, ids := range [][]int64{{2, 1, 2}, {1}, {1, 2}} {
		for _, id := range ids {
			must(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		for _, id := range ids {
			renewal, err := renewals.Recv()
			if must(t, err); renewal.ID != id || (renewal.TTL > 0) != (id == 2) {
				t.Fatalf("lease %d got %v", id, renewal)
			}
		}
	}
}

func TestRevokingALeaseTakesTheRightToItsKeys(t *testing.T) {
	admin, ward := adminAndWard(t)
	grantAll(t, ward, 1)
	await(t, ward, v3.OpPut("ward/on-call", "", v3.WithLease(1)), nil)
	await(t, admin, v3.OpPut("patient/7", "", v3.WithLease(1)), nil)
	if _, err := ward.Revoke(bounded(t), 1); !denied(err) {
		t.Fatalf("a revoke that would delete another's key got %v", err)
	}
	await(t, admin, v3.OpPut("patient/7", ""), nil)
	_, err := ward.Revoke(bounded(t), 1)
	must(t, err)
}

func adminAndWard(t *testing.T) (admin, ward *v3.Client) {
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	all, own := []string{""}, []string{"ward/"}
	admit(t, c, table{"name": "client", "read": all, "write": all, "admin": true}, table{"name": "ward", "read": own, "write": own})
	admin, ward = connect(t, c), enrol(t, c, "ward")
	await(t, ward, v3.OpGet("ward/"), nil)
	return admin, ward
}

func TestLeasesEndWhileTheirShardsLeaderIsDrained(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Shards: 2, SpareKeeper: true})
	newcomer := c.Keepers()[3:]
	client := connect(t, c, c.Keepers()[:3]...)
	for patient := range 24 {
		await(t, client, v3.OpPut(fmt.Sprintf("patient-%d/scan", patient), strings.Repeat("x", 1<<20)), nil)
	}
	c.Throttle(c.Outside(newcomer), newcomer, 10_000)
	shards, err := c.Shards()
	must(t, err)
	must(t, c.BeginOperating("rebalance", "--drain", shards[1].Leader))
	for ctx := bounded(t); err != nil || shards[1].Moving == nil; shards, err = c.Shards() {
		must(t, ctx.Err())
	}
	// One is renewed while it gets keys in both shards.
	shared, err := client.Grant(bounded(t), 15)
	must(t, err)
	holding, die := context.WithCancel(t.Context())
	_, err = client.KeepAlive(holding, shared.ID)
	must(t, err)
	for patient := range 24 {
		await(t, client, v3.OpPut(fmt.Sprintf("patient-%d/lock-shared", patient), "", v3.WithLease(shared.ID)), nil)
	}
	die()
	var keys []string
	for ctx := bounded(t); len(keys) < 24; must(t, ctx.Err()) {
		key := fmt.Sprintf("patient-%d/lock", len(keys))
		if lease, err := client.Grant(ctx, 2); err == nil {
			if _, err := client.Put(ctx, key, "", v3.WithLease(lease.ID)); err == nil {
				keys = append(keys, key)
			}
		}
	}
	for _, key := range keys {
		awaitCount(t, client, key, 0)
	}
}
