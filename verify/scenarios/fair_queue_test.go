// Whoever overloads a link waits behind itself. See docs/flow-control.md.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// One connection offers a standby twice what its link carries. Two more of the same name ask for
// little: one there, and one at the leader.
func TestAnOverloadedLinkRefusesOnlyTheGreedyConnection(t *testing.T) {
	c := clusterInMemory(t, cluster.Options{WAN: true})
	leader, err := c.Leader()
	must(t, err)
	standby := c.Keepers().Except(leader)[1:]
	greedy, beside, elsewhere := servedClient(t, c, standby[0]), servedClient(t, c, standby[0]), servedClient(t, c, leader)
	standby.Shape(cluster.Uplink{BytesPerSecond: 2 << 20})

	var puts sync.WaitGroup
	var refused atomic.Int32
	value, began := thinValue(16<<10), time.Now()
	for i := range 1500 {
		time.Sleep(time.Until(began.Add(time.Duration(i) * 4 * time.Millisecond)))
		puts.Go(func() {
			if err := thinPut(greedy, fmt.Sprint("k", i), value); errors.Is(err, rpctypes.ErrTooManyRequests) {
				refused.Add(1)
			} else if errors.Is(err, context.DeadlineExceeded) {
				t.Error("a put got no answer in twice request_timeout")
			}
		})
		if i%50 == 0 {
			puts.Go(func() {
				if err := errors.Join(thinPut(beside, "beside", "v"), thinPut(elsewhere, "elsewhere", "v")); err != nil {
					t.Error("a modest connection got:", err)
				}
			})
		}
	}
	puts.Wait()
	if refused.Load() == 0 {
		t.Error("the cap caused no overload")
	}
}
