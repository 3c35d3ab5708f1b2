// Requests that are small to send and costly to execute.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const (
	largeRecords     = 20
	largeRecordBytes = 1500 << 10
	// The window, the entries that wait for the disk or are cached, and their shares come to
	// about 700 MiB. A flood that is executed all at once takes 3 GiB or more.
	leaderBytesMax = 1536 << 20
)

// Each transaction of a flood also writes "count", whose version then says how many took effect.
func TestFloodsOfCostlyTransactionsLeaveTheLeaderSmall(t *testing.T) {
	t.Parallel()
	each := func(op func(key string) clientv3.Op) (ops []clientv3.Op) {
		for i := range largeRecords {
			ops = append(ops, op(largeKey(i)))
		}
		return ops
	}
	floods := map[string][]clientv3.Op{
		"rows":    each(func(key string) clientv3.Op { return clientv3.OpPut(key, "", clientv3.WithIgnoreValue()) }),
		"replies": each(func(key string) clientv3.Op { return clientv3.OpGet(key) }),
	}
	for name, ops := range floods {
		t.Run(name, func(t *testing.T) {
			c, leader, client := withLargeRecords(t)
			done, unknown := flood(t, c, leader, 8, append(ops, clientv3.OpPut("count", "")))
			got, err := client.Get(patiently(t), "count")
			if err != nil || len(got.Kvs) == 0 {
				t.Fatalf("after the flood, a read gave %v, %v", got, err)
			}
			if took := got.Kvs[0].Version; done == 0 || took < done || took > done+unknown {
				t.Errorf("%d took effect, of %d acknowledged and %d unknown", took, done, unknown)
			}
			checkLeaderIsSmall(t, leader, leaderBytesMax)
		})
	}
}

// An operation takes a few bytes to send, and a few hundred once it is decoded.
func TestAFloodOfNestedReadsLeavesAKeeperSmall(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	if err != nil {
		t.Fatal(err)
	}
	ops := []clientv3.Op{clientv3.OpGet("k")}
	for range 2 {
		ops = slices.Repeat(ops, 42)
		ops = []clientv3.Op{clientv3.OpTxn(nil, ops, ops)}
	}
	if done, _ := flood(t, c, leader, 128, slices.Repeat(ops, 20)); done == 0 {
		t.Error("none was answered")
	}
	// Nothing is written, so this is the messages and the few that are decoded at once.
	checkLeaderIsSmall(t, leader, 800<<20)
}

func TestOneWriteOfTooMuchIsRefusedWhole(t *testing.T) {
	t.Parallel()
	_, leader, client := withLargeRecords(t)
	ctx := patiently(t)
	var rewrites, nested []clientv3.Op
	for i := range 128 {
		if i >= largeRecords {
			if _, err := client.Put(ctx, largeKey(i), strings.Repeat("x", largeRecordBytes)); err != nil {
				t.Fatal(err)
			}
		}
		rewrites = append(rewrites, clientv3.OpPut(largeKey(i), "", clientv3.WithIgnoreValue()))
	}
	for i := 0; i < 128; i += 16 {
		nested = append(nested, clientv3.OpTxn(nil, rewrites[i:i+16], nil))
	}
	deletion := []clientv3.Op{clientv3.OpDelete("large/", clientv3.WithPrefix(), clientv3.WithPrevKV())}
	before, err := client.Put(ctx, "small", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, ops := range [][]clientv3.Op{rewrites, nested, deletion} {
		if _, err := client.Txn(ctx).Then(ops...).Commit(); err == nil || !strings.Contains(err.Error(), "blindlog: ") {
			t.Errorf("the refusal was: %v", err)
		}
	}
	if after, err := client.Put(ctx, "small", ""); err != nil || after.Header.Revision != before.Header.Revision+1 {
		t.Errorf("the next write gave %v, %v", after, err)
	}
	checkLeaderIsSmall(t, leader, leaderBytesMax)
}

func largeKey(i int) string { return fmt.Sprint("large/", i) }

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 2*cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func withLargeRecords(t *testing.T) (*cluster.Cluster, *cluster.Node, *clientv3.Client) {
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	if err != nil {
		t.Fatal(err)
	}
	client := connect(t, c, leader)
	for i := range largeRecords {
		if _, err := client.Put(patiently(t), largeKey(i), strings.Repeat("x", largeRecordBytes)); err != nil {
			t.Fatal(err)
		}
	}
	return c, leader, client
}

func connect(t *testing.T, c *cluster.Cluster, keeper *cluster.Node) *clientv3.Client {
	client, err := c.Client(keeper)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

// Sends 128 transactions at once, over enough connections that none waits for its quota.
func flood(t *testing.T, c *cluster.Cluster, keeper *cluster.Node, connections int, ops []clientv3.Op) (done, unknown int64) {
	var acknowledged, unanswered atomic.Int64
	var all sync.WaitGroup
	ctx, start := patiently(t), make(chan struct{})
	for range connections {
		client := connect(t, c, keeper)
		if _, err := client.Get(ctx, "count"); err != nil {
			t.Fatal(err)
		}
		for range 128 / connections {
			all.Go(func() {
				<-start
				if _, err := client.Txn(ctx).Then(ops...).Commit(); err == nil {
					acknowledged.Add(1)
				} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
					unanswered.Add(1)
				}
			})
		}
	}
	began := time.Now()
	close(start)
	all.Wait()
	t.Logf("%d done and %d unknown in %v", acknowledged.Load(), unanswered.Load(), time.Since(began))
	return acknowledged.Load(), unanswered.Load()
}

func checkLeaderIsSmall(t *testing.T, leader *cluster.Node, bytesMax int64) {
	usage, err := leader.Usage()
	t.Logf("the leader's peak: %d MiB", usage.PeakBytes>>20)
	if err != nil || usage.PeakBytes > bytesMax {
		t.Errorf("the leader took too much memory, or is gone: %v", err)
	}
}
