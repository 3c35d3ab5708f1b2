// Behind `etcd grpc-proxy`, which forwards no metadata but `token`.

package applications

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func throughProxy(t *testing.T, c *cluster.Cluster) *clientv3.Client {
	var endpoints []string
	for _, keeper := range c.Keepers() {
		endpoints = append(endpoints, "https://"+keeper.Client)
	}
	return startProxy(t, "--endpoints="+strings.Join(endpoints, ","),
		"--cacert="+c.PKI("ca.pem"), "--cert="+c.PKI("client.pem"), "--key="+c.PKI("client-key.pem"))
}

func startProxy(t *testing.T, flags ...string) *clientv3.Client {
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	proxy := exec.Command("etcd", "grpc-proxy", "start", "--listen-addr="+address, "--advertise-client-url="+address)
	proxy.Args = append(proxy.Args, flags...)
	proxy.Dir, proxy.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, proxy.Start())
	t.Cleanup(func() {
		_ = proxy.Process.Kill()
		_ = proxy.Wait()
	})
	client, err := cluster.Connect(nil, "http://"+address)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// withField sends it as the examples do.
func withField(ctx context.Context, name, value string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, name, value, "token", name+"="+value)
}

func patientInShard1(t *testing.T, client *clientv3.Client) string {
	first := do(t, client, clientv3.OpGet("unspread")).Get().Header.ClusterId
	for patient := 0; ; patient++ {
		if key := resource(patient, 0); do(t, client, clientv3.OpGet(key)).Get().Header.ClusterId != first {
			return key
		}
	}
}

// TB1
func TestAnIDPassesTheProxyInTheToken(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	proxied := throughProxy(t, c)
	for range 3 {
		await(t, func(ctx context.Context) error {
			_, err := proxied.Put(withField(ctx, "blindlog-request-id", "1"), "dose", "old")
			return err
		})
	}
	if version := do(t, proxied, clientv3.OpGet("dose")).Get().Kvs[0].Version; version != 1 {
		t.Errorf("a put with an id was applied %d times", version)
	}
}

// TB2: the proxy drops a Compact's shard, and afterwards calls the earlier revisions of all shards compacted.
func TestACompactBehindTheProxyCostsNoOtherShardItsHistory(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	direct := connect(t, c, c.Keepers()...)
	key, last := patientInShard1(t, direct), int64(0)
	for range 3 {
		do(t, direct, clientv3.OpPut("unspread", ""))
		last = do(t, direct, clientv3.OpPut(key, "")).Put().Header.Revision
	}
	proxied, plain := throughProxy(t, c), metadata.AppendToOutgoingContext(bounded(t), "blindlog-shard", "1")
	// This is refused, as compacted, once the proxy has connected and is known.
	<-proxied.Watch(bounded(t), "patient/", clientv3.WithPrefix())
	// Its calls go to each keeper in turn.
	for _, ctx := range []context.Context{plain, plain, plain, withField(bounded(t), "blindlog-shard", "1")} {
		if _, err := proxied.Compact(ctx, last); !strings.Contains(fmt.Sprint(err), "send it to a keeper itself") {
			t.Error("behind the proxy, a Compact got", err)
		}
	}
	_, err := direct.Compact(plain, last)
	must(t, err)
	_, inShard0 := proxied.Get(bounded(t), "unspread", clientv3.WithRev(last-1), clientv3.WithSerializable())
	_, inShard1 := direct.Get(bounded(t), key, clientv3.WithRev(last-1))
	if inShard0 != nil || !errors.Is(inShard1, rpctypes.ErrCompacted) {
		t.Errorf("after a Compact of shard 1, past reads got %v in shard 0, and %v in shard 1", inShard0, inShard1)
	}
}

