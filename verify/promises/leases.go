package main

// Clients hold leases through another script's faults.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// A holder has one lease, with keys in two partitions.
type holder struct {
	*run
	id, ttl    int64
	keys       []string
	lastsUntil time.Duration // by the grants and renewals that were acknowledged
	hasEnded   bool          // by what it has seen
	breaches   *[]string
}

func leasing(script func(*run)) func(*run) {
	return func(r *run) {
		var breaches []string
		var ended atomic.Int64
		stop := keepDoing(12, func(stopped context.Context) {
			h := holder{run: r, ttl: 2 + rand.Int64N(4), breaches: &breaches}
			if h.live(stopped); h.hasEnded {
				ended.Add(1)
			}
		})
		script(r)
		r.settle()
		stop()
		r.judge("L19", len(breaches) == 0 && ended.Load() > 0, "%d leases ended: %.1000s", ended.Load(), strings.Join(breaches, "; "))
	}
}

// atAnyKeeper makes one try, and returns nil unless that succeeds.
func atAnyKeeper[T any](l *load, call func(context.Context, *grpc.ClientConn) (*T, error)) *T {
	ctx, cancel := context.WithTimeout(context.Background(), seconds(0.5+3*rand.Float64()))
	defer cancel()
	if e := l.anyEndpoint(); e != nil {
		if response, err := call(ctx, e.connection()); err == nil {
			return response
		}
	}
	sleep(0.05)
	return nil
}

func (l *load) transactAnywhere(request *pb.TxnRequest) *pb.TxnResponse {
	return atAnyKeeper(l, func(ctx context.Context, to *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(to).Txn(ctx, request)
	})
}

// grant makes one try, and returns 0 unless that succeeds.
func (l *load) grant(ttl int64) int64 {
	return atAnyKeeper(l, func(ctx context.Context, to *grpc.ClientConn) (*pb.LeaseGrantResponse, error) {
		return pb.NewLeaseClient(to).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
	}).GetID()
}

// live renews for a while, at times at the last moment, and then revokes the lease or lets it expire.
func (h *holder) live(stopped context.Context) {
	if h.begin(); len(h.keys) == 0 {
		return
	}
	for range rand.IntN(5) {
		due := h.lastsUntil + seconds(1-3*rand.Float64())
		for h.look(); now() < due; h.look() {
		}
		h.renew()
	}
	if coin() && h.revoke() {
		if present, _ := h.look(); present > 0 {
			h.complain("has %d keys after it was revoked", present)
		}
	}
	for since := now(); ; {
		if _, absent := h.look(); absent == len(h.keys) {
			break
		} else if stopped.Err() == nil {
			since = now()
		} else if now()-since > seconds(patience) {
			h.complain("does not end")
			return
		}
	}
	h.renew()
}

func (h *holder) complain(format string, args ...any) {
	h.note(h.breaches, "lease %x of %d s %s", h.id, h.ttl, fmt.Sprintf(format, args...))
}

func (h *holder) begin() {
	h.lastsUntil = now() + seconds(float64(h.ttl))
	if h.id = h.load.grant(h.ttl); h.id == 0 {
		return
	}
	for _, partition := range rand.Perm(10)[:2] {
		key := fmt.Sprintf("k/l%d/%x", partition, h.id)
		put := putOp(key, nil)
		if put.GetRequestPut().Lease = h.id; h.load.transactAnywhere(do(put)) != nil {
			h.keys = append(h.keys, key)
		}
	}
}

func (h *holder) look() (present, absent int) {
	for _, key := range h.keys {
		if response := h.load.transactAnywhere(do(getOp(key))); response == nil {
			continue
		} else if response.Responses[0].GetResponseRange().Count > 0 {
			present++
			continue
		}
		if absent++; now() < h.lastsUntil && !h.hasEnded {
			h.complain("lost %s at least %v early", key, h.lastsUntil-now())
		}
		h.hasEnded = true
	}
	sleep(0.1)
	return present, absent
}

func (h *holder) renew() {
	sent := now()
	renewed := atAnyKeeper(h.load, func(ctx context.Context, to *grpc.ClientConn) (*pb.LeaseKeepAliveResponse, error) {
		stream, err := pb.NewLeaseClient(to).LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: h.id}) // Recv tells of any failure
		return stream.Recv()
	})
	switch {
	case renewed == nil:
	case renewed.TTL > 0 && h.hasEnded:
		h.complain("was renewed after it had ended")
	case renewed.TTL > 0:
		h.lastsUntil = sent + seconds(float64(h.ttl))
	case now() < h.lastsUntil:
		h.complain("could not be renewed, %v before its end", h.lastsUntil-now())
	default:
		h.hasEnded = true
	}
}

func (h *holder) revoke() (isAcknowledged bool) {
	h.lastsUntil = 0
	return atAnyKeeper(h.load, func(ctx context.Context, to *grpc.ClientConn) (*pb.LeaseRevokeResponse, error) {
		return pb.NewLeaseClient(to).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: h.id})
	}) != nil
}
