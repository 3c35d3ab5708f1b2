// Package load sends a mix of requests through stock etcd clients and records every one.
//
// Clients work in teams, one member for each server, and a team contends for one folder of keys
// at a time. It moves on after some hundred requests, or sooner if several are in doubt. That
// keeps the search for a linearization short, and leaves cold records that must survive cleaning.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/history"
)

const (
	requestsPerFolder = 300
	doubtsPerFolder   = 3

	// A request stays open long enough to be answered by a server that thaws. Its sender goes on
	// sooner, so that a stuck server keeps getting questions whose answers have since changed.
	requestTimeout = 10 * time.Second
	senderPatience = 500 * time.Millisecond

	pauseAfterFailure = 20 * time.Millisecond
)

// Options set the weight of a load.
type Options struct {
	Teams int
	Pause time.Duration // between one client's requests
	// With an Interval, each client sends that often whether or not it has been answered. A slow
	// cluster then gets no relief, and its slowness shows in the latencies.
	Interval time.Duration
	// Room for this many requests is made at the start. Growing a long record stalls the clients.
	Expected int
	Seed     uint64
	// With IDs, each write has a request id, and is sent again until it is answered.
	IDs bool
}

// Light is about a thousand requests a second. Heavy is whatever 300 clients can get.
var (
	Light = Options{Teams: 5, Pause: 8 * time.Millisecond}
	Heavy = Options{Teams: 100}
)

// Load is the running clients and their record. Servers are named by their index.
type Load struct {
	servers []clientv3.KV
	began   time.Time
	stop    context.CancelFunc
	running sync.WaitGroup
	values  atomic.Uint64
	folders atomic.Int64

	ids                   bool
	senders               int
	resending, unanswered atomic.Int64

	mutex      sync.Mutex
	operations []history.Operation
	lastError  []error // by server
}

type team struct {
	mutex                    sync.Mutex
	folder, requests, doubts int
	lastSeen                 [history.FolderKeys]history.Record
}

// Start begins sending. A client counts as one server, however many it reaches.
func Start(servers []clientv3.KV, options Options) *Load {
	ctx, stop := context.WithCancel(context.Background())
	l := &Load{servers: servers, began: time.Now(), stop: stop, ids: options.IDs, senders: options.Teams * len(servers), lastError: make([]error, len(servers))}
	l.operations = make([]history.Operation, 0, options.Expected)
	for number := range options.Teams {
		t := &team{folder: l.newFolder()}
		for server := range servers {
			random := rand.New(rand.NewPCG(options.Seed, uint64(number*len(servers)+server)))
			l.running.Go(func() {
				if options.Interval > 0 {
					l.sendSteadily(ctx, t, server, random, options.Interval)
				}
				for ; ctx.Err() == nil; time.Sleep(options.Pause) {
					if l.IsCrowded() || !l.takeTurn(ctx, t, server, random, senderPatience) {
						time.Sleep(pauseAfterFailure)
					}
				}
			})
		}
	}
	return l
}

// Stop ends the teams' requests. ReadBack and History still work.
func (l *Load) Stop() {
	l.stop()
	l.running.Wait()
}

// Now reads the clock that the history uses.
func (l *Load) Now() time.Duration { return time.Since(l.began) }

// At is what that clock read, or will read, at a time of day.
func (l *Load) At(moment time.Time) time.Duration { return moment.Sub(l.began) }

// History is all that has returned so far, in that order. It is complete only after Stop.
func (l *Load) History() []history.Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.operations[:len(l.operations):len(l.operations)]
}

// AwaitSaves waits until `count` changes sent from now on are acknowledged by each of the servers.
func (l *Load) AwaitSaves(servers []int, count int, patience time.Duration) error {
	since, next := l.Now(), len(l.History())
	saves := make([]int, len(l.servers))
	for _, server := range servers {
		for saves[server] < count {
			if l.Now() > since+patience {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				return fmt.Errorf("server %d saved %d of %d writes in %v; its last error: %v",
					server, saves[server], count, patience, l.lastError[server])
			}
			time.Sleep(5 * time.Millisecond)
			for _, o := range l.History()[next:] {
				if next++; o.Sent > since && o.Saved() {
					saves[o.Server]++
				}
			}
		}
	}
	return nil
}

// Fill writes cold records, of about 10 KB each, that nothing will overwrite.
func (l *Load) Fill(records int, patience time.Duration) error {
	servers := make([]int, len(l.servers))
	for i := range servers {
		servers[i] = i
	}
	return l.FillThrough(servers, records, patience)
}

