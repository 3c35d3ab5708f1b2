// Keepers send writes again when their leader is lost. None may count twice, and clients must not notice.

package scenarios

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// An increment writes a counter, whose version counts it, and a key of its own.
type increment struct {
	key string
	// Its reply is too long for the log, so a failover may leave its outcome unknown.
	isLong bool
	// Its own keeper was harmed meanwhile.
	isExcused bool
	revision  int64
	err       error
}

func TestIncrementsCountOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{WAN: true, Tuning: map[string]any{"log_bytes_floor": "4GiB"}})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var (
		mutex      sync.Mutex
		increments []increment
		workers    sync.WaitGroup
		harms      = map[*cluster.Node]*atomic.Int64{} // odd while it is harmed
	)
	running, stop := context.WithCancel(context.Background())
	defer workers.Wait()
	defer stop()
	for _, keeper := range c.Keepers() {
		client, harm := connect(t, c, keeper), new(atomic.Int64)
		harms[keeper] = harm
		for worker := range 40 {
			workers.Go(func() {
				for n := 0; running.Err() == nil; n++ {
					it := increment{key: fmt.Sprintf("once/%s-%d-%d", keeper.Name, worker, n), isLong: worker%4 == 0}
					before := harm.Load()
					it.send(client)
					it.isExcused = before%2 == 1 || harm.Load() != before
					mutex.Lock()
					increments = append(increments, it)
					mutex.Unlock()
					time.Sleep(time.Duration(worker) * time.Millisecond)
				}
			})
		}
	}

	for round := range 6 {
		time.Sleep(500 * time.Millisecond)
		leader, err := c.Leader()
		must(err)
		victim := cluster.Nodes{leader}
		harms[leader].Add(1)
		harm, cure := victim.Kill, func() { must(victim.Start()) }
		if round%2 == 1 {
			harm, cure = victim.Freeze, victim.Thaw
		}
		harm()
		_, err = c.LeaderAmong(c.Keepers().Except(leader))
		must(err)
		cure()
		must(c.AwaitHealthy())
		harms[leader].Add(1)
	}
	stop()
	workers.Wait()

	checkIncrements(t, connect(t, c, c.Keepers()[0]), increments)
	resendings := 0
	for _, keeper := range c.Keepers() {
		log, err := os.ReadFile(keeper.Log())
		must(err)
		resendings += strings.Count(string(log), "sending writes again")
	}
	if resendings == 0 {
		t.Error("no keeper sent a write again")
	}
}

func (it *increment) send(client *clientv3.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
	defer cancel()
	ops := []clientv3.Op{clientv3.OpPut("counter", strings.Repeat("x", 100)), clientv3.OpPut(it.key, "")}
	if it.isLong {
		ops = append(ops, clientv3.OpGet("counter"))
	}
	reply, err := client.Txn(ctx).Then(ops...).Commit()
	if it.err = err; err == nil {
		it.revision = reply.Header.Revision
	}
}

func checkIncrements(t *testing.T, client *clientv3.Client, increments []increment) {
	got, err := client.Txn(patiently(t)).Then(clientv3.OpGet("counter"), clientv3.OpGet("once/", clientv3.WithPrefix())).Commit()
	if err != nil {
		t.Fatal(err)
	}
	counter, applied := got.Responses[0].GetResponseRange().Kvs[0], got.Responses[1].GetResponseRange().Kvs
	if counter.Version != int64(len(applied)) {
		t.Errorf("the counter is at %d after %d increments", counter.Version, len(applied))
	}
	revisions := map[string]int64{}
	for _, record := range applied {
		revisions[string(record.Key)] = record.ModRevision
	}
	failed := map[string]int{}
	for _, it := range increments {
		revision := revisions[it.key]
		isRefused := it.err != nil && (strings.Contains(it.err.Error(), "no leader") || strings.Contains(it.err.Error(), "too many requests"))
		switch {
		case it.err == nil && revision != it.revision:
			t.Errorf("%s was acknowledged at revision %d, and is at %d", it.key, it.revision, revision)
		case it.err == nil:
		case isRefused && revision != 0:
			t.Errorf("%s was applied, though its client was told: %v", it.key, it.err)
		case it.isExcused:
			failed["at the harmed keeper"]++
		case it.isLong && revision != 0:
			failed["applied, with a long reply"]++
		default:
			t.Errorf("%s failed at a keeper that was not harmed: %v", it.key, it.err)
		}
	}
	t.Logf("%d increments; failed: %v", len(increments), failed)
}
