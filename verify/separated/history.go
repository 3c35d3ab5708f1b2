// Old revisions of large values, asked of keepers that lack them.

package separated

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// LongHistory keeps every revision of a trial readable.
var LongHistory = map[string]any{"history_bytes": "4GiB"}

// version is one acknowledged put.
type version struct {
	value    string
	revision int64
}

// chronicle is all that one key has held.
type chronicle struct {
	key      string
	versions []version
}

// extend puts a value of any size. A compare keeps a retry from being applied twice.
func (c *chronicle) extend(t *trial.Trial, keeper *cluster.Node) {
	value := load.ValueMark + strings.Repeat(rand.Text(), 1+t.Random.IntN(1<<t.Random.IntN(12)))
	t.Insist(func(ctx context.Context) error {
		answer, err := t.ClientOf(keeper).Txn(ctx).If(clientv3.Compare(clientv3.Version(c.key), "=", len(c.versions))).
			Then(clientv3.OpPut(c.key, value, clientv3.WithPrevKV()), clientv3.OpGet(c.key)).Else(clientv3.OpGet(c.key)).Commit()
		if err != nil {
			return err
		}
		if answer.Succeeded && len(c.versions) > 0 {
			previous := answer.Responses[0].GetResponsePut().PrevKv
			t.Require(previous != nil && string(previous.Value) == c.versions[len(c.versions)-1].value, "%v gave a wrong prev_kv", keeper)
		}
		now := answer.Responses[len(answer.Responses)-1].GetResponseRange().Kvs[0]
		t.Require(string(now.Value) == value, "%v has another value for %s", keeper, c.key)
		c.versions = append(c.versions, version{value, now.ModRevision})
		return nil
	})
}

func (c *chronicle) requireReads(t *trial.Trial, keeper *cluster.Node, options ...clientv3.OpOption) {
	for _, it := range c.versions {
		t.Insist(func(ctx context.Context) error {
			answer, err := t.ClientOf(keeper).Get(ctx, c.key, append(options, clientv3.WithRev(it.revision))...)
			t.Require(err != nil || len(answer.Kvs) == 1 && string(answer.Kvs[0].Value) == it.value,
				"%v has another value at revision %d", keeper, it.revision)
			return err
		})
	}
}

// requireEvents opens one watch, which the stock client must see through without being told to.
func (c *chronicle) requireEvents(t *trial.Trial, keeper *cluster.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
	defer cancel()
	next := 0
	for response := range t.ClientOf(keeper).Watch(ctx, c.key, clientv3.WithRev(c.versions[0].revision), clientv3.WithPrevKV()) {
		t.Require(response.Err() == nil, "%v ended a watch: %v", keeper, response.Err())
		for _, event := range response.Events {
			t.Require(version{string(event.Kv.Value), event.Kv.ModRevision} == c.versions[next], "%v got event %d wrong", keeper, next)
			t.Require(next == 0 || event.PrevKv != nil && string(event.PrevKv.Value) == c.versions[next-1].value, "%v got prev_kv %d wrong", keeper, next)
			if next++; next == len(c.versions) {
				return
			}
		}
	}
	t.Must(fmt.Errorf("%v told of only %d of %d versions", keeper, next, len(c.versions)))
}

// OldRevisions asks for every version of a key, in each way there is, from the moment of the damage.
// It needs LongHistory.
func OldRevisions(t *trial.Trial, damages ...Damage) {
	c := &chronicle{key: t.Partitions[0] + "chronicle-" + rand.Text()}
	for range 200 {
		c.extend(t, t.Keepers()[0])
	}
	t.Inflict(trial.Kill, t.Keepers()) // so that none of them is still in memory
	t.Restore()
	for _, damage := range damages {
		for _, ask := range []func(*cluster.Node){
			func(keeper *cluster.Node) { c.requireEvents(t, keeper) },
			func(keeper *cluster.Node) { c.requireReads(t, keeper) },
			func(keeper *cluster.Node) { c.requireReads(t, keeper, clientv3.WithSerializable()) },
			func(keeper *cluster.Node) { c.extend(t, keeper) },
		} {
			victims := trial.OneOf(t, []cluster.Nodes{{t.Leader()}, t.Pick(1, t.Keepers()), t.Keepers()})
			Spoil(t, damage, victims)
			t.Revive(victims)
			ask(trial.OneOf(t, victims))
			t.Restore()
		}
	}
}
