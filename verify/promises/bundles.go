package main

// Writes that are far larger than etcd's.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Transactions of up to 4,000 records and 20 MB replace each other, while the leader is lost.
func bundles(r *run) {
	stop := keepDoing(1, func(context.Context) {
		if e := r.load.anyEndpoint(); e != nil {
			keys, partition := make([]string, 129+rand.IntN(3872)), rand.IntN(2)
			for i := range keys {
				keys[i] = fmt.Sprintf("%sb%04d", prefix(partition), i)
			}
			say("%d records: %v", len(keys), r.load.putMany(e.caller(), keys, []int{32, 900, 1500, 5000}[rand.IntN(4)]))
		}
		sleep(3 * rand.Float64())
	})
	defer stop()
	failovers(r)
}

// A delete too large for one slot is interrupted, and another client writes into its range meanwhile.
func largeDelete(r *run) {
	const records, perTransaction = 24_000, 2000 // their long keys make them too many
	for trial := range 4 {
		all := span{fmt.Sprintf("k/d%d/", trial), fmt.Sprintf("k/d%d0", trial)}
		leader := r.leader()
		kv := r.load.at(r.keepers().except(leader).any()).caller().kv
		for first := 0; first < records; first += perTransaction {
			request := do()
			for i := range perTransaction {
				request.Success = append(request.Success, putOp(fmt.Sprintf("%s%05d%s", all.from, first+i, strings.Repeat("k", 1000)), nil))
			}
			await(patience, 0.1, func() bool { _, err := transact(kv, request); return err == nil })
		}
		require(count(kv, all) == records, "could not save the records to delete")
		answer := make(chan *pb.DeleteRangeResponse)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), seconds(4*patience))
			defer cancel()
			response, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(all.from), RangeEnd: []byte(all.to)})
			say("the large delete: %v, %v", response, err)
			answer <- response
		}()
		var counts []int64
		stop := keepDoing(1, func(context.Context) {
			if e := r.load.anyEndpoint(); e != nil {
				counts = append(counts, count(e.caller().kv, span{all.from, all.from + "a"}))
			}
			sleep(0.05)
		})
		sleep(0.5 + random.Float64())
		stopWriting := keepDoing(8, func(context.Context) { transact(kv, do(putOp(all.from+"late", nil))); sleep(0.1 * rand.Float64()) })
		switch trial {
		case 1:
			r.crash(leader)
		case 2:
			r.powerOff(r.all()...)
		case 3:
			r.wipe(r.keepers()...)
		}
		r.settle()
		response := <-answer
		stopWriting()
		var left int64
		_, ended := await(4*patience, 0.1, func() bool {
			left = count(r.load.anyEndpoint().caller().kv, span{all.from, all.from + "a"})
			return left >= 0
		})
		stop()
		r.judge("L18", ended && (left == 0 || left == records && response == nil), "%d records are left after %v", left, response)
		for _, found := range counts {
			if found > 0 && found != records {
				r.judge("L18", false, "a reader saw %d records of %d", found, records)
			}
		}
		if response == nil {
			continue
		}
		// A client that now watches from the next revision must miss no record.
		then, err := withTimeout(func(ctx context.Context) (*pb.RangeResponse, error) {
			return kv.Range(ctx, &pb.RangeRequest{Key: []byte(all.from), RangeEnd: []byte(all.to), Revision: response.Header.Revision, CountOnly: true})
		})
		r.judge("L18", response.Deleted >= records && then.GetCount() == 0, "at the revision of %v, the range has %d records: %v", response, then.GetCount(), err)
	}
}
