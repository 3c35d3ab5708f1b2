package main

// Applications keep copies of all keys, as docs/applications.md says, while patients are erased.

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

var allPartitions = span{"k/", "k0"}

// A listing is one shard's keys, with all that is known of each but its value.
type listing struct {
	keys     map[string]string
	revision int64
}

func (l *listing) set(kv *mvccpb.KeyValue) {
	l.keys[string(kv.Key)] = fmt.Sprint(kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
}

func inShard(ctx context.Context, shard int) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "blindlog-shard", fmt.Sprint(shard))
}

// list makes one try with RangeStream. The result has the shard's present revision, whichever was read.
func (l *load) list(shard int, revision int64) *listing {
	return atAnyKeeper(l, func(ctx context.Context, to *grpc.ClientConn) (*listing, error) {
		stream, err := to.NewStream(inShard(ctx, shard), &grpc.StreamDesc{ServerStreams: true}, "/etcdserverpb.KV/RangeStream")
		if err != nil {
			return nil, err
		}
		request := &pb.RangeRequest{Revision: revision, KeysOnly: rand.IntN(8) > 0}
		request.Key, request.RangeEnd = allPartitions.bounds()
		_ = stream.SendMsg(request) // RecvMsg tells of any failure
		for found := (&listing{keys: map[string]string{}}); ; {
			var chunk pb.ResponseOp // it is encoded as etcd 3.7's RangeStreamResponse is
			if err := stream.RecvMsg(&chunk); err == io.EOF {
				return found, nil
			} else if err != nil {
				return nil, err
			}
			for _, kv := range chunk.GetResponseRange().GetKvs() {
				found.set(kv)
			}
			found.revision = chunk.GetResponseRange().GetHeader().GetRevision()
		}
	})
}

// A mirror lists a shard and then watches it. It lists again only if its watch is cancelled.
type mirror struct {
	*run
	*listing
	shard    int
	breaches *[]string
	// Past revisions read as if erased patients had never been. So the mirror is compared only for
	// the first `gone` of them. Those before `going` are all erased by the revision `goneAt`.
	gone, going, goneAt int64
}

// follow watches for a few seconds.
func (m *mirror) follow() {
	if m.listing == nil {
		m.listing = m.load.list(m.shard, 0)
		return
	}
	atAnyKeeper(m.load, func(ctx context.Context, to *grpc.ClientConn) (*pb.WatchResponse, error) {
		stream, err := pb.NewWatchClient(to).Watch(inShard(ctx, m.shard))
		if err != nil {
			return nil, err
		}
		_ = stream.Send(watchRequest(allPartitions, m.revision+1, false)) // Recv tells of any failure
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		for {
			response, err := stream.Recv()
			if response.GetCompactRevision() > 0 {
				m.listing = nil
			}
			if err != nil || response.Canceled {
				return response, err
			}
			for _, event := range response.Events {
				if m.set(event.Kv); event.Type == mvccpb.DELETE {
					delete(m.keys, string(event.Kv.Key))
				}
				m.revision = event.Kv.ModRevision
			}
			if len(response.Events) == 0 && !response.Created {
				m.revision = response.Header.Revision
			}
		}
	})
}

func (m *mirror) compare(erased int64) (isDone bool) {
	if m.listing == nil {
		return false
	}
	right := m.load.list(m.shard, m.revision)
	if right == nil {
		return false
	}
	if m.revision >= m.goneAt {
		m.gone, m.going, m.goneAt = m.going, erased, right.revision
	}
	either := maps.Clone(right.keys)
	maps.Copy(either, m.keys)
	for key := range either {
		mayBeErased := span{erasedPatient(m.gone).from, "k/f"}.holds(key)
		if m.keys[key] != right.keys[key] && !(mayBeErased && right.keys[key] == "") {
			m.note(m.breaches, "at revision %d of shard %d, %s is %q, and %q in the copy", m.revision, m.shard, key, right.keys[key], m.keys[key])
			m.listing = nil
			break
		}
	}
	return true
}

func erasedPatient(number int64) span {
	return span{fmt.Sprintf("k/e%04d/", number), fmt.Sprintf("k/e%04d0", number)}
}

// saveAndErase gives a patient records, some with a lease and some deleted, and then erases them.
func (r *run) saveAndErase(patient span) {
	lease, operations := r.load.grant(600), 2048
	if r.job.beginsEarlier {
		operations = 128
	}
	for range 1 + rand.IntN(6) {
		request := do()
		for _, i := range rand.Perm(operations)[:1+rand.IntN(operations>>rand.IntN(7))] {
			key := fmt.Sprint(patient.from, i)
			op := putOp(key, value(0, rand.IntN(1500)))
			op.GetRequestPut().Lease = lease * rand.Int64N(2)
			request.Success = append(request.Success, []*pb.RequestOp{op, op, deleteOp(key)}[rand.IntN(3)])
		}
		r.load.saveOnce(request)
	}
	_, ok := await(8*patience, 0.5, func() bool {
		_, ok := r.command(60, "erase", "--prefix", patient.from, "--yes", "--no-wait")
		return ok
	})
	require(ok, "could not erase %s", patient.from)
}

// saveOnce leaves no try behind that could still take effect.
func (l *load) saveOnce(request *pb.TxnRequest) (response *pb.TxnResponse) {
	id := newID()
	_, ok := await(8*patience, 0.1, func() bool {
		response = atAnyKeeper(l, func(ctx context.Context, to *grpc.ClientConn) (*pb.TxnResponse, error) {
			return pb.NewKVClient(to).Txn(withID(ctx, id), request)
		})
		return response != nil
	})
	require(ok, "no keeper answers %.200v", request)
	return response
}

func mirrored(script func(*run)) func(*run) {
	return func(r *run) {
		var breaches []string
		var erased, compared, caughtUp atomic.Int64
		var isLast atomic.Bool
		stopErasing := keepDoing(1, func(context.Context) {
			r.saveAndErase(erasedPatient(erased.Load()))
			erased.Add(1)
			sleep(8 * rand.Float64())
		})
		var stops []func()
		for shard := range r.shards {
			m, hasEnded := mirror{run: r, shard: shard, breaches: &breaches}, false
			stops = append(stops, keepDoing(1, func(context.Context) {
				if m.follow(); m.compare(erased.Load()) {
					compared.Add(1)
				}
				if !hasEnded && isLast.Load() && m.gone == erased.Load() {
					hasEnded = true
					caughtUp.Add(1)
				}
			}))
		}
		script(r)
		r.settle()
		stopErasing()
		isLast.Store(true)
		_, ok := await(4*patience, 0.1, func() bool { return caughtUp.Load() == int64(r.shards) })
		for _, stop := range stops {
			stop()
		}
		for _, promise := range []string{"H6", "L21", "W7"} {
			r.judge(promise, ok && len(breaches) == 0, "%d comparisons beside %d erasures, and %d copies caught up: %.1000s",
				compared.Load(), erased.Load(), caughtUp.Load(), strings.Join(breaches, "; "))
		}
		for number := range erased.Load() {
			found := r.load.insistOn(do(rangeOp(erasedPatient(number), false))).Responses[0].GetResponseRange()
			r.judge("S14", found.Count == 0, "erased patient %d has %d records", number, found.Count)
		}
	}
}
