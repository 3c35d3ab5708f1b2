// Every trial checks its watchers. But history is short there, so after a fault they may be
// cancelled and start afresh. Here they may not.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

var allHistory = map[string]any{"history_bytes": "4GiB"}

func TestWatchesOutliveTheirKeepers(t *testing.T) {
	inBothModes(t, allHistory, func(t *trial.Trial) {
		t.Prepare(t.Keepers())
		for _, harm := range []trial.Harm{trial.Kill, trial.Isolate, trial.Wipe, trial.RollBack} {
			t.Survive(harm, cluster.Nodes{t.Leader()})
		}
		requireNoneCompacted(t)
	})
}

func TestWatchesThroughAKeeperWithNoSeat(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 4} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			options := trial.Options{Tuning: allHistory, Load: load.Light, Shards: shards, SpareKeeper: true}
			report, err := trial.Run(options, func(t *trial.Trial) {
				for i, harm := range []trial.Harm{trial.Kill, trial.Freeze, trial.Wipe, trial.Isolate} {
					t.Survive(harm, t.Keepers()[i:i+1])
				}
				requireNoneCompacted(t)
			})
			t.Logf("%+v", report)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func requireNoneCompacted(t *trial.Trial) {
	t.Must(t.Watchers.AwaitCaughtUp(cluster.Patience))
	for _, watch := range t.Watchers.History() {
		t.Require(!watch.Compacted, "%v was cancelled, though all history is kept", watch)
	}
}

// The control: watchers that are each denied one real event must be caught.
func TestOneLostEventIsCaught(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, err := c.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	l := load.Start([]clientv3.KV{client}, load.Light)
	watchers := l.Watch([]clientv3.Watcher{lossy{client}})
	for range 2 {
		if err := errors.Join(watchers.AwaitCaughtUp(cluster.Patience), l.AwaitSaves([]int{0}, 100, cluster.Patience)); err != nil {
			t.Error(err)
		}
	}
	watchers.Stop()
	l.Stop()
	err = history.CheckWatches(l.History(), watchers.History())
	if err == nil || !strings.Contains(err.Error(), "missed") && !strings.Contains(err.Error(), "does not follow on") {
		t.Fatalf("the verdict was: %v", err)
	}
}

type lossy struct{ clientv3.Watcher }

func (l lossy) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	from, to := l.Watcher.Watch(ctx, key, options...), make(chan clientv3.WatchResponse)
	go func() {
		defer close(to)
		hasLost := false
		for response := range from {
			if !hasLost && len(response.Events) > 0 {
				response.Events, hasLost = response.Events[1:], true
			}
			to <- response
		}
	}()
	return to
}
