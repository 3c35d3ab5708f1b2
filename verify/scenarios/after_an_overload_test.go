package scenarios

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// A standby gets 100 small puts and one of 1 MiB each second. Its link is capped for three seconds.
func TestRefusalsEndWithTheirCause(t *testing.T) {
	requireRefusalsToEnd(t, cluster.Uplink{}, 10*time.Millisecond, 1000, 1000)
}

// The same at half the pace, with puts of 8 KB and some of 150 KiB, on a link that this about half fills.
func TestRefusalsOnASlowLinkEndWithTheirCause(t *testing.T) {
	requireRefusalsToEnd(t, cluster.Uplink{BytesPerSecond: 20 * mbit}, 20*time.Millisecond, 8000, 150<<10)
}

func requireRefusalsToEnd(t *testing.T, usual cluster.Uplink, pause time.Duration, smallBytes, mediumBytes int) {
	t.Parallel()
	const capAt, liftAt, calmAt, endAt = 2 * time.Second, 5 * time.Second, 10 * time.Second, 18 * time.Second
	c := clusterInMemory(t, cluster.Options{WAN: true})
	leader, err := c.Leader()
	if err != nil {
		t.Fatal(err)
	}
	standby := c.Keepers().Except(leader)[1:]
	small, large := servedClient(t, c, standby[0]), servedClient(t, c, standby[0])
	standby.Shape(usual)
	time.AfterFunc(capAt, func() { standby.Shape(cluster.Uplink{BytesPerSecond: 400 << 10}) })
	time.AfterFunc(liftAt, func() { standby.Shape(usual) })

	var puts sync.WaitGroup
	var refused, lastRefused atomic.Int64
	smallValue, mediumValue, largeValue, began := thinValue(smallBytes), thinValue(mediumBytes), thinValue(1<<20), time.Now()
	for i := 0; time.Since(began) < endAt; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * pause)))
		client, value, isCalm := small, smallValue, time.Since(began) > calmAt
		if i%100 == 0 {
			client, value = large, largeValue
		} else if i%20 == 19 {
			value = mediumValue
		}
		puts.Go(func() {
			if err := thinPut(client, fmt.Sprint("k", i), value); errors.Is(err, rpctypes.ErrTooManyRequests) {
				lastRefused.Store(int64(i))
				if isCalm {
					refused.Add(1)
				}
			}
		})
	}
	puts.Wait()
	t.Logf("the last put to be refused was due at %v", time.Duration(lastRefused.Load())*pause)
	if refused.Load() > 0 {
		t.Errorf("%d puts were refused over 5 s after the cap was lifted", refused.Load())
	}
}

// A standby gets 100 puts of 8 KB at once, each second. Its link is capped for five seconds.
func TestRefusalsOfBurstsEndWithTheirCause(t *testing.T) {
	t.Parallel()
	requireRefusalsOfBurstsToEnd(t, clusterInMemory(t, cluster.Options{WAN: true}))
}

// The same with syncs as slow as a spinning disk's.
func TestRefusalsOfBurstsEndThoughSyncsAreSlow(t *testing.T) {
	t.Parallel()
	c := slowableInMemory(t, cluster.Options{WAN: true}, allNodes)
	slowDisk{sync: 20 * time.Millisecond}.begin(t, c)
	requireRefusalsOfBurstsToEnd(t, c)
}

func requireRefusalsOfBurstsToEnd(t *testing.T, c *cluster.Cluster) {
	const capAt, liftAt, calmAt, endAt = 1 * time.Second, 6 * time.Second, 13 * time.Second, 18 * time.Second
	leader, err := c.Leader()
	if err != nil {
		t.Fatal(err)
	}
	standby := c.Keepers().Except(leader)[1:]
	// With 128 puts at the keeper a connection would count as an import, whose refusals wait out the cap.
	var clients [10]*clientv3.Client
	for i := range clients {
		clients[i] = servedClient(t, c, standby[0])
	}
	time.AfterFunc(capAt, func() { standby.Shape(cluster.Uplink{BytesPerSecond: 200 << 10}) })
	time.AfterFunc(liftAt, func() { standby.Shape(cluster.Uplink{}) })

	var puts sync.WaitGroup
	var refusedBefore, refusedAfter atomic.Int64
	value, began := thinValue(8000), time.Now()
	for burst := 0; time.Since(began) < endAt; burst++ {
		time.Sleep(time.Until(began.Add(time.Duration(burst) * time.Second)))
		refused := &refusedBefore
		if time.Since(began) > calmAt {
			refused = &refusedAfter
		}
		for i := range 100 {
			puts.Go(func() {
				if errors.Is(thinPut(clients[i%len(clients)], fmt.Sprint("k", i), value), rpctypes.ErrTooManyRequests) {
					refused.Add(1)
				}
			})
		}
	}
	puts.Wait()
	if refusedBefore.Load() == 0 {
		t.Error("the cap caused no overload")
	}
	if refusedAfter.Load() > 0 {
		t.Errorf("%d puts were refused over 7 s after the cap was lifted", refusedAfter.Load())
	}
}

func TestAnImportAtAKeeperThatIsCutOffIsAnswered(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := servedClient(t, c, c.Keepers()[0])
	c.Isolate(c.Keepers()[:1])
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	var puts sync.WaitGroup
	value := thinValue(1 << 20)
	for i := range 100 {
		puts.Go(func() { _, _ = client.Put(ctx, fmt.Sprint("k", i), value) })
	}
	puts.Wait()
	if ctx.Err() != nil {
		t.Error("some puts had no answer after five times request_timeout")
	}
}

// clusterInMemory is for tests that judge refusals. Others can stall the real disk for longer than a write may wait.
// Without the right to mount, the nodes stay on that disk.
func clusterInMemory(t *testing.T, options cluster.Options) *cluster.Cluster {
	return slowableInMemory(t, options, nil)
}

// slowableInMemory is the same, but slowDisk.begin can slow the disks of the nodes that `slowable` selects.
func slowableInMemory(t *testing.T, options cluster.Options, slowable func(*cluster.Cluster) cluster.Nodes) *cluster.Cluster {
	c := cluster.ForTest(t, options)
	c.Nodes.Kill()
	for _, node := range c.Nodes {
		if err := tryMountOver(t, node, 8<<10); err != nil {
			t.Logf("%v stays on the disk: %v", node, err)
		}
	}
	if slowable != nil {
		library := compileSlowDisk(t)
		for _, node := range slowable(c) {
			node.Env = append(node.Env, "LD_PRELOAD="+library, "SLOW_DISK_WHILE="+filepath.Join(c.Dir, "slow"))
		}
	}
	must(t, errors.Join(c.Nodes.Start(), c.AwaitHealthy()))
	return c
}

func allNodes(c *cluster.Cluster) cluster.Nodes { return c.Nodes }

func (disk slowDisk) begin(t *testing.T, c *cluster.Cluster) {
	must(t, disk.writeTo(filepath.Join(c.Dir, "slow")))
}

func servedClient(t *testing.T, c *cluster.Cluster, keeper *cluster.Node) *clientv3.Client {
	client, err := c.Client(keeper)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	for began := time.Now(); thinPut(client, "first", "") != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > cluster.Patience {
			t.Fatalf("%v saves nothing", keeper)
		}
	}
	return client
}
