package scenarios

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// Three acceptors get the batch at once, so it must commit. The other four take five seconds over
// their shares, which is many election timeouts, and nothing else reaches them meanwhile.
func TestLargestBatchCrossesSlowLinks(t *testing.T) {
	t.Parallel()
	c, leader, client := withLargeRecords(t)
	c.Throttle(c.Keepers(), c.Acceptors()[3:], 2<<20)
	var rewrites []clientv3.Op
	for i := range largeRecords {
		rewrites = append(rewrites, clientv3.OpPut(largeKey(i), "", clientv3.WithIgnoreValue()))
	}
	began := time.Now()
	_, err := client.Txn(patiently(t)).Then(rewrites...).Commit()
	t.Logf("the large write gave %v after %v", err, time.Since(began))

	ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
	defer cancel()
	for _, err = client.Put(ctx, "small", ""); err != nil; _, err = client.Put(ctx, "small", "") {
		if ctx.Err() != nil {
			t.Fatal("the log has stopped")
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("writes went on after %v", time.Since(began))
	if last, err := c.Leader(); last != leader {
		t.Errorf("the lead went from %s to %s, whose links are no better (%v)", leader, last, err)
	}
}
