package main

// Scenarios in which every write has a request id, and is sent again until it is answered.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
)

const (
	// A client goes on for this long. No outage of these scenarios comes near it.
	resendingPatience = 4 * time.Minute
	// A longer answer is not promised a second time.
	repeatedBytesMax = 4 << 20
)

type answer interface {
	GetHeader() *pb.ResponseHeader
	Marshal() ([]byte, error)
}

// A namedWrite is a write with its id, and the first answer that it got.
type namedWrite struct {
	id             string
	send           func(context.Context, pb.KVClient) (answer, error)
	returnsRecords bool
	first          []byte
	revision       int64
}

// A resender stands in for the load's connection. The history sees one call for all the tries, so a
// write that is applied twice shows there.
type resender struct {
	pb.KVClient // for reads
	load        *load

	repeats, underWay, unanswered atomic.Int64
	mu                            sync.Mutex
	answered                      []*namedWrite
	problems                      []string
}

func withID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id)
}

// newID is a UUIDv7 or just some text, which a keeper treats differently.
func newID() string {
	if ms := time.Now().UnixMilli(); coin() {
		return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.IntN(1<<12), rand.IntN(1<<12), rand.Int64N(1<<48))
	}
	return fmt.Sprint("write ", rand.Uint64())
}

func resend[Request any, Answer answer](s *resender, request Request, returnsRecords bool,
	method func(pb.KVClient, context.Context, Request, ...grpc.CallOption) (Answer, error)) (Answer, error) {
	w := &namedWrite{id: newID(), returnsRecords: returnsRecords, send: func(ctx context.Context, kv pb.KVClient) (answer, error) {
		return method(kv, ctx, request)
	}}
	// Some writes race a copy of themselves at another keeper.
	var rival sync.WaitGroup
	if rand.IntN(8) == 0 {
		rival.Go(func() { s.untilAnswered(w) })
	}
	response, err := s.untilAnswered(w)
	rival.Wait()
	typed, _ := response.(Answer)
	return typed, err
}

func (s *resender) Put(_ context.Context, request *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	return resend(s, request, request.PrevKv, pb.KVClient.Put)
}

func (s *resender) DeleteRange(_ context.Context, request *pb.DeleteRangeRequest, _ ...grpc.CallOption) (*pb.DeleteRangeResponse, error) {
	return resend(s, request, request.PrevKv, pb.KVClient.DeleteRange)
}

func (s *resender) Txn(_ context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	return resend(s, request, true, pb.KVClient.Txn)
}

func (s *resender) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if e := s.load.anyEndpoint(); e != nil {
		return e.caller().kv.Range(ctx, request)
	}
	return nil, fmt.Errorf("Error while dialing: no keeper has power")
}

// untilAnswered tries any keeper, and sometimes hangs up before the answer can have come.
func (s *resender) untilAnswered(w *namedWrite) (response answer, err error) {
	s.underWay.Add(1)
	defer s.underWay.Add(-1)
	for since, tries := now(), 0; now()-since < resendingPatience; tries++ {
		if tries > 0 {
			s.repeats.Add(1)
			sleep(min(1.5, 0.02*float64(tries*tries)))
		}
		e := s.load.anyEndpoint()
		if e == nil {
			continue
		}
		timeout := 6 * time.Second
		if rand.IntN(10) == 0 {
			timeout = seconds(0.05 * rand.Float64())
		}
		ctx, cancel := context.WithTimeout(withID(context.Background(), w.id), timeout)
		response, err = w.send(ctx, e.caller().kv)
		cancel()
		switch grpcstatus.Code(err) {
		case codes.OK:
			s.compare(w, response)
			return response, nil
		case codes.AlreadyExists:
			s.excuse(w, err)
			return nil, err
		case codes.InvalidArgument, codes.FailedPrecondition:
			s.complain("%s was rejected: %v", w.id, err)
			return nil, err
		}
	}
	s.unanswered.Add(1)
	return nil, fmt.Errorf("no answer in %v", resendingPatience)
}

// compare requires every answer to be the first one, but for who gave it.
func (s *resender) compare(w *namedWrite, response answer) {
	header := response.GetHeader()
	header.MemberId, header.RaftTerm = 0, 0
	encoded := checked(response.Marshal())
	s.mu.Lock()
	first := w.first
	if first == nil {
		w.first, w.revision = encoded, header.Revision
		if len(s.answered) < 1000 || rand.IntN(8) == 0 {
			s.answered = append(s.answered, w)
		}
	}
	s.mu.Unlock()
	if first != nil && !bytes.Equal(first, encoded) {
		s.complain("%s got %d bytes at revision %d, and later %d others at %d", w.id, len(first), w.revision, len(encoded), header.Revision)
	}
}

