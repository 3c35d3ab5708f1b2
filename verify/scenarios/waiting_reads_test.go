package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// One client asks for long ranges and reads no answer, so its later reads wait ten seconds for room.
// Meanwhile another writes twice the disk bound, which takes cleaning.
func TestReadsThatWaitForRoomHoldUpNoWrite(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Direct: true, Tuning: map[string]any{"segment_bytes": "1MiB", "log_bytes_floor": "32MiB", "history_bytes": "1MiB"}})
	leader, err := c.Leader()
	must(t, err)
	admin, identity := connect(t, c, leader), rogueEnrol(t, c, true, false)
	value := strings.Repeat("v", 512<<10)
	for i := range 10 {
		_, err := admin.Put(patiently(t), fmt.Sprint(roguePrefix, i), value)
		must(t, err)
	}

	all, err := (&pb.RangeRequest{Key: []byte(roguePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(roguePrefix))}).Marshal()
	must(t, err)
	wire, answered := rogueWire(t, identity, 16<<10), make(chan bool, 20)
	for range cap(answered) {
		go func() {
			_, _ = rogueCall(t, wire, leader, "KV/Range", bytes.NewReader(rogueFrame(all)))
			answered <- true
		}()
	}
	for range 12 { // A connection has room for 64 MiB of answers, and one more.
		<-answered
	}

	for i := range 128 {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		for _, err = admin.Put(ctx, "other", value); err != nil && ctx.Err() == nil; _, err = admin.Put(ctx, "other", value) {
			time.Sleep(20 * time.Millisecond)
		}
		cancel()
		if err != nil {
			t.Fatalf("after %d MiB, no write got through for 5 s: %v", i/2, err)
		}
	}
}
