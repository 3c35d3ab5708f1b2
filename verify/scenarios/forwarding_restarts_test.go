// Restarts fail no put that goes through a keeper which is no member of its shard.

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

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
