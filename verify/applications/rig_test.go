// Package applications does what real applications do, on clusters like those from `blindlog init`.
package applications

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, try func(context.Context) error) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(20 * time.Millisecond) {
		err := try(bounded(t))
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func connect(t *testing.T, c *cluster.Cluster, keepers ...*cluster.Node) *clientv3.Client {
	identity, err := c.TLS("client")
	must(t, err)
	config := clientv3.Config{TLS: identity, Logger: zap.NewNop(), MaxCallSendMsgSize: 64 << 20}
	for _, keeper := range keepers {
		config.Endpoints = append(config.Endpoints, "https://"+keeper.Client)
	}
	client, err := clientv3.New(config)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// do repeats a request until it is answered. Its id has a write applied once.
func do(t *testing.T, client *clientv3.Client, op clientv3.Op) clientv3.OpResponse {
	t.Helper()
	return doAs(t, client, rand.Text(), op)
}

func doAs(t *testing.T, client *clientv3.Client, id string, op clientv3.Op) (answer clientv3.OpResponse) {
	t.Helper()
	await(t, func(ctx context.Context) (err error) {
		answer, err = client.Do(metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id), op)
		return err
	})
	return answer
}

func together(ops ...clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, ops, nil) }

func count(t *testing.T, client *clientv3.Client, prefix string) int64 {
	t.Helper()
	return do(t, client, clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Get().Count
}
