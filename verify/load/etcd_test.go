// The load and the checker, tried on real etcd: they must pass it through a crash, and must catch
// it when it is made to forget or to lie.

package load

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
)

func TestEtcdPassesThroughACrash(t *testing.T) {
	if err := crashEtcd(t, false, nil); err != nil {
		t.Fatal(err)
	}
}

func TestEtcdThatLostItsDiskIsCaught(t *testing.T) {
	expect(t, crashEtcd(t, true, nil), "not linearizable")
}

func TestOneFlippedBitIsCaught(t *testing.T) {
	expect(t, crashEtcd(t, false, func(kv clientv3.KV) clientv3.KV { return bitFlipper{kv} }), "corrupt answer")
}

func TestWriteAppliedTwiceIsCaught(t *testing.T) {
	expect(t, crashEtcd(t, false, func(kv clientv3.KV) clientv3.KV { return resender{kv} }), "not linearizable")
}

type bitFlipper struct{ clientv3.KV }

func (b bitFlipper) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	response, err := b.KV.Get(ctx, key, options...)
	if err == nil && len(response.Kvs) > 0 {
		value := response.Kvs[0].Value
		value[len(value)-1] ^= 1
	}
	return response, err
}

type resender struct{ clientv3.KV }

func (r resender) Put(ctx context.Context, key, value string, options ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	_, _ = r.KV.Put(ctx, key, value)
	return r.KV.Put(ctx, key, value, options...)
}

func expect(t *testing.T, err error, verdict string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), verdict) {
		t.Fatalf("got %v, want %q", err, verdict)
	}
}

// crashEtcd kills etcd under load, starts it again, and returns the checker's verdict.
func crashEtcd(t *testing.T, loseDisk bool, tamper func(clientv3.KV) clientv3.KV) error {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// etcd takes a socket's path only in the form host:port, relative to its working folder.
	dir := t.TempDir()
	t.Chdir(dir)
	start := func(data string) (kill func()) {
		etcd := exec.Command("etcd", "--data-dir", data, "--listen-peer-urls", "unix://peer:0",
			"--listen-client-urls", "unix://client:0", "--advertise-client-urls", "unix://client:0")
		etcd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(etcd.Start())
		kill = func() { _, _ = etcd.Process.Kill(), etcd.Wait() }
		t.Cleanup(kill)
		return kill
	}
	kill := start("data")
	client, err := cluster.Connect(nil, "unix://client:0")
	must(err)
	defer client.Close()
	servers, all := []clientv3.KV{client, client, client}, []int{0, 1, 2}
	if tamper != nil {
		servers[0] = tamper(client)
	}

	l := Start(servers, Light)
	defer l.Stop()
	must(l.AwaitSaves(all, 100, cluster.Patience))
	must(l.Fill(40, cluster.Patience))
	kill()
	must(os.Remove("client:0"))
	time.Sleep(2 * senderPatience)
	if loseDisk {
		start("empty")
	} else {
		start("data")
	}
	must(l.AwaitSaves(all, 100, cluster.Patience))
	l.Stop()
	must(l.ReadBack(all, cluster.Patience))
	return history.Check(l.History(), dir)
}
