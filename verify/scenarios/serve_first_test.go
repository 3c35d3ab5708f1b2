// Keepers that have every row serve clients while their values are still being brought back.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// The refill crawls through the first records. Each request reads later ones, which no other has read.
func TestAfterBothSitesAreLostEveryRequestIsAnsweredBeforeTheRefill(t *testing.T) {
	t.Parallel()
	const records, unrefilled, perTxn = 1500, 760, 5
	tuning := map[string]any{"segment_bytes": "1MiB", "history_bytes": "1GiB"}
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		key := func(n int) string { return fmt.Sprintf("%sarchive/%04d", t.Partitions[0], n) }
		value := func(n int) string { return strings.Repeat(fmt.Sprintf("%08d", n), 4<<10) }
		require := func(what string, first, count int, found ...*mvccpb.KeyValue) {
			t.Require(len(found) == count, "%s gave %d records, not %d", what, len(found), count)
			for i, it := range found {
				t.Require(it != nil && string(it.Value) == value(first+i), "%s gave a wrong value for %s", what, key(first+i))
			}
		}
		client, revisions := t.ClientOf(t.Leader()), map[int]int64{}
		once := func(ctx context.Context, id ...any) context.Context {
			return metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", fmt.Sprint(id...))
		}
		for first := 0; first < records; first += perTxn {
			var puts []clientv3.Op
			for n := range perTxn {
				puts = append(puts, clientv3.OpPut(key(first+n), value(first+n)))
			}
			revisions[first] = insisted(t, func(ctx context.Context) (*clientv3.TxnResponse, error) {
				return client.Txn(once(ctx, "save-the-archive-", first)).Then(puts...).Commit()
			}).Header.Revision
		}
		tryReplace := func(ctx context.Context, n int) (*clientv3.PutResponse, error) {
			return client.Put(once(ctx, "replace-a-record-", n), key(n), "new", clientv3.WithPrevKV())
		}
		replace := func(n int) *mvccpb.KeyValue {
			return insisted(t, func(ctx context.Context) (*clientv3.PutResponse, error) { return tryReplace(ctx, n) }).PrevKv
		}
		replace(records - 1)
		t.ExpectService(t.Keepers())

		t.Inflict(trial.Wipe, t.Zones("site-a", "site-b"))
		t.Must(t.Keepers().Retune(map[string]any{"catch_up_bytes_per_second": "16KiB"}))
		t.Revive(t.Keepers())
		repeated := insisted(t, func(ctx context.Context) (*clientv3.PutResponse, error) {
			answer, err := tryReplace(ctx, records-1)
			if err != nil {
				err = errors.Join(err, serveWithout(t, t.Zones("site-a", "site-b").Except(t.Keepers()...)))
			}
			return answer, err
		})
		require("the answer to a repeated request", records-1, 1, repeated.PrevKv)
		for i, keeper := range t.Keepers() {
			n := unrefilled + 240*i
			client = t.ClientOf(keeper)
			get := func(first, count int) []*mvccpb.KeyValue {
				return insisted(t, func(ctx context.Context) (*clientv3.GetResponse, error) {
					return client.Get(ctx, key(first), clientv3.WithRange(key(first+count)))
				}).Kvs
			}
			require("a get", n, 1, get(n, 1)...)
			require("prev_kv", n+1, 1, replace(n+1))
			compared := insisted(t, func(ctx context.Context) (*clientv3.TxnResponse, error) {
				return client.Txn(once(ctx, "compare-and-delete-", n)).
					If(clientv3.Compare(clientv3.Value(key(n+2)), "=", value(n+2))).
					Then(clientv3.OpDelete(key(n+3), clientv3.WithRange(key(n+13)), clientv3.WithPrevKV())).Commit()
			})
			t.Require(compared.Succeeded, "a comparison with the right value failed")
			require("a delete", n+3, 10, compared.Responses[0].GetResponseDeleteRange().PrevKvs...)
			require("a watch", n+20, 40, insisted(t, func(ctx context.Context) (found []*mvccpb.KeyValue, err error) {
				for page := range client.Watch(ctx, key(n+20), clientv3.WithRange(key(n+60)), clientv3.WithRev(revisions[n+20])) {
					for _, event := range page.Events {
						found = append(found, event.Kv)
					}
					if len(found) >= 40 || page.Err() != nil {
						return found, page.Err()
					}
				}
				return nil, ctx.Err()
			})...)
			require("a long range", n+60, 180, get(n+60, 180)...)
		}
		for _, keeper := range t.Keepers() {
			t.Eventually(func() error {
				if missing, err := keeper.Metric("missing_values"); missing == 0 {
					return fmt.Errorf("%v was refilled first (%v)", keeper, err)
				}
				return nil
			})
		}
		t.ExpectService(t.Keepers())
		t.ExpectNoneNamedBut(nil)

		t.Inflict(trial.Kill, t.Keepers())
		t.Must(t.Keepers().Retune(map[string]any{"catch_up_bytes_per_second": "4GiB"}))
	})
}

func insisted[T any](t *trial.Trial, request func(context.Context) (T, error)) (answer T) {
	t.Insist(func(ctx context.Context) (err error) {
		answer, err = request(ctx)
		return err
	})
	return answer
}
