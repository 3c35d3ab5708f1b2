// Steps of a Lock or Campaign that arrive after the call was given up.

package compat

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

// Each step of a call at a standby takes this long, so that a cut can catch a chosen one.
const lag = 400 * time.Millisecond

// standbyAndOthers gives a client of a standby, and one of the other keepers.
func standbyAndOthers(t *testing.T, c *cluster.Cluster) (standby cluster.Nodes, there, elsewhere *v3.Client) {
	leader, err := c.Leader()
	must(t, err)
	standby = c.Keepers().Except(leader)[:1]
	there, elsewhere = connect(t, c, standby...), connect(t, c, c.Keepers().Except(standby...)...)
	await(t, there, v3.OpPut("other", ""), nil)
	return standby, there, elsewhere
}

// TD3
func TestACampaignThatWasGivenUpOverwritesNoProclamation(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	c.CutsCatchLaggingBytes()
	// The cut catches the first commit, and then the second, which only a call that finds the key makes.
	for commit, name := range []string{"first", "second"} {
		standby, there, elsewhere := standbyAndOthers(t, c)
		lease := 1 + commit
		grantAll(t, elsewhere, int64(lease))
		if commit == 1 {
			succeeds(t, begin(t, bounded(t), elsewhere, election+"Campaign", name, lease, "earlier"))
		}
		c.Lag(standby, c.Keepers(), lag)
		impatient, giveUp := context.WithCancel(t.Context())
		begin(t, impatient, there, election+"Campaign", name, lease, "old")
		time.Sleep(time.Duration(commit)*lag + lag/2)
		c.CutOneWay(standby, c.Keepers())
		c.Lag(standby, c.Keepers(), 0)
		giveUp()

		session, err := concurrency.NewSession(elsewhere, concurrency.WithLease(v3.LeaseID(lease)))
		must(t, err)
		chief := concurrency.NewElection(session, name)
		must(t, chief.Campaign(bounded(t), "won"))
		must(t, chief.Proclaim(bounded(t), "new"))
		c.Heal()
		for range 10 {
			await(t, there, v3.OpPut("other", ""), nil)
			time.Sleep(lag / 4)
		}
		leader, err := chief.Leader(bounded(t))
		if must(t, err); string(leader.Kvs[0].Value) != "new" {
			t.Errorf("after a late %s commit, the leader's value is %q", name, leader.Kvs[0].Value)
		}
	}
}

func TestALockThatLeavesLateTakesNoLockFromGosMutex(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	standby, there, elsewhere := standbyAndOthers(t, c)
	grantAll(t, elsewhere, 1, 2)
	succeeds(t, begin(t, bounded(t), elsewhere, lock+"Lock", "ward", 1))
	impatient, giveUp := context.WithCancel(t.Context())
	begin(t, impatient, there, lock+"Lock", "ward", 2)
	awaitCount(t, there, "ward/", 2)
	c.CutOneWay(standby, c.Keepers())
	giveUp()
	// The keeper refuses this by itself, and so has read the cancellation before it.
	begin(t, bounded(t), there, election+"Resign")()

	await(t, elsewhere, v3.OpDelete("ward/1"), nil)
	session, err := concurrency.NewSession(elsewhere, concurrency.WithLease(2))
	must(t, err)
	mutex := concurrency.NewMutex(session, "ward")
	must(t, mutex.Lock(bounded(t)))
	c.Heal()
	for ctx, trail := bounded(t), ""; !strings.Contains(trail, `"delete"`); must(t, ctx.Err()) {
		trail, _ = c.Command("audit", "--prefix=ward/2")
	}
	held, err := elsewhere.Txn(bounded(t)).If(mutex.IsOwner()).Commit()
	if must(t, err); !held.Succeeded {
		t.Error("the Mutex has lost its key")
	}
}

// TH4. With an id, taking a lock is a commit of its own. The cut catches it.
func TestALockWithAnIDThatIsGivenUpAsItTakesTheLockHoldsNothing(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	c.CutsCatchLaggingBytes()
	grantAll(t, connect(t, c), 1)
	for try := range 10 {
		id := fmt.Sprint("lock", try)
		standby, there, elsewhere := standbyAndOthers(t, c)
		c.Lag(standby, c.Keepers(), lag)
		impatient, giveUp := context.WithCancel(underID(t.Context(), id))
		first := begin(t, impatient, there, lock+"Lock", "ward", 1)
		awaitCount(t, elsewhere, "ward/", 1)
		// It reads once before that.
		time.Sleep(lag + lag/2)
		c.CutOneWay(standby, c.Keepers())
		c.Lag(standby, c.Keepers(), 0)
		time.AfterFunc(2*lag, giveUp)
		if strings.Contains(first(), ": revision ") {
			t.Log("the cut came too late, so the lock is held")
			c.Heal()
			await(t, elsewhere, v3.OpDelete("ward/1"), nil)
			continue
		}
		begin(t, bounded(t), there, election+"Resign")()
		c.Heal()
		awaitCount(t, elsewhere, "ward/", 0)
		succeeds(t, begin(t, underID(bounded(t), id), elsewhere, lock+"Lock", "ward", 1))
		awaitCount(t, elsewhere, "ward/", 1)
		return
	}
	t.Fatal("no cut caught the Lock")
}

