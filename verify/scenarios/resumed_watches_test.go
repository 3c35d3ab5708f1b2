package scenarios

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"blindlog/verify/cluster"
)

// For Node, most of these are created before their shard has been asked about them.
func TestManyWatchesThatAreResumedInTurnEachGetTheirOwnAnswer(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	var revisions []int64
	for number := range 4 {
		put, err := client.Put(patiently(t), "k", fmt.Sprint(number))
		must(t, err)
		revisions = append(revisions, put.Header.Revision)
	}
	_, err := client.Compact(patiently(t), revisions[1])
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	for _, agent := range []string{"etcdctl", nodeAgent} {
		resumeInTurn(t, callAs(t, agent, identity, c.Keepers()[1]), revisions, 1)
	}
	// These share a read, since each is asked for before the last is created.
	resumeInTurn(t, callAs(t, "etcdctl", identity, c.Keepers()[1]), revisions, 100)
}

func resumeInTurn(t *testing.T, call pb.Watch_WatchClient, revisions []int64, atOnce int64) {
	owed := map[int64][]int64{} // by watch, the revisions that it has yet to be told
	receive := func() *pb.WatchResponse {
		told, err := call.Recv()
		must(t, err)
		rest := owed[told.WatchId]
		if told.Canceled {
			if len(rest) != len(revisions) || told.CompactRevision != revisions[1] {
				t.Fatalf("a watch that is owed %v was told %v", rest, told)
			}
			rest = nil
		}
		for _, event := range told.Events {
			if len(rest) == 0 || rest[0] < revisions[1] || event.Kv.ModRevision != rest[0] {
				t.Fatalf("a watch that is owed %v was told %v", rest, told)
			}
			rest = rest[1:]
		}
		if owed[told.WatchId] = rest; len(rest) == 0 {
			delete(owed, told.WatchId)
		}
		return told
	}
	for id := int64(1); id <= 400; id++ {
		owed[id] = revisions[id%4:]
		create := &pb.WatchCreateRequest{Key: []byte("k"), WatchId: id, StartRevision: owed[id][0]}
		must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		for created := int64(0); id%atOnce == 0 && created < atOnce; {
			if receive().Created {
				created++
			}
		}
	}
	for len(owed) > 0 {
		receive()
	}
}

func TestJSONThatIsSentToAStreamingMethodGetsAnHTTPError(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	// A keeper is in service a moment before its port opens, and only gRPC waits for that.
	_, err := connect(t, c, c.Keepers()[0]).Get(patiently(t), "k")
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: identity, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	for _, method := range []string{"Watch/Watch", "KV/RangeStream"} {
		for _, body := range []string{`{"create_request": {"key": "aw=="}}`, "{}", ""} {
			response, err := client.Post("https://"+c.Keepers()[0].Client+"/etcdserverpb."+method, "application/grpc", strings.NewReader(body))
			must(t, err)
			text, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode < 400 || !strings.Contains(string(text), "not gRPC") {
				t.Errorf("%q to %s got %s: %s", body, method, response.Status, text)
			}
		}
	}
}

// K114
func TestCreatedIsNeverBelowAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(patiently(t), grpc.WaitForReady(true))
	must(t, err)
	for range 40 {
		put, err := client.Put(patiently(t), "k", "")
		must(t, err)
		created, err := createWatch(call, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: 1})
		if must(t, err); created.Header.Revision < put.Header.Revision {
			t.Fatalf("after a put at %d, a watch was created at %d", put.Header.Revision, created.Header.Revision)
		}
	}
}

// W6, open for Go's client. With a round trip for each watch, the lag alone makes 25 s.
func TestAThousandWatchesOfGosClientResumeQuicklyAcrossAWAN(t *testing.T) {
	t.Parallel()
	const watches, lag, limit = 1000, 25 * time.Millisecond, 5 * time.Second
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	put, err := client.Put(patiently(t), "k", "")
	must(t, err)
	call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(patiently(t))
	must(t, err)
	c.Lag(c.Keepers(), c.Nodes, lag)
	began := time.Now()
	for number := range watches {
		told, err := createWatch(call, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: put.Header.Revision})
		if must(t, err); !told.Created || told.Canceled {
			t.Fatalf("a watch was told %v", told)
		}
		if time.Since(began) > limit {
			t.Fatalf("watches resume too slowly: %d of %d in %v", number, watches, limit)
		}
	}
}