// K196: the wait for a proxy's probe is a floor under every try, so one quicker try shows that there
// is none. A slow machine only needs more tries.
func TestACompactOfGosClientWaitsForNoProxy(t *testing.T) {
	t.Parallel()
	const waitForAProbe = 250 * time.Millisecond
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	await(t, func(ctx context.Context) error {
		fresh := connect(t, c, c.Keepers()[0])
		defer fresh.Close()
		start := time.Now()
		if _, err := fresh.Compact(ctx, math.MaxInt32); !errors.Is(err, rpctypes.ErrFutureRev) {
			return fmt.Errorf("a Compact of a future revision got %v", err)
		}
		if took := time.Since(start); took >= waitForAProbe {
			return fmt.Errorf("every Compact on a new connection waited, the last for %v", took)
		}
		return nil
	})
}

type compactsHeaders struct {
	etcdserverpb.UnimplementedKVServer
	seen chan metadata.MD
}

func (it *compactsHeaders) Compact(ctx context.Context, _ *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error) {
	headers, _ := metadata.FromIncomingContext(ctx)
	it.seen <- headers
	return &etcdserverpb.CompactionResponse{}, nil
}

// K196: a keeper relies on this, when it lets only such a Compact wait for the proxy's probe.
func TestTheProxysCompactLacksTheHeaderOfGosClient(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server, kv := grpc.NewServer(), &compactsHeaders{seen: make(chan metadata.MD, 1)}
	etcdserverpb.RegisterKVServer(server, kv)
	go server.Serve(listener)
	defer server.Stop()
	endpoint := "http://" + listener.Addr().String()
	direct, err := cluster.Connect(nil, endpoint)
	must(t, err)
	defer direct.Close()
	for _, client := range []*clientv3.Client{direct, startProxy(t, "--endpoints="+endpoint)} {
		_, err := client.Compact(bounded(t), 1)
		must(t, err)
		headers := <-kv.seen
		hasVersion := len(headers["client-api-version"]) > 0
		if hasVersion != (client == direct) || !strings.Contains(fmt.Sprint(headers["user-agent"]), "grpc-go") {
			t.Errorf("a Compact (direct: %v) had the headers %v", client == direct, headers)
		}
	}
}

// TB2: the proxy passes on no refusal of a watch.
func TestAWatchOfOneShardBehindTheProxyIsAnswered(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2, SpareKeeper: true})
	direct := connect(t, c, c.Keepers()...)
	do(t, direct, clientv3.OpPut(patientInShard1(t, direct), ""))
	// The watches are its first calls, which go to each keeper in turn. The last has no seat.
	proxied := throughProxy(t, c)
	for try := range 3 * len(c.Keepers()) {
		ctx, cancel := context.WithCancel(withField(bounded(t), "blindlog-shard", "1"))
		if told := <-proxied.Watch(ctx, "patient/", clientv3.WithRange(fmt.Sprint("patient0", try))); told.Err() == nil || ctx.Err() != nil {
			t.Fatalf("watch %d got no error", try)
		}
		cancel()
	}
	// Go's client is still told why, though it has the proxy's certificate.
	if told := <-direct.Watch(bounded(t), "patient/", clientv3.WithPrefix()); !strings.Contains(fmt.Sprint(told.Err()), "spans shards") {
		t.Error("without the proxy, the watch got", told.Err())
	}
}

// TB2: the proxy's probe goes to any keeper, and only those with a seat are told of it.
func TestAKeeperWithoutASeatKnowsTheProxy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2, SpareKeeper: true})
	member, outsider := connect(t, c, c.Keepers()[0]), connect(t, c, c.Named("keeper-spare"))
	do(t, outsider, clientv3.OpPut(patientInShard1(t, outsider), ""))
	probeAsTheProxy(t, member)
	expectCancellationForTheProxy(t, outsider, "patient/")
}

// TP9: the proxy tells nobody that a whole call was denied.
func TestTheWatchesOfARevokedProxyAreCancelled(t *testing.T) { revokeTheProxy(t, true) }

// TW6: the keepers have forgotten it, and its probe is denied too.
func TestTheWatchesOfAProxyThatWasAwayAtItsRevocationAreCancelled(t *testing.T) {
	revokeTheProxy(t, false)
}

