// What the libraries of examples/clients need on the wire, if they are to miss no event in silence.

package scenarios

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

const (
	pythonAgent = "grpc-python/1.76.0 grpc-c/51.0.0 (linux; chttp2)"
	asyncAgent  = "grpc-python-asyncio/1.76.0 grpc-c/51.0.0 (linux; chttp2)"
	javaAgent   = "grpc-java-netty/1.70.0"
	nodeAgent   = "grpc-node-js/1.13.4"
)

// callAs opens a Watch call on a connection of its own, with a library's user agent.
func callAs(t *testing.T, agent string, identity *tls.Config, keeper *cluster.Node, options ...grpc.DialOption) pb.Watch_WatchClient {
	options = append(options, grpc.WithUserAgent(agent), grpc.WithTransportCredentials(credentials.NewTLS(identity)))
	connection, err := grpc.NewClient(keeper.Client, options...)
	must(t, err)
	t.Cleanup(func() { connection.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	// These stand for etcd's client for Go, which is known by this field.
	if agent == "go" || agent == "etcdctl" {
		ctx = metadata.AppendToOutgoingContext(ctx, "client-api-version", "3.6")
	}
	call, err := pb.NewWatchClient(connection).Watch(ctx)
	must(t, err)
	return call
}

func createWatch(call pb.Watch_WatchClient, watch *pb.WatchCreateRequest) (*pb.WatchResponse, error) {
	_ = call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}}) // Recv has the error.
	return call.Recv()
}

func prefixWatch(prefix string) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

// Python's etcd3 ignores a cancellation that has no compact_revision. It reports only the end of the call.
func TestAPythonWatchThatCannotGoOnEndsItsCall(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	keeper, client, rogue := c.Keepers()[0], connect(t, c, c.Keepers()[0]), rogueEnrol(t, c, true, false)
	identity, err := c.TLS("client")
	must(t, err)
	expect := func(what string, code codes.Code, text string, told *pb.WatchResponse, err error) {
		if status.Code(err) != code || !strings.Contains(err.Error(), text) {
			t.Errorf("%s was told %v, %v", what, told, err)
		}
	}
	_, err = client.Put(patiently(t), "patient/7/name", "")
	must(t, err)
	told, err := createWatch(callAs(t, pythonAgent, identity, keeper), prefixWatch("patient/"))
	expect("a watch over all shards", codes.FailedPrecondition, "the watch spans shards", told, err)
	told, err = createWatch(callAs(t, pythonAgent, rogue, keeper), prefixWatch("patient/7/"))
	expect("a watch without the right", codes.PermissionDenied, "permission denied", told, err)

	// A cancellation that the client asked for, or that it understands, leaves the call open.
	call := callAs(t, pythonAgent, identity, keeper)
	told, err = createWatch(call, prefixWatch("patient/7/"))
	must(t, err)
	must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: told.WatchId}}}))
	_, err = call.Recv()
	must(t, err)
	_, err = createWatch(call, &pb.WatchCreateRequest{Key: []byte("patient/7/name"), StartRevision: -5})
	must(t, err)
	if told, err = call.Recv(); err != nil || told.CompactRevision == 0 {
		t.Fatalf("a watch from before all history was told %v, %v", told, err)
	}

	_, err = createWatch(call, prefixWatch("patient/7/"))
	must(t, err)
	_, err = client.Put(patiently(t), "patient/7/notes/1", "")
	must(t, err)
	told, err = call.Recv()
	expect("a watch that came to span shards", codes.FailedPrecondition, "the watch spans shards", told, err)

	call = callAs(t, pythonAgent, rogue, keeper)
	_, err = createWatch(call, &pb.WatchCreateRequest{Key: []byte(roguePrefix)})
	must(t, err)
	text, err := os.ReadFile(c.Config())
	must(t, err)
	must(t, os.WriteFile(c.Config(), regexp.MustCompile(`read = \[.r.\]`).ReplaceAll(text, []byte(`read = []`)), 0o644))
	rogueCommand(t, c, "apply")
	told, err = call.Recv()
	expect("a watch that lost its right", codes.PermissionDenied, "permission denied", told, err)
}

