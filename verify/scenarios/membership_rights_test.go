// Rights that are taken away while a keeper cannot hear of it.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// M6. The keeper that missed the change is then cut off, and later the only one.
func TestLostRightsAreLostAtEveryKeeper(t *testing.T) {
	t.Parallel()
	revoke := func(t *trial.Trial) error { return firstAdministrator(t).run("cert", "revoke", "ward") }
	narrow := func(t *trial.Trial) error {
		firstAdministrator(t).edit(t, func(config table) {
			ward := entry(config, "client", "ward")
			ward["read"], ward["write"] = []string{"elsewhere/"}, []string{"elsewhere/"}
		})
		return firstAdministrator(t).run("apply")
	}
	for name, it := range map[string]struct {
		withdraw func(*trial.Trial) error
		harm     trial.Harm
	}{
		"revoked, keeper down":     {revoke, trial.Kill},
		"revoked, keeper cut off":  {revoke, trial.Isolate},
		"narrowed, keeper frozen":  {narrow, trial.Freeze},
		"narrowed, keeper rewound": {narrow, trial.RollBack},
	} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, 2, func(t *trial.Trial) { withdrawRights(t, it.harm, it.withdraw) })
		})
	}
}

func withdrawRights(t *trial.Trial, harm trial.Harm, withdraw func(*trial.Trial) error) {
	away := cluster.Nodes{t.Leader()}
	others := t.Keepers().Except(away...)
	firstAdministrator(t).edit(t, func(config table) {
		config["client"] = append(config["client"].([]any), table{"name": "ward", "read": []string{""}, "write": []string{""}})
	})
	t.Must(errors.Join(firstAdministrator(t).run("apply"), firstAdministrator(t).run("cert", "issue", "ward")))
	identity, err := t.TLS("ward")
	t.Must(err)
	ward, err := cluster.Connect(identity, "https://"+away[0].Client)
	t.Must(err)
	defer ward.Close()

	watching, stop := context.WithCancel(context.Background())
	defer stop()
	var overheard atomic.Bool
	for _, partition := range t.Partitions {
		t.Insist(func(ctx context.Context) error {
			_, err := ward.Put(ctx, partition+"chart", "before")
			return err
		})
		watch := ward.Watch(watching, partition+"chart", clientv3.WithCreatedNotify())
		t.Require((<-watch).Created, "no watch while it had the right")
		go func() {
			for response := range watch {
				for _, event := range response.Events {
					overheard.CompareAndSwap(false, string(event.Kv.Value) == "after")
				}
			}
		}()
	}
	t.Prepare(away)

	if harm != trial.RollBack {
		t.Inflict(harm, away)
		t.ExpectService(others)
	}
	t.Must(withdraw(t))
	for _, partition := range t.Partitions {
		t.Put(others[0], partition+"chart", "after")
	}
	if harm == trial.RollBack {
		t.Inflict(harm, away)
	}
	t.Inflict(trial.Isolate, away)
	away.Thaw()
	t.Revive(away)
	t.Must(serveNothing(t, ward))

	t.Inflict(trial.Kill, others)
	t.HealAndReset()
	t.Must(serveNothing(t, ward))
	t.ExpectService(away)
	t.Must(serveNothing(t, ward))
	t.Require(!overheard.Load(), "an open watch outlived its right")
	for _, partition := range t.Partitions {
		t.Insist(func(ctx context.Context) error {
			if _, err := ward.Get(ctx, partition+"chart"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
				return fmt.Errorf("the client is not told that it is denied, but: %v", err)
			}
			answer, err := t.ClientOf(away[0]).Get(ctx, partition+"chart")
			t.Require(err != nil || string(answer.Kvs[0].Value) == "after", "a refused write took effect")
			return err
		})
	}
}

// serveNothing makes every kind of call, again and again, for long enough to span an election.
func serveNothing(t *trial.Trial, client *clientv3.Client) error {
	ctx, stop := context.WithTimeout(context.Background(), trial.SeveralElections)
	defer stop()
	var callers errgroup.Group
	insist := func(what string, isServed func() bool) {
		callers.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if isServed() {
					return fmt.Errorf("%s was served by rights that had been taken away", what)
				}
			}
			return nil
		})
	}
	for _, partition := range t.Partitions {
		key := partition + "chart"
		for what, op := range map[string]clientv3.Op{
			"a read":              clientv3.OpGet(key),
			"a serializable read": clientv3.OpGet(key, clientv3.WithSerializable()),
			"a read of all":       clientv3.OpGet("", clientv3.WithPrefix(), clientv3.WithSerializable(), clientv3.WithLimit(1)),
			"a comparison":        clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", "after")}, nil, nil),
			"a put":               clientv3.OpPut(key, "forged"),
			"a delete":            clientv3.OpDelete(key),
		} {
			insist(what, func() bool {
				_, err := client.Do(ctx, op)
				return err == nil
			})
		}
		insist("a new watch", func() bool {
			response := <-client.Watch(ctx, key, clientv3.WithRev(1))
			return len(response.Events) > 0 || response.CompactRevision > 0
		})
	}
	return callers.Wait()
}
