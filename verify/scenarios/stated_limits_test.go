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
		t.Errorf("a watch was told %d of %d events: %v", len(told.Events), deleted.Deleted, told.Err())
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
	got, err := connect(t, c, c.Named("keeper-spare")).Get(patiently(t), "patient/", clientv3.WithPrefix(),
		clientv3.WithKeysOnly(), clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend))
	must(t, err)
	if len(got.Kvs) != 49 || got.More {
		t.Errorf("got %d keys", len(got.Kvs))
	}
}

// The events have 254.8 MiB, which is more history than `dev` keeps.
func TestAMemberTellsARevisionOfJustUnder256MiB(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"history_bytes": 1 << 30}})
	member := connect(t, c, c.Keepers()[0])
	putNumbered(t, member, 20_000, 13_300)
	deleted, err := member.Delete(patiently(t), "patient/", clientv3.WithPrefix())
	must(t, err)
	requireDeletesTold(t, member, deleted)
}

// putInPartitions gives each record a partition of its own, and a value that falls as its key rises.
func putInPartitions(t *testing.T, client *clientv3.Client, records, valueBytes int) {
	var writers errgroup.Group
	writers.SetLimit(4)
	for number := range records {
		writers.Go(func() error {
			_, err := client.Put(patiently(t), numberedKey(number)+"/chart", numberedKey(records-number)+strings.Repeat("v", valueBytes))
			return err
		})
	}
	must(t, writers.Wait())
}

func getFromAllShards(t *testing.T, client *clientv3.Client, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return client.Get(patiently(t), "patient/", append(options, clientv3.WithPrefix(), clientv3.WithSerializable())...)
}

// The answer has 53 short records and 47 MiB of long ones. One shard has over 58 MiB in its first hundred.
func TestARangeOverShardsNeedsRoomOnlyForWhatItReturns(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Shards: 2, PartitionDepth: 2, SpareKeeper: true})
	member, spare := connect(t, c, c.Keepers()[0]), connect(t, c, c.Named("keeper-spare"))
	const records, short, limit = 170, 53, 100
	putInPartitions(t, member, records, 1<<20)
	putInPartitions(t, member, short, 0)
	got, err := getFromAllShards(t, spare, clientv3.WithLimit(limit))
	must(t, err)
	if len(got.Kvs) != limit || !got.More || got.Count != records {
		t.Fatalf("got %d of %d records", len(got.Kvs), got.Count)
	}
	for number, record := range got.Kvs {
		if string(record.Key) != numberedKey(number)+"/chart" || (len(record.Value) > 1<<20) != (number >= short) {
			t.Fatalf("record %d is %s, of %d bytes", number, record.Key, len(record.Value))
		}
	}
	// One shard has half of the 117 MiB or more.
	if _, err = getFromAllShards(t, spare, clientv3.WithLimit(records)); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("a range of which a shard's part does not fit got %v", err)
	}
}

// One shard has half of the 100 MiB or more.
func TestKeysOfSeveralShardsAreSortedByValuesThatWouldNotFit(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Shards: 2, PartitionDepth: 2, SpareKeeper: true})
	putInPartitions(t, connect(t, c, c.Keepers()[0]), 100, 1<<20)
	spare := connect(t, c, c.Named("keeper-spare"))
	// Values fall as keys rise. Without an order, etcd sorts the first keys, and one more than the limit.
	for _, want := range []struct {
		order                    clientv3.SortOrder
		limit, keys, first, step int
	}{{clientv3.SortAscend, 0, 100, 99, -1}, {clientv3.SortDescend, 99, 99, 0, 1}, {clientv3.SortNone, 98, 98, 98, -1}} {
		got, err := getFromAllShards(t, spare, clientv3.WithKeysOnly(), clientv3.WithSort(clientv3.SortByValue, want.order), clientv3.WithLimit(int64(want.limit)))
		must(t, err)
		if len(got.Kvs) != want.keys || got.More != (want.keys < 100) || got.Count != 100 {
			t.Fatalf("%+v: got %d of %d keys, and more: %v", want, len(got.Kvs), got.Count, got.More)
		}
		for place, record := range got.Kvs {
			if string(record.Key) != numberedKey(want.first+place*want.step)+"/chart" || len(record.Value) > 0 {
				t.Fatalf("%+v: key %d is %s, with %d bytes", want, place, record.Key, len(record.Value))
			}
		}
	}
}