// excuse allows `done, but the answer is gone` only for records that may have left the history.
func (s *resender) excuse(w *namedWrite, err error) {
	s.mu.Lock()
	first, revision := w.first, w.revision
	s.mu.Unlock()
	mayBeGone := !s.load.fullHistory || s.load.compacting.Load() >= max(1, revision) || len(first) > repeatedBytesMax
	if !w.returnsRecords || first != nil && !mayBeGone {
		s.complain("%s, at revision %d, lost its answer without cause: %v", w.id, revision, err)
	}
}

func (s *resender) complain(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.problems = append(s.problems, fmt.Sprintf(format, args...))
}

// repeatOld sends some writes again that were answered long ago.
func (s *resender) repeatOld(count int) {
	s.mu.Lock()
	old := slices.Clone(s.answered)
	s.mu.Unlock()
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			for range count / 20 {
				s.untilAnswered(old[rand.IntN(len(old))])
			}
		})
	}
	callers.Wait()
}

// resending runs a script under such clients. In the end new keepers, rebuilt from shares, must still know every id.
func resending(script func(*run)) func(*run) {
	return func(r *run) {
		s := &resender{load: r.load}
		var kv pb.KVClient = s
		r.load.stock.Store(&kv)
		r.load.rate.Store(usualRate / 2)
		sleep(2)
		stop := keepDoing(1, func(context.Context) { s.repeatOld(20); sleep(0.5) })
		script(r)
		r.settle()
		stop()
		r.wipe(r.keepers()...)
		r.settle()
		s.repeatOld(600)
		r.reuseIDs()
		r.load.stock.Store(nil)
		await(resendingPatience.Seconds(), 0.1, func() bool { return s.underWay.Load() == 0 })
		r.judge("L12", len(s.problems) == 0, "%d tries were repeats; %d problems: %s", s.repeats.Load(), len(s.problems), strings.Join(s.problems[:min(5, len(s.problems))], "; "))
		left := s.unanswered.Load() + s.underWay.Load()
		r.judge("L13", left == 0, "%d writes were left without an answer", left)
	}
}

// reuseIDs sends one id with another request, and from another client.
func (r *run) reuseIDs() {
	put := func(kv pb.KVClient, key, text string) (err error) {
		await(patience, 0.2, func() bool {
			ctx, cancel := context.WithTimeout(withID(context.Background(), "used twice"), 10*time.Second)
			defer cancel()
			_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(text)})
			return !slices.Contains([]codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded}, grpcstatus.Code(err))
		})
		return err
	}
	first := put(r.load.anyEndpoint().caller().kv, "own/x/a", "first")
	for _, keeper := range r.keepers() {
		kv := r.load.at(keeper).caller().kv
		otherValue, otherKey := put(kv, "own/x/a", "second"), put(kv, "own/x/b", "first")
		refused := grpcstatus.Code(otherValue) == codes.InvalidArgument && grpcstatus.Code(otherKey) == codes.InvalidArgument
		r.judge("L14", first == nil && refused && hasCount(kv, "own/x/b", 0), "one id on three puts, at %s: %v; %v; %v", keeper, first, otherValue, otherKey)
	}
	clinic := pb.NewKVClient(dial(tlsConfig(r.admin()+"/bundles/clinic/pki", "client"), r.keepers().any()))
	err := put(clinic, "own/x/c", "first")
	r.judge("L14", err == nil && hasCount(clinic, "own/x/c", 1), "the same id from another client: %v", err)
}

// hasCount asks until it gets an answer.
func hasCount(kv pb.KVClient, key string, wanted int64) bool {
	found := int64(-1)
	await(patience, 0.2, func() bool { found = count(kv, only(key)); return found >= 0 })
	return found == wanted
}

// failovers takes the leader away in many ways, each time with writes under way.
func failovers(r *run) {
	for trial := range 14 {
		sleep(1 + 2*random.Float64())
		leader, acceptors := r.leader(), r.acceptors().pick(7)
		switch trial % 7 {
		case 0:
			r.crash(leader)
		case 1:
			r.loseLastPackets(leader, acceptors[:2+random.IntN(4)])
			r.powerOff(leader)
		case 2:
			r.pause(leader)
		case 3:
			r.cutOneWay(r.all(), nodes{leader})
		case 4:
			r.signal(syscall.SIGTERM, leader)
			await(10, 0.05, func() bool { return !leader.running() })
		case 5:
			r.powerOff(r.all()...)
		case 6:
			r.wipe(leader)
		}
		sleep(2.5 * random.Float64())
		r.kill(r.all().where(func(n *node) bool { return n.mayExit.Load() })...)
		r.settle()
	}
}
