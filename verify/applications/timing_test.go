// Measurements, which judge nothing: go test ./applications -run Timing -timing -v

package applications

import (
	"context"
	"flag"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

var timing = flag.Bool("timing", false, "time large requests, and another client's puts beside them")

// timed says how long the work took, and the slowest of the puts that another client made meanwhile.
func timed(t *testing.T, other *clientv3.Client, what string, work func()) {
	ctx, stop := context.WithCancel(t.Context())
	slowest := make(chan time.Duration)
	go func() {
		var longest time.Duration
		for ctx.Err() == nil {
			began := time.Now()
			if _, err := other.Put(t.Context(), "other", "x"); err != nil {
				t.Log(err)
			}
			longest = max(longest, time.Since(began))
		}
		slowest <- longest
	}()
	began := time.Now()
	work()
	took := time.Since(began)
	stop()
	t.Logf("%-28s %5d ms; other's slowest put %4d ms", what, took.Milliseconds(), (<-slowest).Milliseconds())
}

func TestTimingOfBundlesAndDeletes(t *testing.T) {
	if !*timing {
		t.Skip("needs -timing")
	}
	c := cluster.ForTest(t, cluster.Options{AsInit: true, WAN: true})
	client, other := connect(t, c, c.Keepers()...), connect(t, c, c.Keepers()...)
	do(t, other, clientv3.OpPut("other", ""))
	time := func(what string, op clientv3.Op) { timed(t, other, what, func() { do(t, client, op) }) }
	for round := range 3 {
		time("300 of 1,500 bytes", bundle(10+round, 0, 300, 1500))
		time("3,000 of 1,500 bytes", bundle(20+round, 0, 3000, 1500))
		time("10,000 of 800 bytes", bundle(30+round, 0, 10_000, 800))
		time("10,000 in 32 MiB", bundle(40+round, 0, 10_000, fullValue))
	}
	time("delete of 10,000", clientv3.OpDelete("patient/40/", clientv3.WithPrefix()))
	for part := range 120 {
		do(t, client, bundle(1+part/100, part*10_000, 10_000, 10))
	}
	time("delete of 200,000", clientv3.OpDelete("patient/2/", clientv3.WithPrefix()))
	time("delete of 1,000,000", clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
}
