// Locks and elections whose calls are repeated, given up or held up.

package compat

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	v3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func awaitCount(t *testing.T, client *v3.Client, prefix string, count int64) {
	t.Helper()
	for ctx := bounded(t); ; time.Sleep(5 * time.Millisecond) {
		found, err := client.Get(ctx, prefix, v3.WithPrefix())
		if must(t, ctx.Err()); err == nil && found.Count == count {
			return
		}
	}
}

func succeeds(t *testing.T, next func() string) string {
	t.Helper()
	answer := next()
	if !strings.Contains(answer, ": revision ") {
		t.Fatal(answer)
	}
	return answer
}

func TestLocksHonourRequestIDs(t *testing.T) {
	for _, shards := range []int{0, 2} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) { locksHonourRequestIDs(t, shards) })
	}
}

func locksHonourRequestIDs(t *testing.T, shards int) {
	client := connect(t, cluster.ForTest(t, cluster.Options{Shards: shards}))
	grantAll(t, client, 1, 2)
	call := func(id, method string, request ...any) func() string {
		return begin(t, underID(bounded(t), id), client, lock+method, request...)
	}
	first := succeeds(t, call("lock", "Lock", "ward", 1))
	succeeds(t, call("unlock", "Unlock", "ward/1"))
	if late := call("lock", "Lock", "ward", 1)(); late != first {
		t.Errorf("a late try got %s, and the first %s", late, first)
	}
	awaitCount(t, client, "ward/", 0)
	succeeds(t, call("again", "Lock", "ward", 1))
	succeeds(t, call("unlock", "Unlock", "ward/1"))
	awaitCount(t, client, "ward/", 1)

	impatient, giveUp := context.WithCancel(underID(t.Context(), "waiter"))
	begin(t, impatient, client, lock+"Lock", "ward", 2)
	awaitCount(t, client, "ward/", 2)
	giveUp()
	awaitCount(t, client, "ward/", 1)
	if shards == 0 {
		last, err := client.Put(bounded(t), "other", "")
		must(t, err)
		_, err = client.Compact(bounded(t), last.Header.Revision)
		must(t, err)
	}
	nextTry := call("waiter", "Lock", "ward", 2)
	awaitCount(t, client, "ward/", 2)
	succeeds(t, call("last", "Unlock", "ward/1"))
	succeeds(t, nextTry)
}

func TestLockWaitersOutlastAnOutageOrLeaveAfterIt(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": "2s"}})
	client := connect(t, c, c.Keepers()[0])
	grantAll(t, client, 1, 2, 3)
	succeeds(t, begin(t, bounded(t), client, lock+"Lock", "ward", 1))
	impatient, giveUp := context.WithCancel(t.Context())
	begin(t, impatient, client, lock+"Lock", "ward", 2)
	awaitCount(t, client, "ward/", 2)
	waiter := begin(t, t.Context(), client, lock+"Lock", "ward", 3)
	awaitCount(t, client, "ward/", 3)

	c.Acceptors()[:3].Kill()
	cluster.OutlastReadLeases()
	failedRead := func() { begin(t, bounded(t), client, election+"Leader", "ward")() }
	// A waiter looks again once its keeper confirms no reads, so one of its reads fails meanwhile.
	for range 3 {
		failedRead()
	}
	giveUp()
	failedRead()
	failedRead()
	must(t, c.Acceptors()[:3].Start())
	awaitCount(t, client, "ward/", 2)
	await(t, client, v3.OpDelete("ward/1"), nil)
	succeeds(t, waiter)
}

func TestAnElectionsObserverGetsEachValueAndItsTrailEachCall(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c)
	grantAll(t, client, 1)
	succeeds(t, begin(t, bounded(t), client, election+"Campaign", "chief", 1, "first"))
	observed := begin(t, bounded(t), client, election+"Observe", "chief")
	succeeds(t, observed)
	var proclamations []func() string
	for value := range 50 {
		// It names no lease.
		proclamations = append(proclamations, begin(t, bounded(t), client, election+"Proclaim", fields("chief", "chief/1", 2), fmt.Sprint(value)))
	}
	for number, proclamation := range proclamations {
		succeeds(t, proclamation)
		if told := observed(); !strings.Contains(told, fmt.Sprintf("revision %d,", 3+number)) {
			t.Fatalf("in place of revision %d, the observer got %s", 3+number, told)
		}
	}
	trail, err := c.Command("audit", "--prefix=chief/")
	if must(t, err); strings.Count(trail, `"Campaign"`) != 1 || strings.Count(trail, `"Proclaim"`) != 50 || strings.Contains(trail, `"Txn"`) {
		t.Errorf("the trail is %s", trail)
	}
	_, err = client.Revoke(bounded(t), 1)
	must(t, err)
	awaitCount(t, client, "chief/", 0)
}

func TestTwoLocksOfOneLeaseThatAreGivenUpHoldNothing(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	grantAll(t, client, 1)
	c.Acceptors().Freeze()
	for range 2 {
		hasty, giveUp := context.WithTimeout(t.Context(), 200*time.Millisecond)
		client.ActiveConnection().Invoke(hasty, lock+"Lock", &pb.StatusRequest{XXX_unrecognized: []byte(fields("ward", 1))}, &pb.CompactionResponse{})
		giveUp()
	}
	// The keeper refuses this by itself, and so has read the cancellations before it.
	begin(t, bounded(t), client, election+"Resign")()
	c.Acceptors().Thaw()
	await(t, client, v3.OpPut("other", ""), nil)
	awaitCount(t, client, "ward/", 0)
}
