package scenarios

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// K158. It is offered twice what its link carries.
func TestAnOverloadedKeeperBehindOneMegabitStillSavesWrites(t *testing.T) {
	t.Parallel()
	const carried, settling, lasting = mbit / (8 << 10), 8 * time.Second, 5 * time.Second
	c := clusterInMemory(t, cluster.Options{WAN: true})
	leader, err := c.Leader()
	must(t, err)
	standby := c.Keepers().Except(leader)[1:]
	client := servedClient(t, c, standby[0])
	standby.Shape(cluster.Uplink{BytesPerSecond: mbit})
	var puts sync.WaitGroup
	var saved atomic.Int64
	value, began := thinValue(8<<10), time.Now()
	for i := 0; time.Since(began) < settling+lasting; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / (2 * carried))))
		puts.Go(func() {
			if thinPut(client, fmt.Sprint("k", i), value) == nil && time.Since(began) > settling {
				saved.Add(1)
			}
		})
	}
	puts.Wait()
	t.Logf("saved %d", saved.Load())
	if rate := float64(saved.Load()) / lasting.Seconds(); rate < carried/2 {
		t.Errorf("the thin link saves %.1f writes a second, and carries %d", rate, carried)
	}
}
