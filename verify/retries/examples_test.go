package retries

import (
	"crypto/tls"
	"net"
	"net/url"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

// awkward is a keeper behind etcd's proxy, as it is at its worst moments.
type awkward struct {
	user     string
	ids      sync.Map
	renewals atomic.Int64
	ofLease9 atomic.Int64
}

func (a *awkward) serve(_ any, call grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(call)
	request := &emptypb.Empty{}
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	header := &pb.ResponseHeader{Revision: 1}
	token, _ := url.ParseQuery(append(metadata.ValueFromIncomingContext(call.Context(), "token"), "")[0])
	switch filepath.Base(method) {
	case "Put":
		if !token.Has("blindlog-request-id") || token.Get("blindlog-user") != a.user {
			return status.Errorf(codes.InvalidArgument, "the token has only %v", token)
		}
		tries, _ := a.ids.LoadOrStore(token.Get("blindlog-request-id"), new(atomic.Int64))
		switch tries.(*atomic.Int64).Add(1) {
		case 1:
			return status.Error(codes.Unknown, "etcdserver: request timed out")
		case 2:
			return status.Error(codes.DeadlineExceeded, "as if its link were too slow")
		}
		if deadline, _ := call.Context().Deadline(); time.Until(deadline) < 11*time.Second {
			return status.Error(codes.InvalidArgument, "this try has no more time than the last")
		}
		return call.SendMsg(&pb.PutResponse{Header: header, PrevKv: &mvccpb.KeyValue{Value: make([]byte, 5<<20)}})
	case "Range":
		return status.Error(codes.Unknown, "etcdserver: permission denied")
	case "Compact":
		if ids := token["blindlog-request-id"]; len(ids) != 1 || ids[0] != "own" {
			return status.Errorf(codes.InvalidArgument, "the caller's id became %q", ids)
		}
	case "DeleteRange":
		if _, isRepeated := a.ids.LoadOrStore(token.Get("blindlog-request-id"), nil); isRepeated {
			return status.Error(codes.Unknown, "etcdserver: no leader")
		}
		return status.Error(codes.Unknown, "etcdserver: request timed out")
	case "Leader":
		return status.Error(codes.Unknown, "election: no leader")
	case "Lock":
		if _, hasDeadline := call.Context().Deadline(); hasDeadline {
			return status.Error(codes.InvalidArgument, "this waiter would lose its place")
		}
	case "LeaseKeepAlive":
		switch string(request.ProtoReflect().GetUnknown()) {
		case "\x08\x08":
			time.Sleep(3 * time.Second)
		case "\x08\x09":
			if a.ofLease9.Add(1) <= 3 {
				<-call.Context().Done()
			}
			return call.SendMsg(&pb.LeaseKeepAliveResponse{Header: header, ID: 9, TTL: 15})
		default:
			if number := a.renewals.Add(1); number == 1 || number == 3 {
				<-call.Context().Done()
			}
		}
		return call.SendMsg(&pb.LeaseKeepAliveResponse{Header: header, ID: 7, TTL: 15})
	case "Watch":
		defer func() { <-call.Context().Done() }()
		return call.SendMsg(&pb.WatchResponse{Header: header, Created: true})
	}
	return call.SendMsg(&pb.LeaseRevokeResponse{Header: header})
}

// TB1, TB3, TB6, TB9, TB12, TH2, TH6, TP1 to TP3, TP6, TP8, TP10, TS3, TW1 to TW5, UD1, AP12 and US8. Each program in testdata takes the place of an example.
func TestEveryExampleCopesWithAnAwkwardKeeper(t *testing.T) {
	// Only for its certificates, and for a first keeper that is down.
	c := cluster.ForTest(t, cluster.Options{})
	c.Nodes.Kill()
	down := c.Keepers()[0]
	certificate, err := tls.LoadX509KeyPair(down.PKI(down.Name+".pem"), down.PKI(down.Name+"-key.pem"))
	if err != nil {
		t.Fatal(err)
	}
	for example, files := range map[string][2]string{
		"go":           {"probe.go", "go/main.go"},
		"python":       {"probe.py", "python/vitals.py"},
		"asyncio-feed": {"aio_probe.py", "asyncio/aio_feed.py"},
		"java-feed":    {"Feed.java", "java/src/main/java/Feed.java"},
		"node-feed":    {"probe.js", "node/feed.js"},
	} {
		t.Run(example, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			keeper := &awkward{}
			// That library takes no metadata from its callers.
			if example != "asyncio-feed" {
				keeper.user = "a&b"
			}
			server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate)), grpc.UnknownServiceHandler(keeper.serve))
			go server.Serve(listener)
			defer server.Stop()

			runInPlaceOf(t, example, files, variables(c, "https://"+down.Client, "https://"+listener.Addr().String()))
		})
	}
}

// runInPlaceOf runs an example whose second file is replaced by the first, from testdata.
func runInPlaceOf(t *testing.T, example string, files [2]string, environment []string) {
	const script = `tar -C ../../examples/clients --exclude=target --exclude=node_modules --exclude=__pycache__ -c . | tar -C "$1" -x
		cp "testdata/$2" "$1/$3" && exec timeout 280 "$1/run" "$4"`
	program := exec.Command("sh", "-c", script, "sh", t.TempDir(), files[0], files[1], example)
	program.Env = append(environment, "CARGO_TARGET_DIR="+t.TempDir())
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
