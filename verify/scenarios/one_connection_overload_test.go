// Promise A12, when the whole overload comes over one connection.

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

func TestAnOverloadOfLargeWritesOnOneConnectionIsRefused(t *testing.T) {
	const settling, lasting, bytes = 8 * time.Second, 15 * time.Second, 256 << 10
	const carried = 50.0 * mbit * 3 / 10 / bytes
	c := cluster.ForTest(t, cluster.Options{WAN: true})
	must(t, c.AwaitHealthy())
	client := connect(t, c, c.Keepers()[0])
	must(t, thinPut(client, "canary", ""))
	c.Keepers().Shape(cluster.Uplink{BytesPerSecond: 50 * mbit})
	var puts sync.WaitGroup
	var saved, refused, refusedLate, failed atomic.Int32
	value, began := thinValue(bytes), time.Now()
	for i := 0; time.Since(began) < settling+lasting; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(float64(i) / carried / 2 * 1e9))))
		puts.Go(func() {
			sent := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := client.Put(ctx, fmt.Sprint("k", i), value)
			switch at := time.Since(began); {
			case at < settling || err == nil && at > settling+lasting:
			case err == nil:
				saved.Add(1)
			case !errors.Is(err, rpctypes.ErrTooManyRequests):
				failed.Add(1)
			case time.Since(sent) > time.Second:
				refusedLate.Add(1)
			default:
				refused.Add(1)
			}
		})
	}
	puts.Wait()
	part := float64(saved.Load()) / lasting.Seconds() / carried
	t.Logf("saved %.0f%% of what it could; refused %d at once and %d late; %d failed otherwise",
		100*part, refused.Load(), refusedLate.Load(), failed.Load())
	if part < 0.7 {
		t.Error("too few were saved")
	}
	if refusedLate.Load() > refused.Load() || failed.Load() > saved.Load()/50 {
		t.Error("the excess was not refused on arrival")
	}
}
