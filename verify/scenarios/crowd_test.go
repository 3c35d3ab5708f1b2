// Connections that carry all the calls that they may.

package scenarios

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"blindlog/verify/cluster"
	"blindlog/verify/crowded"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const connectionCalls = 2048

// The campaign has all of the crowd's scripts.
func TestACrowdLosesTwoLeadersInARow(t *testing.T) {
	_, err := trial.Run(trial.Options{Tuning: crowded.Tuning, Load: load.Light}, func(t *trial.Trial) {
		crowded.During(t, crowded.SuccessorIsLostToo)
	})
	if err != nil {
		t.Error(err)
	}
}

// Its calls make the keeper spread its connections over threads, and its watch stays where it began.
func TestARevokedClientIsCutOffInMidFlood(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		leader, chart := t.Leader(), t.Partitions[0]+"chart"
		ward := admitWard(t, t.Keepers().Except(leader)[0])
		defer ward.Close()
		watch := openWatch(t, ward)
		flooding, stop := context.WithCancel(context.Background())
		defer stop()
		var isRevoked, isServedLate atomic.Bool
		var served atomic.Int64
		for caller := range connectionCalls {
			op := []clientv3.Op{clientv3.OpGet(chart), clientv3.OpPut(chart+"/notes", "")}[caller%2]
			go func() {
				for flooding.Err() == nil {
					isLate := isRevoked.Load()
					if _, err := ward.Do(flooding, op); err != nil {
						time.Sleep(time.Second)
					} else if served.Add(1); isLate {
						isServedLate.Store(true)
					}
				}
			}()
		}
		t.Eventually(func() error {
			if served.Load() < 5*connectionCalls {
				return errors.New("the flood is not being served")
			}
			return nil
		})
		t.Must(firstAdministrator(t).run("cert", "revoke", "ward"))
		isRevoked.Store(true)
		t.Put(leader, chart, "late")
		t.Require(!saysAnything(watch, trial.SeveralElections), "a watch was sent an event after its key was revoked")
		t.Require(!isServedLate.Load(), "a call that began after the revocation was served")
	})
}

// An application that hangs has asked for records of 60 KB, and takes none of them.
func TestUnreadResponsesDoNotPileUp(t *testing.T) {
	t.Parallel()
	const connections, bytesMax = 8, 64 << 20 // each
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	if err != nil {
		t.Fatal(err)
	}
	ctx, healthy := patiently(t), connect(t, c, leader)
	if _, err := healthy.Put(ctx, "scan", strings.Repeat("x", 60_000)); err != nil {
		t.Fatal(err)
	}
	before, _ := leader.Usage()
	var hang sync.RWMutex
	var clients []*clientv3.Client
	for range connections {
		client := connectHangable(t, c, leader, &hang)
		if _, err := client.Get(ctx, "scan"); err != nil {
			t.Fatal(err)
		}
		clients = append(clients, client)
	}
	hang.Lock()
	defer hang.Unlock()
	for _, client := range clients {
		for range connectionCalls {
			go func() { _, _ = client.Get(ctx, "scan") }()
		}
	}
	time.Sleep(trial.SeveralElections)
	if _, err := healthy.Get(ctx, "scan"); err != nil {
		t.Error(err)
	}
	checkLeaderIsSmall(t, leader, before.PeakBytes+connections*bytesMax)
}

// connectHangable makes a client that takes in nothing while `hang` is locked.
func connectHangable(t *testing.T, c *cluster.Cluster, keeper *cluster.Node, hang *sync.RWMutex) *clientv3.Client {
	identity, err := c.TLS("client")
	if err != nil {
		t.Fatal(err)
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", keeper.Client)
		return hangable{conn, hang}, err
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + keeper.Client}, TLS: identity,
		Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

type hangable struct {
	net.Conn
	hang *sync.RWMutex
}

func (c hangable) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.hang.RLock()
	defer c.hang.RUnlock()
	return n, err
}
