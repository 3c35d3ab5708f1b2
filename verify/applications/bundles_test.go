package applications

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// With so many bytes in each value, 10,000 guarded puts are just under 32 MiB.
const fullValue = 3270

func resource(patient, number int) string {
	return fmt.Sprintf("patient/%d/Observation/%07d", patient, number)
}

// bundle creates the resources, unless any of them exists.
func bundle(patient, first, resources, size int) clientv3.Op {
	var guards []clientv3.Cmp
	var puts []clientv3.Op
	for number := first; number < first+resources; number++ {
		key, value := resource(patient, number), make([]byte, size)
		rand.Read(value)
		guards = append(guards, clientv3.Compare(clientv3.Version(key), "=", 0))
		puts = append(puts, clientv3.OpPut(key, string(value)))
	}
	return clientv3.OpTxn(guards, puts, nil)
}

func TestTheLargestBundleIsOneTransaction(t *testing.T) {
	t.Parallel()
	// A slot of 32 MiB may take a crowded machine longer than the usual timeout.
	tuning := map[string]any{"request_timeout": "60s"}
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Tuning: tuning})
	leader, err := c.Leader()
	must(t, err)
	client := connect(t, c, c.Keepers().Except(leader)...)

	for wanted, op := range map[error]clientv3.Op{
		rpctypes.ErrTooManyOps:      bundle(1, 0, 10_001, 1),
		rpctypes.ErrRequestTooLarge: bundle(1, 0, 10_000, fullValue+20),
	} {
		if _, err := client.Do(bounded(t), op); !errors.Is(err, wanted) {
			t.Fatalf("expected %v, got %v", wanted, err)
		}
	}
	if _, err := client.Do(bounded(t), bundle(1, 0, 2, 1600<<10)); !errors.Is(err, rpctypes.ErrRequestTooLarge) {
		t.Fatalf("a record of over 1.5 MiB got %v", err)
	}
	if _, err := client.Do(bounded(t), bundle(1, 0, 33, 1<<20)); !strings.Contains(fmt.Sprint(err), "larger than max") {
		t.Fatalf("33 MiB got %v", err)
	}

	whole := bundle(1, 0, 10_000, fullValue)
	first := doAs(t, client, "bundle", whole).Txn()
	if !first.Succeeded || first.Header.Revision != 2 || len(first.Responses) != 10_000 {
		t.Fatalf("succeeded %v at revision %d, with %d responses", first.Succeeded, first.Header.Revision, len(first.Responses))
	}
	c.Acceptors()[:2].And(leader).Kill()
	again := doAs(t, client, "bundle", whole).Txn()
	if !again.Succeeded || again.Header.Revision != 2 || fmt.Sprint(again.Responses) != fmt.Sprint(first.Responses) {
		t.Fatal("a second try got another answer")
	}

	told := <-client.Watch(bounded(t), "patient/1/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFragment())
	found := do(t, client, clientv3.OpGet("patient/1/", clientv3.WithPrefix())).Get().Kvs
	if len(told.Events) != 10_000 || len(found) != 10_000 {
		t.Fatalf("%d events and %d records: %v", len(told.Events), len(found), told.Err())
	}
	_, puts, _ := whole.Txn()
	for i, put := range puts {
		if sent := string(put.ValueBytes()); string(found[i].Value) != sent || string(told.Events[i].Kv.Value) != sent {
			t.Fatalf("%s is not what was put", put.KeyBytes())
		}
	}
	gone := do(t, client, clientv3.OpDelete("patient/1/", clientv3.WithPrefix())).Del()
	if gone.Deleted != 10_000 || gone.Header.Revision != 3 {
		t.Fatalf("%d were deleted, at revision %d", gone.Deleted, gone.Header.Revision)
	}
}

// Long keys make such a prefix of few records.
func TestAPrefixThatFitsInNoSlotIsDeleted(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()...)
	for round := range 16 {
		var puts []clientv3.Op
		for i := range 44 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("old/%d/%030000d", round, i), ""))
		}
		do(t, client, together(puts...))
	}
	do(t, client, clientv3.OpPut("other", "stays"))
	gone := doAs(t, client, "delete", clientv3.OpDelete("old/", clientv3.WithPrefix())).Del()
	then := do(t, client, clientv3.OpGet("o", clientv3.WithPrefix(), clientv3.WithRev(gone.Header.Revision))).Get()
	if gone.Deleted != 16*44 || then.Count != 1 || gone.Header.Revision != then.Header.Revision {
		t.Fatalf("%d were deleted at revision %d, and %d left", gone.Deleted, gone.Header.Revision, then.Count)
	}
	// With etcd, this is how one gets back what was deleted by mistake.
	_, err := client.Get(bounded(t), "old/", clientv3.WithPrefix(), clientv3.WithRev(gone.Header.Revision-1))
	if !strings.Contains(fmt.Sprint(err), "read at 18 or earlier") {
		t.Fatalf("a read between the pieces got %v", err)
	}
	if before := do(t, client, clientv3.OpGet("old/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithRev(18))).Get(); before.Count != gone.Deleted {
		t.Fatalf("%d were there before", before.Count)
	}
	do(t, client, clientv3.OpPut("old/new", ""))
	again := doAs(t, client, "delete", clientv3.OpDelete("old/", clientv3.WithPrefix())).Del()
	if again.Deleted != gone.Deleted || again.Header.Revision != gone.Header.Revision || count(t, client, "old/") != 1 {
		t.Fatal("a second try was carried out too")
	}
}
