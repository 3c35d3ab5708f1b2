package main

// Clients count under one lock, which they take through the JSON gateway, during another script's faults.

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const lockName, lockedKey = "k/m/lock", "k/m/counter"

var candidates = span{lockName + "/", lockName + "0"}

type lock struct {
	Key    []byte `json:"key"`
	Header struct {
		Revision int64 `json:",string"`
	}
}

func locking(script func(*run)) func(*run) {
	return func(r *run) {
		var breaches []string
		var turns atomic.Int64
		client := r.httpClient(true)
		stop := keepDoing(5, func(context.Context) {
			lease, held := r.load.grant(6), lock{}
			for try := 0; try < 3 && lease != 0 && held.Key == nil; try++ {
				held = r.load.callLocks(client, "lock", map[string]any{"name": []byte(lockName), "lease": lease})
			}
			if held.Key == nil {
				return
			}
			if r.writeUnder(held, &breaches) {
				turns.Add(1)
			}
			if rand.IntN(20) > 0 {
				r.load.callLocks(client, "unlock", held)
			}
		})
		script(r)
		r.settle()
		stop()
		_, isFree := await(2*patience, 0.2, func() bool { return count(r.load.anyEndpoint().caller().kv, candidates) == 0 })
		r.judge("L20", len(breaches) == 0 && turns.Load() > 0 && isFree, "%d turns, and it is free again: %v. %.1000s", turns.Load(), isFree, strings.Join(breaches, "; "))
	}
}

// callLocks makes one try.
func (l *load) callLocks(client *http.Client, method string, request any) (answer lock) {
	ctx, cancel := context.WithTimeout(context.Background(), seconds(4*rand.Float64()))
	defer cancel()
	if e := l.anyEndpoint(); e != nil {
		url := "https://" + clientAddress(e.keeper.host) + "/v3/lock/" + method
		if response, err := client.Do(checked(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(checked(json.Marshal(request)))))); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&answer) // an error leaves it without a key
		}
	}
	return answer
}

// writeUnder reads, and then writes if it still has the lock. Nobody may have written in between.
func (r *run) writeUnder(held lock, breaches *[]string) bool {
	oldest := rangeOp(candidates, false)
	first := oldest.GetRequestRange()
	first.Revision, first.Limit, first.SortTarget, first.SortOrder = held.Header.Revision, 1, pb.RangeRequest_CREATE, pb.RangeRequest_ASCEND
	seen := r.load.transactAnywhere(do(oldest, getOp(lockedKey)))
	if seen == nil {
		return false
	}
	owners := seen.Responses[0].GetResponseRange().Kvs
	if len(owners) == 0 || !bytes.Equal(owners[0].Key, held.Key) {
		r.note(breaches, "%s was given the lock at revision %d, where %v had it", held.Key, held.Header.Revision, owners)
		return false
	}
	write := do(getOp(lockedKey), putOp(lockedKey, held.Key))
	write.Compare = []*pb.Compare{{Key: held.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: owners[0].CreateRevision}}}
	written := r.load.transactAnywhere(write)
	if !written.GetSucceeded() {
		return false
	}
	for _, last := range written.Responses[0].GetResponseRange().Kvs {
		if last.ModRevision > held.Header.Revision {
			r.note(breaches, "%s wrote while %s had the lock", last.Value, held.Key)
		}
	}
	return true
}
