package main

// A scenario with enough records that a keeper does not count them one by one.

import (
	"context"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const countedKeys = 24_000

func countedKey(i int) string { return fmt.Sprintf("%sc%05d", prefix(0), i) }

func someCountedKeys(most int) span {
	from := rand.IntN(countedKeys)
	return span{countedKey(from), countedKey(from + 2 + rand.IntN(most))}
}

// Runs of keys come and go, and clients count and page through them, now and in the past.
func counts(r *run) {
	l := r.load
	l.rate.Store(usualRate / 3)
	putRun := func(c caller, first, step int) {
		var keys []string
		for i := first; i < countedKeys && len(keys) < 120; i += step {
			keys = append(keys, countedKey(i))
		}
		l.putMany(c, keys, 32)
	}
	for first := 0; first < countedKeys; first += 120 {
		putRun(l.anyEndpoint().caller(), first, 1)
	}
	repeat := func(callers int, pause float64, request func(caller)) func() {
		return keepDoing(callers, func(context.Context) {
			if e := l.anyEndpoint(); e != nil {
				request(e.caller())
			}
			sleep(pause)
		})
	}
	defer repeat(2, 0.1, func(c caller) {
		switch rand.IntN(24) {
		case 0:
			l.delete(c, someCountedKeys(6000), false)
		case 1, 2, 3:
			l.delete(c, someCountedKeys(200), false)
		default:
			putRun(c, rand.IntN(countedKeys), 1+rand.IntN(2)*rand.IntN(50))
		}
	})()
	defer repeat(3, 0.1, func(c caller) {
		s, request := someCountedKeys(countedKeys), &pb.RangeRequest{Limit: 1 + rand.Int64N(20), CountOnly: rand.IntN(4) == 0}
		if coin() {
			request.Revision = max(1, l.latest[0].Load()-rand.Int64N(1<<rand.IntN(12)))
		}
		if coin() {
			request.SortOrder = pb.RangeRequest_DESCEND
		}
		if rand.IntN(5) == 0 {
			l.countAroundWrites(c, s)
		} else {
			l.get(c, s, request)
		}
	})()
	for range 8 {
		sleep(3 + 4*random.Float64())
		victims := []nodes{{r.leader()}, r.keepers().pick(1), r.keepers()}[random.IntN(3)]
		if r.crash(victims...); random.IntN(3) == 0 {
			r.wipe(victims...)
		}
		r.settle()
	}
}

// countAroundWrites counts before and after it puts and deletes, in one transaction.
func (l *load) countAroundWrites(c caller, s span) *call {
	gone := someCountedKeys(30)
	it := l.newCall("transaction", s.from)
	it.puts, it.deletes = []string{gone.to + "+"}, []span{gone}
	counting, deleting := getOp(s.from), deleteOp(gone.from)
	counting.GetRequestRange().RangeEnd, counting.GetRequestRange().CountOnly = []byte(s.to), true
	deleting.GetRequestDeleteRange().RangeEnd = []byte(gone.to)
	request := do(counting, putOp(it.puts[0], value(it.id, 32)), deleting, counting)
	return l.perform(c, it, func(ctx context.Context) (*pb.ResponseHeader, error) {
		response, err := c.kv.Txn(ctx, request)
		if it.changed = err == nil; it.changed {
			it.counted(s, response.Header.Revision-1, response.Responses[0].GetResponseRange().GetCount())
			it.counted(s, response.Header.Revision, response.Responses[3].GetResponseRange().GetCount())
		}
		return response.GetHeader(), err
	})
}
