// A response is judged by its size, however many records it has.

package scenarios

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

func numberedKey(number int) string { return fmt.Sprintf("patient/%07d", number) }

func putNumbered(t *testing.T, client *clientv3.Client, records, valueBytes int) {
	var writers errgroup.Group
	writers.SetLimit(8)
	value, each := strings.Repeat("v", valueBytes), max(1, min(100, (1<<20)/valueBytes))
	for first := 0; first < records; first += each {
		writers.Go(func() error {
			var puts []clientv3.Op
			for number := first; number < min(first+each, records); number++ {
				puts = append(puts, clientv3.OpPut(numberedKey(number), value))
			}
			_, err := client.Txn(patiently(t)).Then(puts...).Commit()
			return err
		})
	}
	must(t, writers.Wait())
}

func requireDeletesTold(t *testing.T, client *clientv3.Client, deleted *clientv3.DeleteResponse) {
	told := <-client.Watch(patiently(t), "patient/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
	if int64(len(told.Events)) != deleted.Deleted {
		t.Errorf("a watch was told %d of %d events", len(told.Events), deleted.Deleted)
	}
}

// The read has 30 MiB of its 48, the delete 23 of its 32, and the watch 27 of its 48.
func TestResponsesOfManyShortRecordsReachTheStatedLimits(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	member, spare := connect(t, c, c.Keepers()[0]), connect(t, c, c.Named("keeper-spare"))
	const records, doomed = 200_000, 150_000
	putNumbered(t, member, records, 130)
	if got, err := spare.Get(patiently(t), "patient/", clientv3.WithPrefix()); err != nil || len(got.Kvs) != records {
		t.Errorf("the read was not answered in full: %v", err)
	}
	some := clientv3.WithRange(numberedKey(doomed))
	deleted, err := member.Delete(patiently(t), numberedKey(0), some, clientv3.WithPrevKV())
	if err != nil || len(deleted.PrevKvs) != doomed {
		t.Errorf("the delete was not answered in full: %v", err)
		deleted, err = member.Delete(patiently(t), numberedKey(0), some)
		must(t, err)
	}
	requireDeletesTold(t, spare, deleted)
}

func TestKeysAreSortedByValuesThatWouldNotFitInAResponse(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{SpareKeeper: true})
	putNumbered(t, connect(t, c, c.Keepers()[0]), 49, 1<<20)
	_, err := connect(t, c, c.Named("keeper-spare")).Get(patiently(t), "patient/", clientv3.WithPrefix(),
		clientv3.WithKeysOnly(), clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend))
	must(t, err)
}

// The events have 254.8 MiB.
func TestAMemberTellsARevisionOfJustUnder256MiB(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	member := connect(t, c, c.Keepers()[0])
	putNumbered(t, member, 20_000, 13_300)
	deleted, err := member.Delete(patiently(t), "patient/", clientv3.WithPrefix())
	must(t, err)
	requireDeletesTold(t, member, deleted)
}
