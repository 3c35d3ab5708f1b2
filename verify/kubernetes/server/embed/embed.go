// Package embed stands in for etcd's package of that name, and starts ten blindlog processes.
package embed

import (
	"net/url"
	"os"
	"strconv"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"blindlog/verify/cluster"
)

// Config has the fields that the tests set. StartEtcd ignores them, and fills in ClientTLSInfo.
type Config struct {
	Name, Dir, InitialCluster             string
	ListenPeerUrls, AdvertisePeerUrls     []url.URL
	ListenClientUrls, AdvertiseClientUrls []url.URL
	UnsafeNoFsync                         bool
	QuotaBackendBytes                     int64
	WatchProgressNotifyInterval           time.Duration
	ZapLoggerBuilder                      any
	ClientTLSInfo                         transport.TLSInfo
}

func NewConfig() *Config                             { return &Config{} }
func NewZapLoggerBuilder(any) any                    { return nil }
func (*Config) InitialClusterFromName(string) string { return "" }

type Etcd struct{ Server Server }

type Server struct{ running *cluster.Cluster }

// StartEtcd starts a cluster like one from `blindlog init`, with $BLINDLOG_SHARDS shards.
func StartEtcd(config *Config) (*Etcd, error) {
	shards, err := strconv.Atoi(os.Getenv("BLINDLOG_SHARDS"))
	if err != nil {
		return nil, err
	}
	c, err := cluster.Start(cluster.Options{AsInit: true, Shards: shards})
	if err != nil {
		return nil, err
	}
	config.ClientTLSInfo = transport.TLSInfo{TrustedCAFile: c.PKI("ca.pem"), CertFile: c.PKI("client.pem"), KeyFile: c.PKI("client-key.pem")}
	return &Etcd{Server{c}}, nil
}

func (e *Etcd) Close()                      { e.Server.Stop() }
func (*Etcd) Err() <-chan error             { return closed[error]() }
func (Server) ReadyNotify() <-chan struct{} { return closed[struct{}]() }
func (s Server) Cluster() Server            { return s }

func (s Server) Stop() {
	s.running.Stop()
	_ = os.RemoveAll(s.running.Dir)
}

func (s Server) ClientURLs() (urls []string) {
	for _, keeper := range s.running.Keepers() {
		urls = append(urls, "https://"+keeper.Client)
	}
	return urls
}

func closed[T any]() <-chan T {
	channel := make(chan T)
	close(channel)
	return channel
}
