package retries

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// pair is two keepers whose answers depend on no time.
type pair struct {
	failures, lists atomic.Int64
	// Those of leases 1 and 3.
	first, third hold
}

// hold is the renewal that is being left unanswered, its keeper, and how many the other has had since.
type hold struct {
	lock    sync.Mutex
	held    context.Context
	holder  int
	repeats int
}

func (p *pair) serve(keeper int, call grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(call)
	field := func(name string) []byte {
		return []byte(strings.Join(metadata.ValueFromIncomingContext(call.Context(), name), ","))
	}
	header := &pb.ResponseHeader{Revision: 1}
	switch filepath.Base(method) {
	case "LeaseGrant":
		grant := &pb.LeaseGrantRequest{}
		err := call.RecvMsg(grant)
		if err == nil && grant.TTL == 603 {
			return call.SendMsg(&pb.LeaseGrantResponse{Header: header, ID: 3, TTL: 603})
		}
		if err != nil || grant.TTL != 600 {
			return status.Error(codes.Unavailable, "etcdserver: no leader")
		}
		return call.SendMsg(&pb.LeaseGrantResponse{Header: header, ID: 1, TTL: 600})
	case "Put":
		put := &pb.PutRequest{}
		if err := call.RecvMsg(put); err != nil {
			return err
		}
		if string(put.Key) == "late" {
			return status.Error(codes.NotFound, "etcdserver: requested lease not found")
		}
		return call.SendMsg(&pb.PutResponse{Header: header, PrevKv: &mvccpb.KeyValue{Value: field("blindlog-request-id")}})
	case "LeaseKeepAlive":
		renewal := &pb.LeaseKeepAliveRequest{}
		if err := call.RecvMsg(renewal); err != nil {
			return err
		}
		if renewal.ID == 2 && p.failures.Add(1) <= 8 {
			return status.Error(codes.Unavailable, "as if its keeper were killed")
		}
		if hold := map[int64]*hold{1: &p.first, 3: &p.third}[renewal.ID]; hold != nil {
			repeats := hold.count(call.Context(), keeper)
			if repeats == 0 {
				<-call.Context().Done()
				return call.Context().Err()
			}
			if renewal.ID == 3 && repeats == 1 {
				return status.Error(codes.Unavailable, "etcdserver: no leader")
			}
		}
		return call.SendMsg(&pb.LeaseKeepAliveResponse{Header: header, ID: renewal.ID, TTL: 600})
	case "MemberList":
		if keeper == 0 && p.lists.Add(1) == 1 {
			return status.Error(codes.Unavailable, "as if its keeper were frozen")
		}
	case "Watch":
		for id := int64(0); ; {
			request := &pb.WatchRequest{}
			if err := call.RecvMsg(request); err != nil {
				return err
			}
			if request.GetCreateRequest() == nil {
				continue
			}
			events := []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte("k"), Value: field("blindlog-shard"), Version: int64(keeper)}}}
			// After an error, the next RecvMsg fails too.
			_ = call.SendMsg(&pb.WatchResponse{Header: header, WatchId: id, Created: true})
			if request.GetCreateRequest().StartRevision == 1 {
				_ = call.SendMsg(&pb.WatchResponse{Header: header, WatchId: id, Canceled: true, CompactRevision: 2})
			}
			_ = call.SendMsg(&pb.WatchResponse{Header: header, WatchId: id, Events: events})
			id++
		}
	}
	return status.Error(codes.Unimplemented, method)
}

// Whichever keeper gets a renewal first is as if frozen. The other answers only while that call is open.
func (h *hold) count(call context.Context, keeper int) (repeats int) {
	h.lock.Lock()
	defer h.lock.Unlock()
	if h.held != nil && h.held.Err() == nil && h.holder != keeper {
		h.repeats++
	} else {
		h.held, h.holder, h.repeats = call, keeper, 0
	}
	return h.repeats
}

// UG1 to UG7, and UI1 to UI3.
func TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient(t *testing.T) {
	// Only for its certificates.
	c := cluster.ForTest(t, cluster.Options{})
	c.Nodes.Kill()
	named := c.Keepers()[0]
	certificate, err := tls.LoadX509KeyPair(named.PKI(named.Name+".pem"), named.PKI(named.Name+"-key.pem"))
	if err != nil {
		t.Fatal(err)
	}
	for example, files := range map[string][2]string{
		"go":        {"pair/probe.go", "go/main.go"},
		"python":    {"pair/pair_probe.py", "python/vitals.py"},
		"java-feed": {"pair/Feed.java", "java/src/main/java/Feed.java"},
		"node-feed": {"pair/probe.js", "node/feed.js"},
	} {
		t.Run(example, func(t *testing.T) {
			t.Parallel()
			keepers, endpoints := &pair{}, []string{}
			for keeper := range 2 {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				serve := func(_ any, call grpc.ServerStream) error { return keepers.serve(keeper, call) }
				server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate)), grpc.UnknownServiceHandler(serve))
				go server.Serve(listener)
				defer server.Stop()
				endpoints = append(endpoints, "https://"+listener.Addr().String())
			}
			runInPlaceOf(t, example, files, variables(c, endpoints...))
		})
	}
}
