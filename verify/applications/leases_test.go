package applications

import (
	"context"
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"blindlog/verify/cluster"
	"blindlog/verify/leased"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestNoLeaseEndsEarlyWhileKeepersFail(t *testing.T) {
	t.Parallel()
	_, err := trial.Run(trial.Options{Shards: 2, Load: load.Light}, leased.Beside(func(t *trial.Trial) {
		for number, harm := range []trial.Harm{trial.Kill, trial.Freeze, trial.Kill} {
			t.Survive(harm, t.Keepers()[number:number+1])
		}
		t.Outlast(trial.Wipe, t.Keepers())
	}))
	must(t, err)
}

func TestALockOutlivesTheWholeClusterAndPassesOnWhenItsHolderDies(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 3})
	client := connect(t, c, c.Keepers()...)
	session := func(ttl int) *concurrency.Session {
		session, err := concurrency.NewSession(client, concurrency.WithTTL(ttl))
		must(t, err)
		return session
	}
	holder, rival := session(600), session(600)
	for ward := range 8 {
		must(t, concurrency.NewMutex(holder, fmt.Sprint("ward-", ward)).Lock(bounded(t)))
	}
	c.Nodes.Kill()
	must(t, c.Nodes.Start())
	must(t, c.AwaitHealthy())
	for ward := range 8 {
		await(t, func(ctx context.Context) error {
			err := concurrency.NewMutex(rival, fmt.Sprint("ward-", ward)).TryLock(ctx)
			if err == nil {
				t.Fatal("two hold one lock")
			} else if errors.Is(err, concurrency.ErrLocked) {
				return nil
			}
			return err
		})
	}
	await(t, func(ctx context.Context) error {
		left, err := client.TimeToLive(ctx, holder.Lease(), clientv3.WithAttachedKeys())
		if err == nil && (len(left.Keys) != 8 || left.GrantedTTL != 600) {
			t.Fatalf("the holder's lease is %+v", left)
		}
		return err
	})

	// Its session is short, and a crowded machine may let it lapse.
	await(t, func(ctx context.Context) error {
		dying := session(2)
		defer dying.Orphan()
		return concurrency.NewElection(dying, "chief").Campaign(ctx, "first")
	})
	election := concurrency.NewElection(rival, "chief")
	await(t, func(ctx context.Context) error { return election.Campaign(ctx, "second") })
	if chief := <-election.Observe(bounded(t)); len(chief.Kvs) != 1 || string(chief.Kvs[0].Value) != "second" {
		t.Fatalf("the chief is %v", chief.Kvs)
	}
}

// TH3
func TestARevokeWithKeysInAnotherShardGetsItsFirstAnswerAgain(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	key := patientInShard1(t, client)
	lease, err := client.Grant(bounded(t), 600)
	must(t, err)
	do(t, client, clientv3.OpPut(key, "", clientv3.WithLease(lease.ID)))
	var revisions [2]int64
	for try := range revisions {
		revoked, err := client.Revoke(withField(bounded(t), "blindlog-request-id", "1"), lease.ID)
		must(t, err)
		revisions[try] = revoked.Header.Revision
		do(t, client, clientv3.OpPut("unspread", ""))
	}
	if revisions[0] != revisions[1] {
		t.Error("the tries got the revisions", revisions)
	}
}
