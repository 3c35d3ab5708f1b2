// What the keepers hold and what watchers saw, against what the crowd was told.

package crowded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// watcher follows the marks on a connection of the crowd. The client resumes it after a fault.
type watcher struct {
	mutex     sync.Mutex
	revisions []int64
	err       error
}

func watch(t *trial.Trial, client *clientv3.Client) *watcher {
	var from int64
	t.Insist(func(ctx context.Context) error {
		got, err := client.Get(ctx, markPrefix)
		if err == nil {
			from = got.Header.Revision + 1
		}
		return err
	})
	w := &watcher{}
	go func() {
		for response := range client.Watch(context.Background(), markPrefix, clientv3.WithPrefix(), clientv3.WithRev(from)) {
			w.mutex.Lock()
			for _, event := range response.Events {
				w.revisions = append(w.revisions, event.Kv.ModRevision)
			}
			w.err = response.Err()
			w.mutex.Unlock()
		}
	}()
	return w
}

func (c *crowd) account(t *trial.Trial, watchers []*watcher) {
	t.Must(errors.Join(c.wrong[:min(5, len(c.wrong))]...))
	// A write whose client gave up may still be on its way, so all are judged at one revision.
	var revision int64
	var revisions []int64
	for _, keeper := range t.Keepers() {
		marks := readMarks(t, keeper, &revision)
		t.Must(judge(c.writes, marks))
		revisions = revisions[:0]
		for _, mark := range marks {
			revisions = append(revisions, mark.ModRevision)
		}
	}
	slices.Sort(revisions)
	for _, w := range watchers {
		t.Eventually(func() error { return w.judge(t, revisions) })
	}
	var report trial.Report
	for _, w := range c.writes {
		switch report.Requests++; {
		case w.err == nil:
			report.Saved++
		case load.IsRefusal(w.err):
			report.Refused++
		default:
			report.Unknown++
		}
	}
	t.Count(report)
}

func judge(writes []write, marks map[string]mvccpb.KeyValue) error {
	for _, w := range writes {
		switch mark := marks[w.mark]; {
		case mark.Version > 1:
			return fmt.Errorf("%s was applied %d times, at revisions %d and %d", w.mark, mark.Version, mark.CreateRevision, mark.ModRevision)
		case w.err == nil && mark.ModRevision != w.revision:
			return fmt.Errorf("%s was acknowledged at revision %d, and is at %d", w.mark, w.revision, mark.ModRevision)
		case load.IsRefusal(w.err) && mark.Version > 0:
			return fmt.Errorf("%s was applied, though its client was told: %w", w.mark, w.err)
		}
	}
	return nil
}

// judge requires each of the revisions in order, as far as history lasted. An error means "not yet".
func (w *watcher) judge(t *trial.Trial, revisions []int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i := range min(len(revisions), len(w.revisions)) {
		t.Require(w.revisions[i] == revisions[i], "a watcher's event %d has revision %d, and not %d", i, w.revisions[i], revisions[i])
	}
	if len(w.revisions) >= len(revisions) || errors.Is(w.err, rpctypes.ErrCompacted) {
		return nil
	}
	return fmt.Errorf("a watcher has %d of %d events; its last error: %v", len(w.revisions), len(revisions), w.err)
}

// readMarks reads at `revision`, and sets that if it is 0.
func readMarks(t *trial.Trial, keeper *cluster.Node, revision *int64) map[string]mvccpb.KeyValue {
	marks := map[string]mvccpb.KeyValue{}
	for from, more := markPrefix, true; more; {
		t.Insist(func(ctx context.Context) error {
			page, err := t.ClientOf(keeper).Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(markPrefix)),
				clientv3.WithLimit(50_000), clientv3.WithRev(*revision))
			if err != nil {
				return err
			}
			*revision, more = cmp.Or(*revision, page.Header.Revision), page.More
			for _, mark := range page.Kvs {
				marks[string(mark.Key)], from = *mark, string(mark.Key)+"\x00"
			}
			return nil
		})
	}
	return marks
}
