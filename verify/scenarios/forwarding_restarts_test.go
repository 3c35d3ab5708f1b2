// Restarts fail no put that goes through a keeper which is no member of its shard.

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// putThroughout has eight writers put new keys from before `action` until it has returned.
func putThroughout(t *testing.T, client *clientv3.Client, valueBytes int, action func()) {
	var writers errgroup.Group
	var puts atomic.Int64
	var isOver atomic.Bool
	defer isOver.Store(true)
	value := strings.Repeat("v", valueBytes)
	for range 8 {
		writers.Go(func() error {
			for ; !isOver.Load(); time.Sleep(20 * time.Millisecond) {
				put, err := client.Put(patiently(t), fmt.Sprint("k", puts.Add(1)), value, clientv3.WithPrevKV())
				if err != nil {
					return err
				}
				if put.PrevKv != nil {
					return errors.New("a put was applied twice")
				}
			}
			return nil
		})
	}
	time.Sleep(2 * time.Second)
	action()
	isOver.Store(true)
	must(t, writers.Wait())
}

func TestRestartingADistantKeeperOfNoShardFailsNoPut(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	members, distant := c.Keepers()[:3], c.Keepers()[3:]
	c.Lag(distant, members, 75*time.Millisecond)
	c.Lag(members, distant, 75*time.Millisecond)
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	putThroughout(t, client, 1, func() {
		must(t, distant[0].Stop(syscall.SIGTERM))
		must(t, distant.Start())
		must(t, c.AwaitHealthy())
		time.Sleep(2 * time.Second)
	})
}

// Each put is on the link for 0.4 s.
func TestStoppingALeaderFailsNoPutThatIsOnItsWayThere(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	members, distant := c.Keepers()[:3], c.Keepers()[3:]
	c.Throttle(distant, members, 20e6/8)
	leader, err := c.Leader()
	must(t, err)
	putThroughout(t, connect(t, c, distant[0]), 1e6, func() {
		began := time.Now()
		must(t, leader.Stop(syscall.SIGTERM))
		took := time.Since(began)
		t.Logf("it stopped in %v", took)
		if took > 5*time.Second {
			t.Error("that is over five seconds")
		}
	})
}

// K155. The last member has no quorum, so both calls wait in its queue when it is stopped. Clients take
// UNAVAILABLE to another keeper, and would give up on `too many requests`.
func TestAStopIsNoOverloadToLeaseCallsOrForwardedPuts(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true, Tuning: map[string]any{"request_timeout": "60s"}})
	leader, err := c.Leader()
	must(t, err)
	last, outsider := c.Keepers()[:3].Except(leader)[0], c.Keepers()[3]
	identity, err := c.TLS("client")
	must(t, err)
	// A stock client would send the calls again.
	dial := func(keeper *cluster.Node) *grpc.ClientConn {
		connection, err := grpc.NewClient(keeper.Client, grpc.WithTransportCredentials(credentials.NewTLS(identity)))
		must(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	kv, leases := pb.NewKVClient(dial(outsider)), pb.NewLeaseClient(dial(last))
	calls := map[string]func() error{
		"a forwarded put": func() error {
			_, err := kv.Put(patiently(t), &pb.PutRequest{Key: []byte("k")})
			return err
		},
		"a grant": func() error {
			_, err := leases.LeaseGrant(patiently(t), &pb.LeaseGrantRequest{TTL: 60})
			return err
		},
	}
	for _, call := range calls {
		must(t, call())
	}
	for _, node := range c.Keepers()[:3].Except(last).And(c.Acceptors()...) {
		node.Stop(syscall.SIGKILL)
	}
	time.Sleep(time.Second) // for the leader's heartbeat to age

	const each = 10
	var refusals sync.WaitGroup
	for name, call := range calls {
		for range each {
			refusals.Go(func() {
				if err := call(); status.Code(err) != codes.Unavailable {
					t.Errorf("%s got %v", name, err)
				}
			})
		}
	}
	defer refusals.Wait()
	for ctx := patiently(t); ; time.Sleep(20 * time.Millisecond) {
		must(t, ctx.Err())
		if queued, _ := last.Metric("queued_writes"); queued > each {
			break
		}
	}
	must(t, last.Stop(syscall.SIGTERM))
}
