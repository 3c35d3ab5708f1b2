package main

// A backup falls behind the history, is pruned, and meets a second writer and another cluster.

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

var chart = span{"chart/7/", "chart/70"}

// A moment is a time at which nothing was writing to the chart.
type moment struct {
	time    time.Time
	records map[string]string
}

func (r *run) readChart() map[string]string {
	records := map[string]string{}
	for _, kv := range r.load.insistOn(do(rangeOp(chart, false))).Responses[0].GetResponseRange().Kvs {
		records[string(kv.Key)] = fmt.Sprint(kv.Lease, string(kv.Value))
	}
	return records
}

func (r *run) changeChart(lease int64) moment {
	request := do()
	for _, i := range random.Perm(600)[:200] {
		key := fmt.Sprint(chart.from, i)
		put := putOp(key, value(random.Uint64(), random.IntN(3000)))
		put.GetRequestPut().Lease = lease * random.Int64N(2)
		request.Success = append(request.Success, []*pb.RequestOp{put, put, deleteOp(key)}[random.IntN(3)])
	}
	r.load.saveOnce(request)
	sleep(1.1)
	return moment{time.Now(), r.readChart()}
}

func (r *run) dropAllHistory() {
	for shard := range r.shards {
		_, ok := await(2*patience, 0.1, func() bool {
			return nil != atAnyKeeper(r.load, func(ctx context.Context, to *grpc.ClientConn) (*pb.CompactionResponse, error) {
				kv, ctx := pb.NewKVClient(to), inShard(ctx, shard)
				present, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("none")})
				if err == nil {
					_, err = kv.Compact(ctx, &pb.CompactionRequest{Revision: present.Header.Revision})
				}
				if err != nil && !strings.Contains(err.Error(), "has been compacted") {
					return nil, err
				}
				return new(pb.CompactionResponse), nil
			})
		})
		require(ok, "could not compact shard %d", shard)
	}
}

func backupWithGaps(r *run) {
	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	backup := func(flags ...string) (string, bool) {
		return r.command(180, append([]string{"backup", "--to", place, key}, flags...)...)
	}
	mustBackUp := func(flags ...string) {
		output, ok := backup(flags...)
		r.judge("B1", ok, "backup %v: %s", flags, output)
	}
	// It restores the moment exactly. If that may be lacking, it can instead refuse and change nothing.
	restore := func(m moment, mayLack bool) {
		before := r.readChart()
		output, ok := r.command(120, "restore", "--from", place, key, "--prefix", chart.from, "--at", m.time.Format(time.RFC3339Nano), "--yes")
		after := r.readChart()
		isRefused := !ok && strings.Contains(output, "cannot restore") && maps.Equal(after, before)
		r.judge("B6", ok && maps.Equal(after, m.records) || mayLack && isRefused, "%d records, where %d are right: %s", len(after), len(m.records), output)
	}
	r.load.fullHistory = false
	r.load.compacting.Store(1 << 62) // so that the clients compact nothing
	var lease int64
	await(patience, 0.1, func() bool { lease = r.load.grant(3600); return lease != 0 })
	var covered, missed []moment
	mustBackUp()
	for range 3 {
		covered = append(covered, r.changeChart(lease))
		mustBackUp()
		missed = append(missed, r.changeChart(lease), r.changeChart(lease))
		r.dropAllHistory()
		// The difference is interrupted, and then falls behind itself.
		r.harass("B1", 1, "backup", "--config", r.config(), "--to", place, key)
		missed = append(missed, r.changeChart(lease), r.changeChart(lease))
		r.dropAllHistory()
		r.settle()
		mustBackUp()
	}
	covered = append(covered, r.changeChart(lease))
	mustBackUp("--full")
	last := r.changeChart(lease)
	mustBackUp("--keep=1h")
	output, ok := backup("--verify")
	r.judge("B6", ok && strings.Count(output, "It cannot restore the times between") >= 3, "three gaps are named: %s", output)
	for _, m := range covered {
		restore(m, false)
	}
	for _, m := range missed {
		restore(m, true)
	}
	mustBackUp("--full", fmt.Sprintf("--keep=%.0fs", time.Since(last.time).Seconds()+180))
	restore(last, false)

	follower := inBackground("backup", "--config", r.config(), "--to", place, key, "--follow", "--stale-after=10s")
	head := read(place + "/head")
	await(patience, 0.05, func() bool { return read(place+"/head") != head })
	output, ok = backup()
	if ok { // a follower that was silent for 5 s is taken over, and must then stop
		await(patience, 0.1, follower.hasEnded)
	}
	follower.kill()
	r.judge("B5", strings.Contains(output+follower.output.String(), "another `blindlog backup`"), "two writers at once: %s %s", output, &follower.output)
	_, isStale := await(2*patience, 1, func() bool { return r.metric(r.leader(), "blindlog_backup_stale") == 1 })
	r.judge("B5", isStale, "a backup that was killed turns stale")

	resume := r.quiesce()
	mustBackUp("--full", "--keep=0s")
	r.refill("B1", resume, "restore", "--from", place, key)
	r.judge("B7", maps.Equal(r.readChart(), last.records), "after a whole restore, the records have their values and leases")
	left := &pb.LeaseTimeToLiveResponse{}
	await(patience, 0.1, func() bool {
		left = atAnyKeeper(r.load, func(ctx context.Context, to *grpc.ClientConn) (*pb.LeaseTimeToLiveResponse, error) {
			return pb.NewLeaseClient(to).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease, Keys: true})
		})
		return left != nil
	})
	maps.DeleteFunc(last.records, func(_, it string) bool { return !strings.HasPrefix(it, fmt.Sprint(lease)) })
	r.judge("B7", left.GetGrantedTTL() == 3600 && len(left.GetKeys()) == len(last.records), "the lease has %d s and %d keys of %d", left.GetGrantedTTL(), len(left.GetKeys()), len(last.records))
	output, ok = backup()
	r.judge("B5", !ok && strings.Contains(output, "another cluster"), "a restored cluster, to the same place: %s", output)
}
