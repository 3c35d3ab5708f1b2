// The recipes of docs/applications.md, with several writers.

package applications

import (
	"cmp"
	"fmt"
	"maps"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const wardOf7 = "patient/7/ward"

func entryOf7(ward string) string { return "index/ward/" + ward + "/7" }

func ifAt(key string, revision int64, then clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", revision)}, []clientv3.Op{then}, nil)
}

// move returns the recipe's four steps.
func move(t *testing.T, client *clientv3.Client, ward string) []func() {
	var oldWard string
	var seen, oldEntry, newEntry int64
	var isSaved bool
	return []func(){
		func() {
			for _, record := range do(t, client, clientv3.OpGet(wardOf7)).Get().Kvs {
				seen = record.ModRevision
				fmt.Sscan(string(record.Value), &oldWard, &oldEntry)
			}
		},
		func() { newEntry = do(t, client, clientv3.OpPut(entryOf7(ward), "")).Put().Header.Revision },
		func() {
			isSaved = do(t, client, ifAt(wardOf7, seen, clientv3.OpPut(wardOf7, fmt.Sprintln(ward, newEntry)))).Txn().Succeeded
		},
		func() {
			if isSaved {
				do(t, client, ifAt(entryOf7(oldWard), oldEntry, clientv3.OpDelete(entryOf7(oldWard))))
			}
		},
	}
}

// LD6
func TestTheIndexLosesNoEntryHoweverTwoWritersInterleave(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	for order := range 1 << 7 {
		for _, step := range move(t, client, "general") {
			step()
		}
		writers := [2][]func(){move(t, client, "icu"), move(t, client, "general")}
		for turn := range 8 {
			next := order >> turn & 1
			if len(writers[next]) == 0 {
				next = 1 - next
			}
			writers[next][0]()
			writers[next] = writers[next][1:]
		}
		var ward string
		fmt.Sscan(string(do(t, client, clientv3.OpGet(wardOf7)).Get().Kvs[0].Value), &ward)
		if count(t, client, entryOf7(ward)) != 1 {
			t.Fatalf("in the order %07b, the patient is in %s and has no entry there", order, ward)
		}
	}
}

func TestPagesAndThenAWatchGiveAWholeCopy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, copied := connect(t, c, c.Keepers()...), map[string]string{}
	round := 0
	rewrite := func() int64 {
		round++
		changes := []clientv3.Op{clientv3.OpDelete(fmt.Sprint("k/", round-1))}
		for key := round; key < round+9; key++ {
			changes = append(changes, clientv3.OpPut(fmt.Sprint("k/", key), fmt.Sprint(round)))
		}
		return do(t, client, together(changes...)).Txn().Header.Revision
	}
	last, revision := rewrite(), int64(0)
	for from, more := "k/", true; more; last = rewrite() {
		page := do(t, client, clientv3.OpGet(from, clientv3.WithRange("k0"), clientv3.WithLimit(2), clientv3.WithRev(revision))).Get()
		for _, record := range page.Kvs {
			if copied[string(record.Key)] = string(record.Value); string(record.Value) != "1" {
				t.Fatalf("a page has %v", record)
			}
			from = string(record.Key) + "\x00"
		}
		more, revision = page.More, cmp.Or(revision, page.Header.Revision)
	}
	for revision < last {
		told := <-client.Watch(bounded(t), "k/", clientv3.WithPrefix(), clientv3.WithRev(revision+1))
		if len(told.Events) == 0 {
			t.Fatalf("a watch after %d was told %v", revision, told)
		}
		for _, event := range told.Events {
			if copied[string(event.Kv.Key)] = string(event.Kv.Value); event.Type == clientv3.EventTypeDelete {
				delete(copied, string(event.Kv.Key))
			}
		}
		if revision = told.Header.Revision; round < 10 {
			last = rewrite()
		}
	}
	stored := map[string]string{}
	for _, record := range do(t, client, clientv3.OpGet("k/", clientv3.WithPrefix())).Get().Kvs {
		stored[string(record.Key)] = string(record.Value)
	}
	if !maps.Equal(copied, stored) {
		t.Errorf("the copy has %v, and the cluster %v", copied, stored)
	}
}
