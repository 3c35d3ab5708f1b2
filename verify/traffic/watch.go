// Watchers of the puts to single patients, spread evenly over the ranks.

package main

import (
	"context"
	"time"

	"blindlog/verify/history"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// watch returns once every watch exists.
func (r *run) watch() {
	r.watches = map[uint64]*watch{}
	created := make(chan struct{})
	for number := range *watchers {
		first, w := keyOf(uint64((2*number+1)*patients()/(2**watchers)), 0), &watch{}
		r.watches[first.position] = w
		go func() {
			responses := r.clients[number%len(r.clients)].Watch(context.Background(), folder(first.position),
				clientv3.WithPrefix(), clientv3.WithFilterDelete())
			created <- struct{}{}
			for response := range responses {
				for _, event := range response.Events {
					seen := r.verify(event.Kv, first, first.next(recordsPerPatient))
					r.mutex.Lock()
					w.events = append(w.events, seen)
					r.mutex.Unlock()
				}
			}
			r.mutex.Lock()
			w.broken = true
			r.mutex.Unlock()
		}()
	}
	for range *watchers {
		<-created
	}
}

// awaitEvents gives each watcher time to hear of its last acknowledged put. Then it takes the mutex
// for good, so that the record stays as it is.
func (r *run) awaitEvents() {
	deadline := time.Now().Add(*timeout)
	r.mutex.Lock()
	for i := range r.operations {
		o := &r.operations[i]
		if w := r.watches[o.key.position]; w != nil && o.puts() > 0 && o.outcome == history.Answered {
			for !w.broken && !w.hasReached(o.revision) && time.Now().Before(deadline) {
				r.mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
				r.mutex.Lock()
			}
		}
	}
}

func (w *watch) hasReached(revision int64) bool {
	return len(w.events) > 0 && w.events[len(w.events)-1].writtenAt >= revision
}
