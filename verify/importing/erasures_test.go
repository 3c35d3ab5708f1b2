package importing

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func startSource(t *testing.T, options cluster.Options) (*cluster.Cluster, source) {
	c, client := startTarget(t, options)
	flags := []string{"--endpoints", strings.Join(client.Endpoints(), ","), "--cacert", c.PKI("ca.pem"), "--cert", c.PKI("client.pem"), "--key", c.PKI("client-key.pem")}
	return c, source{client, flags}
}

// UP2, UP5
func TestErasuresBeforeBetweenAndDuringRunsAreCarriedOver(t *testing.T) {
	t.Parallel()
	old, from := startSource(t, cluster.Options{})
	c, ours := startTarget(t, cluster.Options{})
	erase := func(patient int) {
		_, err := old.Command("erase", "--prefix", partition(patient), "--yes", "--no-wait")
		must(t, err)
	}
	for patient := range 5 {
		put(t, from.Client, partition(patient)+"allergy", "penicillin")
	}
	before := revision(t, from.Client)
	erase(1)
	run := from.importInto(t, c, "--follow")
	run.awaitText(ready)
	run.end(syscall.SIGKILL)
	erase(2)
	run = from.importInto(t, c, "--follow")
	run.awaitText(ready)
	erase(3)
	run.sayYes()
	run.awaitEnd(true, opened)

	requireSameRange(t, from.Client, ours, "", clientv3.WithRev(before))
	// TI1
	for patient := 1; patient <= 3; patient++ {
		watch := ours.Watch(bounded(t), partition(patient), clientv3.WithPrefix(), clientv3.WithRev(before+1))
		if told := <-watch; told.CompactRevision == 0 {
			t.Fatalf("a watch from before the erasure of patient %d was not cancelled: %+v", patient, told)
		}
	}
	listed, err := c.Command("erase", "--status")
	for patient := 1; patient <= 3; patient++ {
		if !strings.Contains(listed, partition(patient)) {
			t.Fatalf("the erasure of patient %d is not listed: %s %v", patient, listed, err)
		}
	}
}

// UP10
func TestNoPastReadShowsAPartOfAnImportedLargeDelete(t *testing.T) {
	t.Parallel()
	_, from := startSource(t, cluster.Options{})
	c, ours := startTarget(t, cluster.Options{})
	for first := 0; first < 1000; first += 40 {
		var puts []clientv3.Op
		for number := range 40 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("ward/", first+number, strings.Repeat("k", 30_000)), ""))
		}
		persist(t, func(ctx context.Context) error { _, err := from.Txn(ctx).Then(puts...).Commit(); return err })
	}
	before := revision(t, from.Client)
	persist(t, func(ctx context.Context) error {
		_, err := from.Delete(ctx, "ward/", clientv3.WithPrefix())
		return err
	})
	after := revision(t, from.Client)
	if after < before+3 {
		t.Fatal("the delete was not a large one")
	}
	put(t, from.Client, "ward/new", "kept")
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	requireRefusal(t, "compacted", func(ctx context.Context) error {
		_, err := ours.Get(ctx, "ward/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithRev(after-1))
		return err
	})
	requireSameHistory(t, from.Client, ours, "", after, revision(t, from.Client))
}
