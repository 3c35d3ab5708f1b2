// Watches behind etcd's own proxy, which shares one watch among its clients and always asks for prev_kv.

package scenarios

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func throughGRPCProxy(t *testing.T, c *cluster.Cluster, endpoint string) *clientv3.Client {
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	proxy := exec.CommandContext(t.Context(), "etcd", "grpc-proxy", "start", "--endpoints", endpoint, "--data-dir", t.TempDir(),
		"--listen-addr", address, "--advertise-client-url", address,
		"--cacert", c.PKI("ca.pem"), "--cert", c.PKI("client.pem"), "--key", c.PKI("client-key.pem"))
	must(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // the context has killed it
	client, err := clientv3.NewFromURL(address)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// TB11: the proxy would join later clients to a watch that was cancelled because a revision was too large.
func TestALaterWatchBehindTheProxyGetsEventsAfterAHugeRevision(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	member := connect(t, c, c.Keepers()[0])
	proxied := throughGRPCProxy(t, c, connect(t, c, c.Named("keeper-spare")).Endpoints()[0])
	for i := range 49 {
		_, err := member.Put(patiently(t), fmt.Sprint("k", i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	watch := func() clientv3.WatchChan {
		told := proxied.Watch(patiently(t), "k", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		if first := <-told; !first.Created {
			t.Fatal("the proxy made no watch:", first.Err())
		}
		return told
	}
	earlier := watch()
	// Unlike the stock client, this one keeps its watch open once that is cancelled.
	call, err := pb.NewWatchClient(proxied.ActiveConnection()).Watch(t.Context())
	must(t, err)
	must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l")}}}))
	_, err = call.Recv()
	must(t, err)
	_, err = member.Delete(patiently(t), "k", clientv3.WithPrefix())
	must(t, err)
	if told := <-earlier; len(told.Events) == 0 && told.Err() == nil {
		t.Fatal("the first watch ended in silence")
	}
	later := watch()
	_, err = member.Put(patiently(t), "k", "new")
	must(t, err)
	select {
	case <-later:
	case <-time.After(5 * time.Second):
		t.Fatal("the later watch is told nothing")
	}
}

// TP7: and so it would to one that was cancelled as compacted.
func TestALaterWatchBehindTheProxyGetsEventsAfterACompactedOne(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	proxied := throughGRPCProxy(t, c, client.Endpoints()[0])
	for range 4 {
		_, err := client.Put(patiently(t), "k", "old")
		must(t, err)
	}
	_, err := proxied.Compact(patiently(t), 5)
	must(t, err)
	// Like Node's, this client keeps its watch open once that is cancelled.
	call, err := pb.NewWatchClient(proxied.ActiveConnection()).Watch(t.Context())
	must(t, err)
	must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: 2}}}))
	for told := (&pb.WatchResponse{}); told.GetCompactRevision() == 0; must(t, err) {
		told, err = call.Recv()
	}
	later := proxied.Watch(patiently(t), "k", clientv3.WithRev(6), clientv3.WithCreatedNotify())
	<-later
	_, err = client.Put(patiently(t), "k", "new")
	must(t, err)
	if told := <-later; len(told.Events) == 0 {
		t.Fatal("the later watch is told nothing:", told.Err())
	}
}

// K113: jetcd and Node's etcd3 resume by the header of `created`, behind any proxy too.
func TestCreatedIsBelowTheBacklogOfAWatchThatMayHaveComeThroughAProxy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	proxied := throughGRPCProxy(t, c, client.Endpoints()[0])
	first, err := client.Put(patiently(t), "k", "")
	must(t, err)
	last, err := client.Put(patiently(t), "other", "")
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	// It has grpc-go's agent and nothing else, as a proxy that is written with that does.
	bare := callAs(t, "", identity, c.Keepers()[0])
	for _, watch := range []struct {
		key     string
		created int64
	}{{"quiet", last.Header.Revision}, {"k", first.Header.Revision - 1}} {
		created, err := createWatch(bare, &pb.WatchCreateRequest{Key: []byte(watch.key), StartRevision: first.Header.Revision})
		if must(t, err); created.Header.Revision != watch.created {
			t.Errorf("a watch of %s was created at %d, not %d", watch.key, created.Header.Revision, watch.created)
		}
	}
	// Keepers know the proxy by this watch.
	for ctx, trail := patiently(t), ""; !strings.Contains(trail, `"Watch"`); must(t, ctx.Err()) {
		trail, _ = c.Command("audit", "--prefix=__lostleader")
	}
	told := <-proxied.Watch(patiently(t), "k", clientv3.WithRev(first.Header.Revision), clientv3.WithCreatedNotify())
	if !told.Created || told.Header.Revision >= first.Header.Revision {
		t.Errorf("behind etcd's proxy, a watch from %d was told %v", first.Header.Revision, told)
	}
}

// UG2: the proxy joins a cancelled watch to a live one of its range. It does so in the background, and may skip it.
func TestACancelledWatchBehindTheProxyGetsNoEvents(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	proxied := throughGRPCProxy(t, c, client.Endpoints()[0])
	for range 4 {
		_, err := client.Put(patiently(t), "old", "")
		must(t, err)
	}
	_, err := proxied.Compact(patiently(t), 5)
	must(t, err)
	for round := range 50 {
		key := fmt.Sprint("k", round)
		call, err := pb.NewWatchClient(proxied.ActiveConnection()).Watch(patiently(t))
		must(t, err)
		cancelled := map[int64]bool{}
		await := func(isAwaited func(*pb.WatchResponse) bool) {
			// The live watch can also be joined to the other, and be cancelled with it.
			for len(cancelled) < 2 {
				told, err := call.Recv()
				if must(t, err); cancelled[told.WatchId] && len(told.Events) > 0 {
					t.Fatal("a cancelled watch got an event")
				}
				if told.CompactRevision != 0 {
					cancelled[told.WatchId] = true
				}
				if isAwaited(told) {
					return
				}
			}
		}
		for _, start := range []int64{0, 2} {
			must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
				CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), StartRevision: start}}}))
			await(func(told *pb.WatchResponse) bool { return start == 0 || told.CompactRevision != 0 })
		}
		for range 10 {
			_, err := client.Put(patiently(t), key, "")
			must(t, err)
			await(func(told *pb.WatchResponse) bool { return len(told.Events) > 0 })
		}
	}
}
