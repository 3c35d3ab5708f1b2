// Package compat checks that stock etcd clients cannot tell blindlog from etcd.
package compat

import (
	"context"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"blindlog/verify/cluster"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// patient lets a call wait for a server that is starting, and send or get messages of any size.
var patient = []grpc.CallOption{
	grpc.WaitForReady(true), grpc.MaxCallSendMsgSize(1 << 30), grpc.MaxCallRecvMsgSize(1 << 30),
}

// startEtcd runs the installed etcd, empty, on sockets in a folder of its own.
func startEtcd(t *testing.T, flags ...string) *clientv3.Client {
	const clients, peers = "clients:1", "peers:2"
	etcd := exec.Command("etcd", "--enable-grpc-gateway=false", "--heartbeat-interval=10",
		"--listen-client-urls=unix://"+clients, "--advertise-client-urls=unix://"+clients,
		"--listen-peer-urls=unix://"+peers, "--initial-advertise-peer-urls=unix://"+peers,
		"--initial-cluster=default=unix://"+peers)
	etcd.Args, etcd.Dir = append(etcd.Args, flags...), t.TempDir()
	etcd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, etcd.Start())
	t.Cleanup(func() {
		_ = etcd.Process.Kill()
		_ = etcd.Wait()
	})
	client, err := cluster.Connect(nil, "unix://"+filepath.Join(etcd.Dir, clients))
	must(t, err)
	t.Cleanup(func() { client.Close() })
	_, err = clientv3.RetryKVClient(client).Range(bounded(t), &pb.RangeRequest{Key: []byte("k")}, patient...)
	must(t, err)
	return client
}

func connect(t *testing.T, c *cluster.Cluster, keepers ...*cluster.Node) *clientv3.Client {
	client, err := c.Client(keepers...)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