// Python's etcd3 gives up on a watch after its timeout, and takes the late `created` for that of its next watch.
func TestAPythonWatchThatWasGivenUpIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	leader, err := c.Leader()
	must(t, err)
	ask := func(call pb.Watch_WatchClient, prefix string) {
		// Recv has the error.
		_ = call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: prefixWatch(prefix)}})
	}
	used := callAs(t, pythonAgent, identity, leader)
	_, err = createWatch(used, prefixWatch("patient/0/"))
	must(t, err)
	away := c.Acceptors()[:3]
	away.Freeze()
	cluster.OutlastReadLeases()
	calls := map[string]pb.Watch_WatchClient{"a call in use": used, "a new call": callAs(t, pythonAgent, identity, leader)}
	for _, prefix := range []string{"patient/1/", "patient/2/"} {
		for _, call := range calls {
			ask(call, prefix)
		}
		time.Sleep(500 * time.Millisecond)
	}
	away.Thaw()
	for name, call := range calls {
		if told, err := call.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("%s was told %v, %v", name, told, err)
		}
	}
}

// The keeper is paused, so it sees both requests at once and no wait.
func TestAPythonWatchThatWasGivenUpUnseenIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	leader, err := c.Leader()
	must(t, err)
	standby := c.Keepers().Except(leader)[:1]
	call := callAs(t, pythonAgent, identity, standby[0])
	_, err = createWatch(call, prefixWatch("patient/0/"))
	must(t, err)
	standby.Freeze()
	for _, prefix := range []string{"patient/1/", "patient/2/"} {
		must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: prefixWatch(prefix)}}))
		time.Sleep(200 * time.Millisecond)
	}
	standby.Thaw()
	if told, err := call.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("it was told %v, %v", told, err)
	}
}

// The link takes longer than the client's timeout, so the keeper answers before it sees the second request.
func TestAPythonWatchThatWasGivenUpOnASlowLinkIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	call := callAs(t, pythonAgent, identity, c.Keepers()[0], grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &distantConn{Conn: conn, delay: 500 * time.Millisecond}, err
	}))
	_, err = createWatch(call, prefixWatch("patient/0/"))
	must(t, err)
	giveUpAndWatchAnother(t, c, call)
}

// aetcd gives up on a watch whenever its task is cancelled, and asks for the next one at once.
func TestAnAsyncioWatchThatWasCancelledIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	call := callAs(t, asyncAgent, identity, c.Keepers()[0], grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &distantConn{Conn: conn, delay: 500 * time.Millisecond}, err
	}))
	_, err = createWatch(call, prefixWatch("patient/0/"))
	must(t, err)
	giveUpAndWatchAnother(t, c, call)
}

// The link is quick, but the thread that takes the responses is in a callback for longer than the timeout.
func TestAPythonWatchThatWasGivenUpDuringACallbackIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	// A keeper that is slow to answer sees the second request in time.
	for range 10 {
		giveUpAndWatchAnother(t, c, callAs(t, pythonAgent, identity, c.Keepers()[0]))
	}
}

func giveUpAndWatchAnother(t *testing.T, c *cluster.Cluster, call pb.Watch_WatchClient) {
	must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: prefixWatch("patient/1/")}}))
	time.Sleep(300 * time.Millisecond)
	// Like the package, this takes the next `created` for that of the second watch.
	second, err := createWatch(call, prefixWatch("patient/2/"))
	_, putErr := connect(t, c, c.Keepers()[0]).Put(patiently(t), "patient/1/allergy", "penicillin")
	must(t, putErr)
	for err == nil {
		var told *pb.WatchResponse
		if told, err = call.Recv(); err == nil && told.WatchId == second.WatchId && len(told.Events) > 0 {
			t.Fatalf("the watch on patient/2/ was told of %s", told.Events[0].Kv.Key)
		}
	}
	if status.Code(err) != codes.Unavailable {
		t.Error("the call ended with", err)
	}
}

