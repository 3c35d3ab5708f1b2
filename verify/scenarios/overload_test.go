// Promise A12, at the slowest links and disks that it covers. See docs/flow-control.md.

package scenarios

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// An overload offers puts of so many bytes, so many times faster than a bottleneck carries them.
type overload struct {
	sharing        string
	slowDisks      func(*cluster.Cluster) cluster.Nodes // or else the keepers' links are slow
	bytesPerSecond float64                              // of values
	bytes, times   int
	scrub          string // its rate; these disks share theirs with reads
}

func TestAnOverloadIsRefusedOnArrivalAndTheRestIsSaved(t *testing.T) {
	t.Parallel()
	for name, it := range map[string]overload{
		"keepers' disks":   {"ssms", (*cluster.Cluster).Keepers, 1e6, 8 << 10, 10, "16KiB"},
		"acceptors' disks": {"shamir", (*cluster.Cluster).Acceptors, 1e6, 8 << 10, 2, "16KiB"},
		"keepers' links":   {"shamir", nil, 50 * mbit / 8, 8 << 10, 2, "16KiB"},
	} {
		t.Run(name, it.run)
	}
}

func TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould(t *testing.T) {
	t.Parallel()
	for name, it := range map[string]overload{
		"beside the default scrub": {"ssms", (*cluster.Cluster).Keepers, 1e6, 8 << 10, 2, "8MiB"},
		"all ten disks":            {"shamir", allNodes, 1e6, 8 << 10, 2, "16KiB"},
	} {
		t.Run(name, it.run)
	}
}

func TestAnOverloadOfLargeWritesSavesMostOfWhatItCould(t *testing.T) {
	// The leader sends each value once whole, and seven times a third of it.
	overload{"ssms", nil, 50 * mbit * 3 / 10, 1 << 20, 2, "8MiB"}.run(t)
}

func (o overload) run(t *testing.T) {
	const settling, lasting = 8 * time.Second, 15 * time.Second
	t.Parallel()
	clients := o.start(t)
	var mutex sync.Mutex
	var puts sync.WaitGroup
	var saved, refused, refusedLate, failed int
	carried, value, began := o.bytesPerSecond/float64(o.bytes), thinValue(o.bytes), time.Now()
	for i := 0; time.Since(began) < settling+lasting; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(float64(i) / carried / float64(o.times) * 1e9))))
		puts.Go(func() {
			sent := time.Now()
			err := thinPut(clients[i%len(clients)], fmt.Sprint("k", i%1000), value)
			if at := time.Since(began); at < settling || err == nil && at > settling+lasting {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				saved++
			case !errors.Is(err, rpctypes.ErrTooManyRequests):
				if failed++; failed <= 10 {
					t.Logf("a put that was sent at %.1f s failed after %.1f s: %v", sent.Sub(began).Seconds(), time.Since(sent).Seconds(), err)
				}
			case time.Since(sent) > time.Second:
				refusedLate++
			default:
				refused++
			}
		})
	}
	ended := time.Now()
	puts.Wait()
	part := float64(saved) / lasting.Seconds() / carried
	t.Logf("saved %d, or %.0f%% of what it could; refused %d at once and %d late; %d failed otherwise",
		saved, 100*part, refused, refusedLate, failed)
	if part < 0.7 {
		t.Error("too few were saved")
	}
	if refusedLate > refused || failed > saved/50 {
		t.Error("the excess was not refused on arrival")
	}
	time.Sleep(time.Until(ended.Add(5 * time.Second)))
	for _, client := range clients[:3] {
		if err := thinPut(client, "canary", value); err != nil {
			t.Error("5 s after the load had ended:", err)
		}
	}
}

// start returns ten clients for each keeper, in turn.
func (o overload) start(t *testing.T) (clients []*clientv3.Client) {
	// The real disk's time would be added to the staged bottleneck's.
	c := slowableInMemory(t, cluster.Options{Sharing: o.sharing, WAN: true, Tuning: map[string]any{"scrub_bytes_per_second": o.scrub}}, o.slowDisks)
	for i := range 30 {
		client, err := c.Client(c.Keepers()[i%3])
		must(t, err)
		t.Cleanup(func() { client.Close() })
		must(t, thinPut(client, "canary", ""))
		clients = append(clients, client)
	}
	if o.slowDisks == nil {
		c.Keepers().Shape(cluster.Uplink{BytesPerSecond: 50 * mbit})
	} else {
		slowDisk{kibPerSecond: 1_000_000 / 1024}.begin(t, c)
	}
	return clients
}
