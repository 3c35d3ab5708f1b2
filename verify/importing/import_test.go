package importing

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const ready, opened = "Ready to switch over", "The new cluster is open"

func compact(t *testing.T, from source, revision int64) {
	persist(t, func(ctx context.Context) error {
		if _, err := from.Compact(ctx, revision, clientv3.WithCompactPhysical()); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		return nil // an earlier try did it
	})
}

func TestABusyEtcdIsImportedWhileNodesAndTheCommandAreKilled(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{})
	put(t, from.Client, "\x00", strings.Repeat("large", 300_000))
	put(t, from.Client, "\xff\xff", "last")
	oldest := fill(t, from.Client, 800)
	compact(t, from, oldest)
	fill(t, from.Client, 3100)
	stopWriting := keepWriting(t, from.Client)
	early := ours.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(2), clientv3.WithCreatedNotify())
	<-early

	for _, step := range []string{"Copying the records", "Following"} {
		run := from.importInto(t, c, "--follow")
		run.awaitText(step)
		requireClosed(t, ours)
		run.end(syscall.SIGKILL)
	}
	leader, err := c.Leader()
	must(t, err)
	victims := c.Acceptors()[:2].And(leader)
	fill(t, from.Client, 1000)
	run := from.importInto(t, c, "--follow")
	run.awaitText("Following")
	victims.Kill()
	run.awaitText(ready)
	must(t, victims.Start())
	requireClosed(t, ours)
	stopWriting()
	run.sayYes()
	run.awaitEnd(true, opened)

	if told := <-early; len(told.Events) > 0 || told.CompactRevision < oldest {
		t.Fatalf("a watch from before the import got %d events, and %v", len(told.Events), told.Err())
	}

	// What was loaded must be in the shares, like any write.
	must(t, c.AwaitHealthy())
	c.Keepers().Kill()
	must(t, c.Keepers().Wipe())
	must(t, c.Keepers().Start())
	must(t, c.AwaitHealthy())
	requireRefusal(t, "compacted", func(ctx context.Context) error { _, err := ours.Get(ctx, "k", clientv3.WithRev(oldest-1)); return err })
	newest := revision(t, from.Client)
	if reached := revision(t, ours); reached != newest {
		t.Fatalf("the target is at revision %d, and the source at %d", reached, newest)
	}
	requireSameHistory(t, from.Client, ours, "", oldest, newest)
	from.importInto(t, c).awaitEnd(false, "not empty")
}

func TestLeasesAndCompactionOnTheWayFromEtcdIntoShards(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{Shards: 2})
	fill(t, from.Client, 1200)
	lease, err := from.Grant(bounded(t), 3600)
	must(t, err)
	put(t, from.Client, "lock", "held", clientv3.WithLease(lease.ID))
	withLeases := from.importInto(t, c, "--follow")
	withLeases.awaitText(ready)
	withLeases.end(syscall.SIGKILL)
	from.importInto(t, c, "--drop-leases").awaitEnd(false, "unfinished import")
	requireClosed(t, ours)
	persist(t, func(context.Context) error {
		if said, _ := c.Command("status"); !strings.Contains(said, "closed to clients") {
			return errors.New(said)
		}
		return nil
	})
	startEtcd(t).importInto(t, c).awaitEnd(false, "unfinished import")
	from.importInto(t, c, "--abandon").awaitEnd(true, "empty again")
	if left := get(t, ours, "", clientv3.WithPrefix(), clientv3.WithSerializable()); left.Count != 0 {
		t.Fatalf("%d records are left", left.Count)
	}

	run := from.importInto(t, c, "--drop-leases", "--follow")
	run.awaitText(ready)
	run.end(syscall.SIGTERM) // not SIGINT, which a background job inherits as ignored
	oldest := fill(t, from.Client, 100)
	compact(t, from, oldest)
	newest := fill(t, from.Client, 1000)
	from.importInto(t, c, "--drop-leases", "--yes").awaitEnd(true, opened)
	for patient := range 6 {
		requireSameHistory(t, from.Client, ours, partition(patient), oldest, newest)
	}
	if lock := get(t, ours, "lock").Kvs; len(lock) != 1 || lock[0].Lease != 0 {
		t.Fatalf("the key that had a lease is %v", lock)
	}
	requireRefusal(t, "spans shards", func(ctx context.Context) error {
		_, err := ours.Get(ctx, "patient/", clientv3.WithPrefix())
		return err
	})
}

