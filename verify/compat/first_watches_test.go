package compat

import (
	"context"
	"fmt"
	"testing"

	v3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

// A keeper's first watch starts to follow its log, while the others join in and batches keep coming.
func TestWatchesThatBeginTogetherAtAFreshKeeperMissNothing(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"batch_commands_max": 2}})
	keepers := c.Keepers()
	writer := connect(t, c, keepers[:2]...)
	for number := range 64 {
		go func() {
			for t.Context().Err() == nil {
				_, _ = writer.Put(t.Context(), fmt.Sprint("k", number), "v")
			}
		}()
	}
	for range 20 {
		keepers[2:].Kill()
		must(t, keepers[2:].Start())
		must(t, c.AwaitHealthy())
		client := connect(t, c, keepers[2])
		var watchers errgroup.Group
		for number := range 64 {
			// Other metadata gives it a call of its own.
			ctx := metadata.AppendToOutgoingContext(bounded(t), "watcher", fmt.Sprint(number))
			watchers.Go(func() error { return followWithoutAGap(ctx, client) })
		}
		must(t, watchers.Wait())
	}
}

func followWithoutAGap(ctx context.Context, client *v3.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := client.Watch(ctx, "k", v3.WithPrefix(), v3.WithCreatedNotify())
	first := (<-watch).Header.Revision
	last := first
	for response := range watch {
		for _, event := range response.Events {
			if last++; event.Kv.ModRevision != last {
				return fmt.Errorf("a watch was told of revision %d in place of %d", event.Kv.ModRevision, last)
			}
		}
		if last > first+100 {
			return nil
		}
	}
	return fmt.Errorf("a watch ended at revision %d", last)
}
