package main

// Keepers serve while they still lack most large values.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const coldRecords = 6000

// Cold records are written once, and lie outside the recorded partitions.
func coldKey(i int) string   { return fmt.Sprintf("cold/%d/%05d", i/100, i) }
func coldValue(i int) []byte { return value(uint64(i), 16<<10) }

// compareCold has a write depend on a cold value. It returns whether that was answered, and rightly.
func compareCold(kv pb.KVClient, i int) (isAnswered, isRight bool) {
	key, guess := coldKey(i), [][]byte{coldValue(i), coldValue(i + 1), make([]byte, 16<<10), {}}[rand.IntN(4)]
	order := rand.IntN(3)
	request := do(getOp(key), putOp(key+"-seen", nil))
	request.Failure = request.Success
	request.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: guess},
		Result: []pb.Compare_CompareResult{pb.Compare_LESS, pb.Compare_EQUAL, pb.Compare_GREATER}[order]}}
	response, err := transact(kv, request)
	if err != nil {
		return false, false
	}
	got := response.Responses[0].GetResponseRange().Kvs
	return true, response.Succeeded == (bytes.Compare(coldValue(i), guess) == order-1) && len(got) == 1 && bytes.Equal(got[0].Value, coldValue(i))
}

// All keepers lose their disks, and the links from the acceptors are too slow for a quick refill.
// The watchers have been away, so they too ask for old values.
func servedInMidRefill(r *run) {
	l := r.load
	l.noWatching.Store(true)
	l.inserts.Store(300)
	for first := 0; first < coldRecords; first += 50 {
		request := do()
		for i := range 50 {
			request.Success = append(request.Success, putOp(coldKey(first+i), coldValue(first+i)))
		}
		_, saved := await(patience, 0.1, func() bool { _, err := transact(l.anyEndpoint().caller().kv, request); return err == nil })
		require(saved, "could not save the cold records")
	}
	l.inserts.Store(30)
	resume := r.quiesce()
	r.powerOff(r.keepers()...)
	r.wipe(r.keepers()...)
	r.capLinks(r.acceptors(), r.keepers(), map[string]int64{"ssms": 8, "shamir": 24}[r.sharing]*megabit)
	r.start(r.keepers()...)
	l.noWatching.Store(false)
	resume()

	var answers, wrong atomic.Int64
	stop := keepDoing(8, func(context.Context) {
		c, key := l.anyEndpoint().caller(), l.oldKey(register(0, 0))
		switch rand.IntN(6) {
		case 0:
			l.put(c, key, 2048, true)
		case 1:
			l.delete(c, only(key), true)
		case 2:
			l.swap(c, key)
		default:
			if isAnswered, isRight := compareCold(c.kv, rand.IntN(coldRecords)); isRight {
				answers.Add(1)
			} else if isAnswered {
				wrong.Add(1)
			}
		}
		sleep(0.05)
	})
	defer func() {
		stop()
		r.judge("L3", wrong.Load() == 0, "%d comparisons with values were right, and %d wrong", answers.Load(), wrong.Load())
	}()
	await(patience, 0.05, func() bool { return answers.Load() >= 10 })
	early, isRefilling := answers.Load(), false
	for _, n := range r.status().Nodes {
		isRefilling = isRefilling || n.PercentDone != nil
	}
	r.judge("A18", early >= 10 && isRefilling, "%d cold values were read; the refill was still under way: %v", early, isRefilling)
	for trial := range 3 {
		sleep(1 + 3*random.Float64())
		leader := r.leader()
		say("%s is %s, after %d cold values were read", leader, r.crash(leader, r.acceptors().any()), answers.Load())
		if trial == 1 {
			r.wipe(leader)
		}
		sleep(2 * random.Float64())
		r.start(r.all()...)
	}
	sleep(5)
	r.command(10, "status")
	r.settle()
}