// FillThrough is Fill while some servers are down.
func (l *Load) FillThrough(servers []int, records int, patience time.Duration) error {
	return inParallel(records/history.FolderKeys, 16, func(i int) error {
		return l.insist(servers[i%len(servers)], patience, func() history.Request {
			r := history.Request{Folder: l.newFolder(), Looks: wholeFolder, Guard: &history.Guard{}}
			for key := range r.Puts {
				r.Puts[key] = l.newValue()
			}
			return r
		})
	})
}

// ReadBack reads every folder ever used from each of the servers, into the history.
func (l *Load) ReadBack(servers []int, patience time.Duration) error {
	return inParallel(int(l.folders.Load())*len(servers), 256, func(i int) error {
		return l.insist(servers[i%len(servers)], patience, func() history.Request {
			return history.Request{Folder: i / len(servers), Looks: wholeFolder}
		})
	})
}

// ReadCopy reads every folder ever used from another cluster, outside the history.
func (l *Load) ReadCopy(server clientv3.KV, patience time.Duration) ([]history.Operation, error) {
	reader := &Load{servers: []clientv3.KV{server}, began: l.began, lastError: make([]error, 1)}
	reader.folders.Store(l.folders.Load())
	err := reader.ReadBack([]int{0}, patience)
	return reader.History(), err
}

func (l *Load) sendSteadily(ctx context.Context, t *team, server int, random *rand.Rand, interval time.Duration) {
	due := time.Now().Add(time.Duration(random.Int64N(int64(interval))))
	for time.Sleep(time.Until(due)); ctx.Err() == nil; time.Sleep(time.Until(due)) {
		due = due.Add(interval)
		l.takeTurn(ctx, t, server, random, time.Until(due))
	}
}

// takeTurn sends one request, and says whether it was answered within `patience`.
func (l *Load) takeTurn(ctx context.Context, t *team, server int, random *rand.Rand, patience time.Duration) bool {
	t.mutex.Lock()
	if t.requests >= requestsPerFolder || t.doubts >= doubtsPerFolder {
		t.folder, t.requests, t.doubts = l.newFolder(), 0, 0
		clear(t.lastSeen[:])
	}
	t.requests++
	request := l.draw(random, t.folder, t.lastSeen)
	t.mutex.Unlock()
	if random.IntN(50) == 0 {
		request = history.Request{Folder: random.IntN(int(l.folders.Load())), Looks: wholeFolder}
	}

	done := make(chan history.Answer, 1)
	l.running.Go(func() { done <- l.record(ctx, server, request) })
	answer := history.Answer{Outcome: history.Unknown}
	select {
	case answer = <-done:
	case <-time.After(patience):
	}
	t.learn(request, answer)
	return answer.Outcome == history.Answered
}

func (t *team) learn(request history.Request, answer history.Answer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if request.Folder != t.folder || answer.Outcome == history.Refused {
		return
	}
	if answer.Outcome != history.Answered {
		t.doubts++
		return
	}
	for key := range t.lastSeen {
		switch {
		case !answer.GuardFailed && (request.Puts[key] != 0 || request.Deletes[key]):
			t.lastSeen[key] = history.Record{}
			if request.Puts[key] != 0 {
				t.lastSeen[key] = history.Record{Value: request.Puts[key], Revision: answer.Revision}
			}
		case request.Looks[key]:
			t.lastSeen[key] = answer.Saw[key]
		}
	}
}

func (l *Load) record(ctx context.Context, server int, request history.Request) history.Answer {
	sent := l.Now()
	server, answer, err := l.send(ctx, server, request)
	operation := history.Operation{Server: server, Sent: sent, Returned: l.Now(), Request: request, Answer: answer}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
	if err != nil {
		l.lastError[server] = err
	}
	return answer
}

// send also returns the server that had the last word.
func (l *Load) send(ctx context.Context, server int, request history.Request) (int, history.Answer, error) {
	if l.ids && request.Writes() {
		return l.resend(ctx, server, request)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	answer, err := send(ctx, l.servers[server], request)
	return server, answer, err
}

// insist sends requests until one is answered.
func (l *Load) insist(server int, patience time.Duration, next func() history.Request) error {
	for deadline := l.Now() + patience; l.Now() < deadline; time.Sleep(pauseAfterFailure) {
		if l.record(context.Background(), server, next()).Outcome == history.Answered {
			return nil
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return fmt.Errorf("server %d gave no answer in %v; its last error: %v", server, patience, l.lastError[server])
}

func (l *Load) newValue() history.Value { return history.Value(l.values.Add(1)) }

func (l *Load) newFolder() int { return int(l.folders.Add(1) - 1) }

// inParallel runs the jobs, so many at a time, and stops at the first error.
func inParallel(jobs, atOnce int, job func(int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for i := 0; i < jobs && failed.Err() == nil; i++ {
		group.Go(func() error { return job(i) })
	}
	return group.Wait()
}
