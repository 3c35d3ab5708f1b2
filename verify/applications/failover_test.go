package applications

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// K156 is open. The standby's writers are the control.
func TestAFailoverFailsNoWriteAtAKeeperWithoutASeat(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	outsider := c.Named("keeper-spare")
	leader, err := c.LeaderAmong(c.Keepers().Except(outsider))
	must(t, err)
	var saved, unknown [2]atomic.Int64
	var writers sync.WaitGroup
	ctx, stop := context.WithCancel(bounded(t))
	defer stop()
	for at, keeper := range []*cluster.Node{c.Keepers().Except(leader, outsider)[0], outsider} {
		client := connect(t, c, keeper)
		for range 32 {
			writers.Go(func() {
				for ctx.Err() == nil {
					if _, err := client.Put(ctx, "k", ""); err == nil {
						saved[at].Add(1)
					} else if errors.Is(err, rpctypes.ErrTimeout) {
						unknown[at].Add(1)
					}
				}
			})
		}
	}
	awaitWrites := func() {
		for at := range saved {
			for before := saved[at].Load(); saved[at].Load() < before+200; must(t, ctx.Err()) {
				time.Sleep(time.Millisecond)
			}
		}
	}
	awaitWrites()
	cluster.Nodes{leader}.Kill()
	awaitWrites()
	stop()
	writers.Wait()
	if count := unknown[0].Load(); count > 0 {
		t.Fatalf("%d writes at a standby timed out", count)
	}
	if count := unknown[1].Load(); count > 0 {
		t.Errorf("%d forwarded writes were left in doubt", count)
	}
}
