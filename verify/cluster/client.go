// Stock etcd clients for a cluster.

package cluster

import (
	"crypto/tls"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// Client connects to the given keepers, or to all if none is given. The caller closes it.
func (c *Cluster) Client(keepers ...*Node) (*clientv3.Client, error) {
	if len(keepers) == 0 {
		keepers = c.Keepers()
	}
	identity, err := c.TLS("client")
	if err != nil {
		return nil, err
	}
	var endpoints []string
	for _, keeper := range keepers {
		endpoints = append(endpoints, "https://"+keeper.Client)
	}
	return Connect(identity, endpoints...)
}

// TLS trusts the cluster's CA and presents the certificate of "client" or of a named node.
func (c *Cluster) TLS(holder string) (*tls.Config, error) {
	return transport.TLSInfo{
		TrustedCAFile: c.PKI("ca.pem"),
		CertFile:      c.PKI(holder + ".pem"),
		KeyFile:       c.PKI(holder + "-key.pem"),
	}.ClientConfig()
}

// Connect makes a stock client for any etcd endpoints. It redials sooner than by default, so that
// a keeper is questioned in the first moments after a restart, when it knows least.
func Connect(identity *tls.Config, endpoints ...string) (*clientv3.Client, error) {
	const redial = 50 * time.Millisecond
	client, err := clientv3.New(clientv3.Config{
		Endpoints: endpoints,
		TLS:       identity,
		Logger:    zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: redial, Multiplier: 1, MaxDelay: redial},
			MinConnectTimeout: 20 * time.Second,
		})},
	})
	if err == nil {
		client.Watcher = unawaitedWatcher{client.Watcher}
	}
	return client, err
}

// unawaitedWatcher closes in the background. The stock one can wait for ever if its call ended just
// after a watch was refused: see journal/tests-that-failed-now-and-then.md.
type unawaitedWatcher struct{ clientv3.Watcher }

func (w unawaitedWatcher) Close() error {
	go w.Watcher.Close()
	return nil
}
