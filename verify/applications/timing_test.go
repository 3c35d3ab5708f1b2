// Measurements, which judge nothing: go test ./applications -run Timing -timing -v

package applications

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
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

// bareSlot times what no design could spare a slot of that size: TLS to two keepers and, a third each, to
// seven acceptors, and a synced write at all ten. It lacks the delays.
func bareSlot(t *testing.T, size int) time.Duration {
	folder, slot := t.TempDir(), bytes.Repeat([]byte{1}, size)
	store := func(from io.Reader) {
		file, err := os.CreateTemp(folder, "")
		if err == nil {
			_, err = io.Copy(file, from)
			err = errors.Join(err, file.Sync(), file.Close())
		}
		if err != nil {
			t.Error(err)
		}
	}
	parts := map[*httptest.Server]int{}
	for _, part := range []int{1, 1, 3, 3, 3, 3, 3, 3, 3} {
		node := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { store(r.Body) }))
		defer node.Close()
		parts[node] = part
	}
	replicate := func(slot []byte) time.Duration {
		var all sync.WaitGroup
		began := time.Now()
		for node, part := range parts {
			all.Go(func() {
				answer, err := node.Client().Post(node.URL, "", bytes.NewReader(slot[:len(slot)/part]))
				if err != nil {
					t.Error(err)
					return
				}
				answer.Body.Close()
			})
		}
		store(bytes.NewReader(slot))
		all.Wait()
		return time.Since(began)
	}
	replicate(slot[:3]) // Opens the connections.
	return replicate(slot)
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
		for kind, it := range []struct{ count, size int }{{1, 1500}, {300, 1500}, {3000, 1500}, {10_000, 800}, {10_000, fullValue}} {
			bare := bareSlot(t, it.count*it.size).Milliseconds()
			time(fmt.Sprintf("%d of %d (bare: %d ms)", it.count, it.size, bare), bundle(10*(kind+1)+round, 0, it.count, it.size))
		}
	}
	time("delete of 10,000", clientv3.OpDelete("patient/50/", clientv3.WithPrefix()))
	for part := range 120 {
		do(t, client, bundle(1+part/100, part*10_000, 10_000, 10))
	}
	time("delete of 200,000", clientv3.OpDelete("patient/2/", clientv3.WithPrefix()))
	time("delete of 1,000,000", clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
}
