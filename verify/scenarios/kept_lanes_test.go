// A long response keeps its lane, one of a keeper's four, if there is no room to trade that for.

package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// A connection has room for 64 MiB.
func TestSlowReadersOfHugeResponsesDoNotShutOutLongReads(t *testing.T) {
	expectLongReadsBesideSlowReaders(t, 4, 66)
}

// A keeper has room for eight of these.
func TestASlowReaderOnManyConnectionsDoesNotShutOutLongReads(t *testing.T) {
	expectLongReadsBesideSlowReaders(t, 12, 63)
}

// One client takes a response of so many mebibytes on each connection, at 8 KiB a second.
func expectLongReadsBesideSlowReaders(t *testing.T, connections, mebibytes int) {
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	keeper := c.Keepers()[2]
	admin, identity := connect(t, c, keeper), rogueEnrol(t, c, true, false)
	for prefix, records := range map[string]int{roguePrefix: mebibytes, "other": 6} {
		for i := range records {
			_, err := admin.Put(patiently(t), fmt.Sprint(prefix, i), strings.Repeat("v", 1<<20))
			must(t, err)
		}
	}
	_, err := admin.Get(patiently(t), "other", clientv3.WithPrefix())
	must(t, err)

	all, err := (&pb.RangeRequest{Key: []byte(roguePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(roguePrefix))}).Marshal()
	must(t, err)
	for range connections {
		response, err := rogueCall(t, rogueWire(t, identity, 16<<10), keeper, "KV/Range", bytes.NewReader(rogueFrame(all)))
		must(t, err)
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.ReadFull(response.Body, make([]byte, 8<<10))
			}
		}()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := admin.Get(ctx, "other", clientv3.WithPrefix()); err == nil {
			return
		}
	}
	_, err = admin.Get(patiently(t), "other0", clientv3.WithKeysOnly())
	must(t, err)
	t.Error("another client could not read 6 MiB for 30 s, though short reads are answered")
}