// TH7. Each try that is given up ends a round, and the last try must not go through them all.
func TestALockThatWasGivenUpOftenIsTakenInFewCommits(t *testing.T) {
	const tries = 80
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	grantAll(t, client, 1, 2)
	succeeds(t, begin(t, bounded(t), client, lock+"Lock", "ward", 1))
	for range tries {
		impatient, giveUp := context.WithCancel(underID(t.Context(), "waiter"))
		begin(t, impatient, client, lock+"Lock", "ward", 2)
		awaitCount(t, client, "ward/", 2)
		giveUp()
		awaitCount(t, client, "ward/", 1)
	}
	await(t, client, v3.OpDelete("ward/1"), nil)
	last := metadata.AppendToOutgoingContext(underID(bounded(t), "waiter"), "blindlog-user", "last")
	succeeds(t, begin(t, last, client, lock+"Lock", "ward", 2))
	trail, err := c.Command("audit", "--user=last")
	if must(t, err); strings.Count(trail, `"Lock"`) > 5 || !strings.Contains(trail, `"Lock"`) {
		t.Errorf("the last try made %d entries", strings.Count(trail, `"Lock"`))
	}
}

// TH8
func TestAKeeperThatIsCutOffSendsItsWaitersAndObserversAway(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	standby, there, elsewhere := standbyAndOthers(t, c)
	grantAll(t, elsewhere, 1, 2)
	succeeds(t, begin(t, bounded(t), elsewhere, election+"Campaign", "chief", 1, "first"))
	observed := begin(t, bounded(t), there, election+"Observe", "chief")
	succeeds(t, observed)
	waiter := begin(t, bounded(t), there, election+"Campaign", "chief", 2, "second")
	awaitCount(t, elsewhere, "chief/", 2)
	c.Isolate(standby)
	for _, told := range []string{waiter(), observed()} {
		if !strings.Contains(told, "etcdserver: ") {
			t.Error(told)
		}
	}
	c.Heal()
	awaitCount(t, elsewhere, "chief/", 1)
}

// TJ9
func TestAWaiterThatLosesItsRightsLeavesTheQueue(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	allow := func(prefix string) {
		all, own := []string{""}, []string{prefix}
		admit(t, c, table{"name": "client", "read": all, "write": all, "admin": true}, table{"name": "ward", "read": own, "write": own})
	}
	allow("ward/")
	admin, ward := connect(t, c), enrol(t, c, "ward")
	await(t, ward, v3.OpGet("ward/"), nil)
	grantAll(t, ward, 1, 2)
	succeeds(t, begin(t, bounded(t), admin, lock+"Lock", "ward", 1))
	waiter := begin(t, bounded(t), ward, lock+"Lock", "ward", 2)
	awaitCount(t, admin, "ward/", 2)
	allow("other/")
	if told := waiter(); !strings.Contains(told, "permission denied") {
		t.Fatal(told)
	}
	awaitCount(t, admin, "ward/", 1)
}

// TK3
func TestALockThatOutlastsAnOutageIsListedOnce(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": "2s"}})
	leader, err := c.Leader()
	must(t, err)
	client := connect(t, c, leader)
	grantAll(t, client, 1)
	c.Acceptors()[4:].Freeze()
	locked := begin(t, t.Context(), client, lock+"Lock", "ward", 1)
	time.Sleep(3 * time.Second)
	c.Acceptors()[4:].Thaw()
	succeeds(t, locked)
	trail, err := c.Command("audit", "--prefix=ward/")
	must(t, err)
	lines := slices.DeleteFunc(strings.Split(trail, "\n"), func(it string) bool { return !strings.Contains(it, `"Lock"`) })
	if distinct := slices.Compact(slices.Sorted(slices.Values(lines))); len(lines) == 0 || len(distinct) < len(lines) {
		t.Fatalf("the trail has:\n%s", trail)
	}
}
