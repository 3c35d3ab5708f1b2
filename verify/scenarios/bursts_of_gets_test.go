// Gets that arrive together share a confirmation, and those that are not plain leave their turn.

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// A burst is larger than a turn, and than a connection's part in turns. It mixes short records, one
// that is too long for a turn, a missing one and a revision that is refused.
func TestEachGetOfABurstGetsItsOwnLatestRecord(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	ctx, cancel := context.WithTimeout(context.Background(), 4*cluster.Patience)
	defer cancel()
	sizes, writer := []int{1, 100, 8 << 10, 70 << 10, 0}, connect(t, c, c.Keepers()[0])
	for round, keeper := range c.Keepers() {
		// The stock client would hide a refusal by asking again.
		reader := etcdserverpb.NewKVClient(connect(t, c, keeper).ActiveConnection())
		value := func(key int) string { return strings.Repeat(string(rune('a'+4*round+key)), sizes[key]) }
		for key := range sizes[:4] {
			_, err := writer.Put(ctx, fmt.Sprint(key), value(key))
			must(t, err)
		}
		var burst sync.WaitGroup
		for number := range 600 {
			burst.Go(func() {
				key, request := number%len(sizes), &etcdserverpb.RangeRequest{}
				request.Key = []byte(fmt.Sprint(key))
				if number%7 == 0 {
					request.Revision = 1 << 40
				}
				answer, err := reader.Range(ctx, request)
				switch {
				case request.Revision > 0:
					if status.Code(err) != codes.OutOfRange {
						t.Errorf("a future revision got %v", err)
					}
				case err != nil || len(answer.Kvs) != min(sizes[key], 1):
					t.Errorf("key %d at %s got %d records, and %v", key, keeper.Name, len(answer.GetKvs()), err)
				case sizes[key] > 0 && string(answer.Kvs[0].Value) != value(key):
					t.Errorf("key %d at %s has another value than its last", key, keeper.Name)
				}
			})
		}
		burst.Wait()
	}
}
