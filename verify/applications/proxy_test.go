// Behind `etcd grpc-proxy`, which forwards no metadata but `token`.

package applications

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func throughProxy(t *testing.T, c *cluster.Cluster) *clientv3.Client {
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	proxy := exec.Command("etcd", "grpc-proxy", "start", "--endpoints=https://"+c.Keepers()[0].Client, "--listen-addr="+address,
		"--advertise-client-url="+address, "--cacert="+c.PKI("ca.pem"), "--cert="+c.PKI("client.pem"), "--key="+c.PKI("client-key.pem"))
	proxy.Dir, proxy.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, proxy.Start())
	t.Cleanup(func() {
		_ = proxy.Process.Kill()
		_ = proxy.Wait()
	})
	client, err := cluster.Connect(nil, "http://"+address)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	do(t, client, clientv3.OpGet("k"))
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

// TB1 and TB2
func TestAnIDAndAShardPassTheProxyInTheToken(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	direct, proxied := connect(t, c, c.Keepers()...), throughProxy(t, c)
	key, last := patientInShard1(t, direct), int64(0)
	for range 3 {
		await(t, func(ctx context.Context) error {
			_, err := proxied.Put(withField(ctx, "blindlog-request-id", "1"), "dose", "old")
			return err
		})
		do(t, direct, clientv3.OpPut("unspread", ""))
		last = do(t, direct, clientv3.OpPut(key, "")).Put().Header.Revision
	}
	if version := do(t, direct, clientv3.OpGet("dose")).Get().Kvs[0].Version; version != 1 {
		t.Errorf("a put with an id was applied %d times", version)
	}
	_, err := proxied.Compact(withField(bounded(t), "blindlog-shard", "1"), last)
	must(t, err)
	_, inShard0 := direct.Get(bounded(t), "unspread", clientv3.WithRev(last-1))
	_, inShard1 := direct.Get(bounded(t), key, clientv3.WithRev(last-1))
	if inShard0 != nil || !errors.Is(inShard1, rpctypes.ErrCompacted) {
		t.Errorf("after a Compact of shard 1, past reads got %v in shard 0, and %v in shard 1", inShard0, inShard1)
	}
}

// What is open of TB2: the proxy passes on no refusal of a watch.
func TestAWatchOfOneShardBehindTheProxyIsAnswered(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	proxied := throughProxy(t, c)
	do(t, proxied, clientv3.OpPut(patientInShard1(t, proxied), ""))
	ctx, cancel := context.WithTimeout(withField(t.Context(), "blindlog-shard", "1"), 5*time.Second)
	defer cancel()
	if <-proxied.Watch(ctx, "patient/", clientv3.WithPrefix(), clientv3.WithRev(1)); ctx.Err() != nil {
		t.Error("the watch got neither an event nor an error")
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