func TestFromBlindlog(t *testing.T) {
	t.Parallel()
	from := startBlindlog(t, 1)
	c, ours := startTarget(t, cluster.Options{Sharing: "shamir"})
	oldest := fill(t, from.Client, 300)
	compact(t, from, oldest)
	fill(t, from.Client, 1100)
	stopWriting := keepWriting(t, from.Client)
	first := from.importInto(t, c, "--follow")
	first.awaitText(ready)
	stopWriting()
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	requireSameHistory(t, from.Client, ours, "", oldest, revision(t, from.Client))
	first.awaitEnd(false, "taken over")
}

func TestFromBlindlogWithShards(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{2, 3} {
		t.Run(fmt.Sprint("Into", shards), func(t *testing.T) {
			t.Parallel()
			from := startBlindlog(t, 2)
			fill(t, from.Client, 200)
			c, ours := startTarget(t, cluster.Options{Shards: shards})
			run := from.importInto(t, c, "--follow")
			run.awaitText(ready)
			requireClosed(t, ours)
			fill(t, from.Client, 100)
			run.sayYes()
			run.awaitEnd(true, opened)
			requireSameRange(t, from.Client, ours, "", clientv3.WithSerializable())
			for patient := range patients {
				key := partition(patient)
				theirs, reached := get(t, from.Client, key).Header.Revision, get(t, ours, key).Header.Revision
				if reached < theirs {
					t.Fatalf("the revision of %s went back from %d to %d", key, theirs, reached)
				}
				requireRefusal(t, "compacted", func(ctx context.Context) error { _, err := ours.Get(ctx, key, clientv3.WithRev(reached-1)); return err })
				// TP4: the shard has other partitions than the one that this watcher followed.
				watching, stop := context.WithTimeout(t.Context(), cluster.Patience)
				resumed := <-ours.Watch(watching, key, clientv3.WithRev(theirs+1))
				if stop(); resumed.CompactRevision == 0 {
					t.Fatalf("a watch of %s was resumed after the source's revision %d", key, theirs)
				}
			}
		})
	}
}

func TestEveryShardOfASourceThatSpreadsOnlyPatientsIsFound(t *testing.T) {
	t.Parallel()
	from := startBlindlog(t, 3, "--as-init")
	for patient := range 20 {
		put(t, from.Client, partition(patient)+"name", "ada")
	}
	c, ours := startTarget(t, cluster.Options{AsInit: true, Shards: 2})
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	requireSameRange(t, from.Client, ours, "", clientv3.WithSerializable())
}

func TestASwappedSourceAndAClusterInUseAreRefused(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{Shards: 2})
	port := portsForEtcd()
	for _, outcome := range []string{ready, "the records differ"} {
		t.Run(outcome, func(t *testing.T) {
			twin := startEtcdAt(t, port)
			put(t, twin.Client, "key", outcome)
			twin.importInto(t, c, "--follow").awaitText(outcome)
		})
	}
	requireClosed(t, ours)
	from.importInto(t, c, "--abandon").awaitEnd(true, "empty again")

	put(t, ours, "ours", "kept")
	from.importInto(t, c).awaitEnd(false, "not empty")
	from.importInto(t, c, "--abandon").awaitEnd(true, "nothing was changed")
	if left := get(t, ours, "", clientv3.WithPrefix(), clientv3.WithSerializable()); left.Count != 1 {
		t.Fatalf("%d records are left", left.Count)
	}
}

func TestASourceThatWasPutBackAndWrittenAgainIsRefused(t *testing.T) {
	t.Parallel()
	c, ours := startTarget(t, cluster.Options{})
	port := portsForEtcd()
	for _, run := range [][2]string{{"500 mg", ready}, {"500 mg", "An earlier run checked"}, {"10 mg", "the records differ"}} {
		inOneLife(t, port, func(twin source) {
			put(t, twin.Client, "ward/dose", run[0])
			twin.importInto(t, c, "--follow").awaitText(run[1])
		})
	}
	requireClosed(t, ours)
}