// Both requests were queued while it was connecting, and a busy thread holds up the second.
func TestAPythonWatchThatWasGivenUpWhileConnectingIsNotTakenForTheNext(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	connection, err := grpc.NewClient(c.Keepers()[0].Client, grpc.WithUserAgent(pythonAgent), grpc.WithTransportCredentials(credentials.NewTLS(identity)))
	must(t, err)
	defer connection.Close()
	connection.Connect()
	time.Sleep(time.Second) // as if the link stalled just after the handshake
	began := time.Now()
	call, err := pb.NewWatchClient(connection).Watch(patiently(t))
	must(t, err)
	_, err = createWatch(call, prefixWatch("patient/1/"))
	must(t, err)
	// A request that comes before `created` ends the call, as the tests above show.
	if took := time.Since(began); took < 250*time.Millisecond {
		t.Errorf("the second request had only %v to arrive", took)
	}
}

// The package has one table of ids for all its calls, so cancelling an old watch must not hit a new one.
func TestPythonWatchesOfSeparateCallsHaveSeparateIds(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	used := map[int64]bool{}
	for _, keeper := range slices.Concat(c.Keepers(), c.Keepers()) {
		created, err := createWatch(callAs(t, pythonAgent, identity, keeper), prefixWatch("patient/1/"))
		must(t, err)
		if used[created.WatchId] {
			t.Fatal("two calls had a watch with the id", created.WatchId)
		}
		used[created.WatchId] = true
	}
}

// A batchingConn sends what is written within 10 ms as one piece.
type batchingConn struct {
	net.Conn
	lock sync.Mutex
	held []byte
}

func (c *batchingConn) Write(bytes []byte) (int, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.held == nil {
		time.AfterFunc(10*time.Millisecond, func() {
			c.lock.Lock()
			defer c.lock.Unlock()
			_, _ = c.Conn.Write(c.held)
			c.held = nil
		})
	}
	c.held = append(c.held, bytes...)
	return len(bytes), nil
}

// Each request arrives together with the answer to the ping that went ahead of the last `created`.
func TestPythonWatchesThatAreMadeInTurnAreAllServed(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	call := callAs(t, pythonAgent, identity, c.Keepers()[0], grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &batchingConn{Conn: conn}, err
	}))
	const watches = 30
	for range watches {
		_, err := createWatch(call, prefixWatch("patient/1/"))
		must(t, err)
	}
	_, err = connect(t, c, c.Keepers()[0]).Put(patiently(t), "patient/1/allergy", "penicillin")
	must(t, err)
	for range watches {
		if told, err := call.Recv(); err != nil || len(told.Events) != 1 {
			t.Fatalf("a watch was told %v, %v", told, err)
		}
	}
}

// jetcd resumes from the revision in `created`, if that is later than its start. The call may end right after it.
func TestAJavaWatchThatIsResumedAfterCreatedSkipsNothing(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	identity, err := c.TLS("client")
	must(t, err)
	first, err := client.Put(patiently(t), "drug", "stop")
	must(t, err)
	last, err := client.Put(patiently(t), "drug", "later")
	must(t, err)
	watch := &pb.WatchCreateRequest{Key: []byte("drug"), StartRevision: first.Header.Revision}
	var call pb.Watch_WatchClient
	for _, keeper := range c.Keepers() {
		call = callAs(t, javaAgent, identity, keeper)
		created, err := createWatch(call, watch)
		must(t, err)
		watch.StartRevision = max(watch.StartRevision, created.Header.Revision)
	}
	if told, err := call.Recv(); err != nil || told.Events[0].Kv.ModRevision != first.Header.Revision {
		t.Errorf("a watch from %d was resumed at %d, and told %v, %v", first.Header.Revision, watch.StartRevision, told, err)
	}
	for _, watch.StartRevision = range []int64{0, last.Header.Revision + 5} {
		if told, err := createWatch(call, watch); err != nil || told.Header.Revision != last.Header.Revision {
			t.Errorf("a watch from %d, which has no backlog, was told %v, %v", watch.StartRevision, told, err)
		}
	}
}

// Python's etcd3aio and Node's etcd3 resume after the revision in `created`. The call may end right after it.
func TestAWatchThatIsResumedOnePastCreatedSkipsNothing(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	identity, err := c.TLS("client")
	must(t, err)
	first, err := client.Put(patiently(t), "drug", "stop")
	must(t, err)
	last, err := client.Put(patiently(t), "drug", "later")
	must(t, err)
	for _, agent := range []string{asyncAgent, nodeAgent} {
		for _, start := range []int64{0, first.Header.Revision, last.Header.Revision + 5} {
			created, err := createWatch(callAs(t, agent, identity, c.Keepers()[0]), &pb.WatchCreateRequest{Key: []byte("drug"), StartRevision: start})
			must(t, err)
			if resumed := created.Header.Revision + 1; resumed != cmp.Or(start, last.Header.Revision+1) {
				t.Errorf("%s would resume a watch from %d at %d", agent, start, resumed)
			}
		}
	}
}