func revokeTheProxy(t *testing.T, isKnown bool) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	text, err := os.ReadFile(c.Config())
	must(t, err)
	must(t, os.WriteFile(c.Config(), append(text, "\n[[client]]\nname = 'proxy'\nread = ['']\n"...), 0o644))
	command := func(words ...string) {
		_, err := c.Command(words...)
		must(t, err)
	}
	dial := func() *clientv3.Client {
		identity, err := c.TLS("proxy")
		must(t, err)
		client, err := cluster.Connect(identity, "https://"+c.Keepers()[0].Client)
		must(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	command("apply", "--yes")
	command("cert", "issue", "proxy")
	if isKnown {
		probeAsTheProxy(t, dial())
	}
	command("cert", "revoke", "proxy", "--yes")
	if !isKnown {
		told := <-dial().Watch(bounded(t), "__lostleader", clientv3.WithRev(math.MaxInt64-2))
		if !strings.Contains(fmt.Sprint(told.Err()), "permission denied") || told.Header.GetClusterId()+told.Header.GetRaftTerm() != 0 {
			t.Errorf("the probe got %v, with the header %v", told.Err(), told.Header.String())
		}
		// UD3: nor does it learn which shards exist.
		for _, shard := range []string{"0", "9"} {
			named := <-dial().Watch(withField(bounded(t), "blindlog-shard", shard), "__lostleader", clientv3.WithRev(math.MaxInt64-2))
			if fmt.Sprint(named.Err()) != fmt.Sprint(told.Err()) {
				t.Errorf("the probe of shard %s got %v", shard, named.Err())
			}
		}
	}
	expectCancellationForTheProxy(t, dial(), "k")
}

// TS1: as one with `--namespace app/` does.
func probeAsTheProxy(t *testing.T, client *clientv3.Client) {
	told := <-client.Watch(bounded(t), "app/__lostleader", clientv3.WithRev(math.MaxInt64-2), clientv3.WithCreatedNotify())
	must(t, told.Err())
}

func expectCancellationForTheProxy(t *testing.T, client *clientv3.Client, prefix string) {
	told := <-client.Watch(bounded(t), prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify())
	if told.CompactRevision == 0 {
		t.Error("the proxy would not pass on", told.Err())
	}
}

// What is open of TB1: the proxy drops an id that is not repeated in `token`.
func TestAPutWithOnlyThePlainIDIsAppliedOnceBehindTheProxy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	timesApplied := func(client *clientv3.Client, key string) int64 {
		for range 2 {
			await(t, func(ctx context.Context) error {
				_, err := client.Put(metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", key), key, "")
				return err
			})
		}
		return do(t, client, clientv3.OpGet(key)).Get().Kvs[0].Version
	}
	direct, err := c.Client(c.Keepers()...)
	must(t, err)
	defer direct.Close()
	if times := timesApplied(direct, "direct"); times != 1 {
		t.Fatalf("with no proxy, the record has version %d", times)
	}
	if times := timesApplied(throughProxy(t, c), "proxied"); times != 1 {
		t.Errorf("behind the proxy, a put with an id was applied %d times", times)
	}
}

// TH1: the proxy keeps each range's answer for later serializable ones, whatever their shards.
func TestAListOfOneShardDoesNotGetIntoTheProxysCache(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	proxied := throughProxy(t, c)
	key, list := patientInShard1(t, proxied), clientv3.OpGet("patient/", clientv3.WithPrefix())
	do(t, proxied, clientv3.OpPut(key, ""))
	for _, read := range []clientv3.Op{list, clientv3.OpTxn(nil, []clientv3.Op{list}, nil), clientv3.OpGet(key)} {
		if _, err := proxied.Do(withField(bounded(t), "blindlog-shard", "0"), read); !strings.Contains(fmt.Sprint(err), "through a proxy") {
			t.Error("a read of shard 0 got", err)
		}
	}
	if all := do(t, proxied, clientv3.OpGet("patient/", clientv3.WithPrefix(), clientv3.WithSerializable())).Get(); all.Count != 1 {
		t.Errorf("a list of all shards has %d records", all.Count)
	}
	_, err := proxied.Get(withField(bounded(t), "blindlog-shard", "1"), key)
	must(t, err)
}
