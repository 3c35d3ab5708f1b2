package scenarios

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// W5. They stall in mid-response, need more room than their connection has, and then read on.
// By then there is a later revision, and for half of them the previous values are gone.
func TestStalledCallsThatGaveUpTheirPagesGetNoWrongEvent(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	put := func(letter string) int64 {
		put, err := client.Put(patiently(t), "scan", strings.Repeat(letter, 400<<10))
		must(t, err)
		return put.Header.Revision
	}
	put("a")
	start := put("b")
	var calls []pb.Watch_WatchClient
	for number := range 130 {
		call, err := pb.NewWatchClient(client.ActiveConnection()).Watch(patiently(t))
		must(t, err)
		_, err = createWatch(call, &pb.WatchCreateRequest{Key: []byte("scan"), StartRevision: start, PrevKv: number%2 == 1})
		must(t, err)
		calls = append(calls, call)
	}
	// This needs room too, and so comes after pages have been given up.
	if told := <-client.Watch(patiently(t), "scan", clientv3.WithRev(start)); len(told.Events) != 1 {
		t.Fatal("a watch was told", told.Err())
	}
	put("c")
	_, err := client.Compact(patiently(t), start)
	must(t, err)
	for number, call := range calls {
		for letters := ""; letters != "bc"; {
			told, err := call.Recv()
			if number%2 == 1 && letters == "" && strings.Contains(fmt.Sprint(err), "RST_STREAM") {
				break
			}
			must(t, err)
			for _, event := range told.Events {
				letters += string(event.Kv.Value[:1])
				if !strings.HasPrefix("bc", letters) || string(event.Kv.Value) != strings.Repeat(letters[len(letters)-1:], 400<<10) {
					t.Fatalf("call %d got %q, or a wrong value", number, letters)
				}
			}
		}
	}
}
