package compat

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	v3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func (g *generator) lease() int64 { return []int64{-1, 1, 2, math.MaxInt64}[g.IntN(4)] }

// No lease that it grants expires during a test.
func (g *generator) leaseRequest() message {
	switch n := g.IntN(20); {
	case n < 9:
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: []int64{15_000, 25_000, 9_000_000_001}[g.IntN(3)]}
	case n < 11:
		return &pb.LeaseRevokeRequest{ID: g.lease()}
	case n < 13:
		return &pb.LeaseKeepAliveRequest{ID: g.lease()}
	case n < 19:
		return &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: !g.oneIn(4)}
	default:
		return &pb.LeaseLeasesRequest{}
	}
}

// askOfLeases sorts what etcd lists in no order, and rounds the time that is left.
func askOfLeases(ctx context.Context, leases pb.LeaseClient, request message) (response, error) {
	switch r := request.(type) {
	case *pb.LeaseGrantRequest:
		return leases.LeaseGrant(ctx, r, patient...)
	case *pb.LeaseRevokeRequest:
		return leases.LeaseRevoke(ctx, r, patient...)
	case *pb.LeaseKeepAliveRequest:
		call, err := leases.LeaseKeepAlive(ctx, patient...)
		if err != nil {
			return nil, err
		}
		_ = call.Send(r)
		return call.Recv()
	case *pb.LeaseTimeToLiveRequest:
		answer, err := leases.LeaseTimeToLive(ctx, r, patient...)
		if slices.SortFunc(answer.GetKeys(), bytes.Compare); answer.GetTTL() > 0 {
			answer.TTL /= 10_000
		}
		return answer, err
	default:
		answer, err := leases.LeaseLeases(ctx, r.(*pb.LeaseLeasesRequest), patient...)
		slices.SortFunc(answer.GetLeases(), func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
		return answer, err
	}
}

func TestRandomRequestsWithLeasesGetEtcdsAnswers(t *testing.T) {
	p := startPair(t)
	for seed := range max(1, *seeds/2) {
		g, first := newGenerator(seed, []int{stableSortMax, 4}[seed%2]), p.revision+1
		g.hasLeases = true
		for range requestsPerSeed {
			g.revision = p.revision
			request := g.request()
			if _, compacts := request.(*pb.CompactionRequest); compacts || g.oneIn(4) {
				request = g.leaseRequest()
			}
			p.send(t, request)
		}
		p.send(t, &pb.DeleteRangeRequest{Key: everything, RangeEnd: everything, PrevKv: true})
		if theirs := eventsOf(t, p.etcd, first, p.revision); !slices.Equal(theirs, eventsOf(t, p.keepers[0], first, p.revision)) {
			t.Fatalf("seed %d: the %d events are not etcd's", seed, len(theirs))
		}
		p.send(t, &pb.CompactionRequest{Revision: p.revision})
	}
	for id, ttl := range []int64{-5, 0, 1, 3, 9_000_000_000} {
		p.send(t, &pb.LeaseGrantRequest{ID: 100 + int64(id), TTL: ttl})
	}
	if p.errors[""] < p.sent/3 || p.errors["etcdserver: lease already exists"] == 0 {
		t.Errorf("the answers were %v", p.errors)
	}
}

func eventsOf(t *testing.T, client *v3.Client, first, last int64) (events []string) {
	for told := range client.Watch(bounded(t), "", v3.WithPrefix(), v3.WithRev(first), v3.WithPrevKV()) {
		must(t, told.Err())
		for _, event := range told.Events {
			events = append(events, event.Kv.String()+event.PrevKv.String())
		}
		if len(told.Events) > 0 && told.Events[len(told.Events)-1].Kv.ModRevision == last {
			break
		}
	}
	return events
}

func TestRightsToLeases(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	all, own := []string{""}, []string{"ward/"}
	admit(t, c, table{"name": "client", "read": all, "write": all, "admin": true},
		table{"name": "ward", "read": own, "write": own}, table{"name": "reader", "read": own})
	admin, ward, reader := connect(t, c), enrol(t, c, "ward"), enrol(t, c, "reader")
	await(t, ward, v3.OpGet("ward/"), nil)
	await(t, reader, v3.OpGet("ward/"), nil)
	admins, err := admin.Grant(bounded(t), 600)
	must(t, err)
	wards, err := ward.Grant(bounded(t), 600)
	must(t, err)
	await(t, admin, v3.OpPut("hidden", "", v3.WithLease(admins.ID)), nil)
	await(t, ward, v3.OpPut("ward/1", "", v3.WithLease(admins.ID)), nil)

	_, granting := reader.Grant(bounded(t), 600)
	_, renewing := ward.KeepAliveOnce(bounded(t), admins.ID)
	_, revoking := ward.Revoke(bounded(t), admins.ID)
	if !denied(granting) || !denied(renewing) || !denied(revoking) {
		t.Errorf("a reader's grant: %v; renewing another's: %v; revoking it: %v", granting, renewing, revoking)
	}
	left, err := reader.TimeToLive(bounded(t), admins.ID, v3.WithAttachedKeys())
	if must(t, err); len(left.Keys) != 1 || string(left.Keys[0]) != "ward/1" {
		t.Errorf("a reader was shown %q", left.Keys)
	}
	_, err = ward.KeepAliveOnce(bounded(t), wards.ID)
	must(t, err)
	await(t, ward, v3.OpPut("ward/2", "", v3.WithLease(wards.ID)), nil)
	_, err = admin.Revoke(bounded(t), wards.ID)
	must(t, err)
	if trail, err := c.Command("audit", "--prefix=ward/2", "--client=client"); !strings.Contains(trail, "LeaseRevoke") {
		t.Errorf("the trail does not say who deleted a leased key: %s, %v", trail, err)
	}
}