// jetcd has a call for each watch, and never resets one. A connection has room for 512.
func TestCallsThatTheirClientHasClosedGiveBackTheirRoom(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity, err := c.TLS("client")
	must(t, err)
	for _, agent := range []string{javaAgent, "other"} {
		connection, err := grpc.NewClient(c.Keepers()[0].Client, grpc.WithUserAgent(agent), grpc.WithTransportCredentials(credentials.NewTLS(identity)))
		must(t, err)
		defer connection.Close()
		for number := range 600 {
			call, err := pb.NewWatchClient(connection).Watch(patiently(t))
			must(t, err)
			created, err := createWatch(call, prefixWatch("patient/7/"))
			must(t, err)
			// It sends no cancellation if it is closed before it has had `created`.
			cancels := agent != javaAgent || number%2 == 0
			if cancels {
				must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: created.WatchId}}}))
			}
			must(t, call.CloseSend())
			if cancels {
				if told, err := call.Recv(); err != nil || !told.Canceled {
					t.Fatalf("a cancellation by %s was answered with %v, %v", agent, told, err)
				}
			}
			if _, err = call.Recv(); agent == javaAgent && status.Code(err) != codes.FailedPrecondition || agent != javaAgent && err != io.EOF {
				t.Fatalf("call %d of %s ended with %v", number, agent, err)
			}
		}
	}
}

// Go's client resumes a watch from now on at the revision in `created`, not after it.
func TestAWatchFromNowIsResumedAtACompactedDelete(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[2]
	client := connect(t, c, keeper)
	_, err := client.Put(patiently(t), "other", "")
	must(t, err)
	deleted, err := client.Delete(patiently(t), "other")
	must(t, err)
	_, err = client.Compact(patiently(t), deleted.Header.Revision)
	must(t, err)
	time.Sleep(time.Second) // for the sweep
	events := client.Watch(patiently(t), "alert")
	must(t, keeper.Stop(syscall.SIGTERM))
	must(t, cluster.Nodes{keeper}.Start())
	must(t, c.AwaitHealthy())
	_, err = connect(t, c, keeper).Put(patiently(t), "alert", "")
	must(t, err)
	for told := range events {
		if must(t, told.Err()); len(told.Events) > 0 {
			return
		}
	}
	t.Error("the watch ended without its event")
}

// K113. gRPC's own library would add its name to the user agent.
func TestAWatchOfAnUnknownLibraryIsAnsweredCautiously(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	put, err := connect(t, c, c.Keepers()[0]).Put(patiently(t), "k", "")
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: identity, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	var requests []byte
	for _, watch := range []*pb.WatchCreateRequest{{Key: []byte("quiet"), StartRevision: put.Header.Revision}, {Key: []byte("z"), RangeEnd: []byte("a")}} {
		message, err := (&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}}).Marshal()
		must(t, err)
		requests = slices.Concat(requests, []byte{0, 0, 0, 0, byte(len(message))}, message)
	}
	request, err := http.NewRequestWithContext(patiently(t), "POST", "https://"+c.Keepers()[0].Client+"/etcdserverpb.Watch/Watch", bytes.NewReader(requests))
	must(t, err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "User-Agent": {"a-proxy/1.0"}}
	response, err := client.Do(request)
	must(t, err)
	defer response.Body.Close()
	told, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(response.Trailer.Get("Grpc-Message"), "empty") || !bytes.Contains(told, []byte("range is empty")) {
		t.Errorf("a refusal was not both sent and made the call's error: %q, %v, %v", told, response.Trailer, err)
	}
	var created pb.WatchResponse
	if must(t, created.Unmarshal(told[5:5+told[4]])); created.Header.Revision+1 != put.Header.Revision {
		t.Errorf("a watch from %d could be resumed after %d", put.Header.Revision, created.Header.Revision)
	}
}
