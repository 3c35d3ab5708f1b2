// Answers that are too large to be fetched from another keeper.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

// A keeper that is catching up asks the leader, which sends it no more than 48 MiB at once.
// A client that wants more may have to wait, but must not be told that it is asking too much.
func TestLargeAnswersWaitForAKeeperToCatchUp(t *testing.T) {
	const records = 64
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"history_bytes": "4GiB"}})
	ctx, cancel := context.WithTimeout(context.Background(), 2*cluster.Patience)
	defer cancel()
	leader, err := c.Leader()
	must(err)
	writer, err := c.Client(leader)
	must(err)
	defer writer.Close()
	for i := range records {
		_, err := writer.Put(ctx, fmt.Sprint("big/", i), strings.Repeat("x", 1<<20))
		must(err)
	}
	deleted, err := writer.Delete(ctx, "big/", clientv3.WithPrefix())
	must(err)

	victim := c.Keepers().Except(leader)[:1]
	must(victim.Wipe())
	c.Throttle(c.Keepers(), victim, 2<<20)
	must(victim.Start())
	client, err := c.Client(victim...)
	must(err)
	defer client.Close()
	untilAnswered := func(each time.Duration, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
		for {
			attempt, giveUp := context.WithTimeout(ctx, each)
			got, err := client.Get(attempt, key, options...)
			giveUp()
			if err == nil || ctx.Err() != nil || strings.Contains(err.Error(), "too large") {
				return got, err
			}
		}
	}
	_, err = untilAnswered(500*time.Millisecond, "small")
	must(err)
	status, err := c.Status()
	must(err)
	if status[victim[0].Name] != "catching-up" {
		t.Fatal("a small read was not answered until the keeper had caught up")
	}

	var both errgroup.Group
	both.Go(func() error {
		got, err := untilAnswered(cluster.Patience, "big/", clientv3.WithPrefix(), clientv3.WithRev(deleted.Header.Revision-1))
		if err == nil && len(got.Kvs) != records {
			return fmt.Errorf("read %d records", len(got.Kvs))
		}
		return err
	})
	both.Go(func() error {
		told := <-client.Watch(ctx, "big/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
		if len(told.Events) != records {
			return errors.Join(fmt.Errorf("the watch was told %d events", len(told.Events)), told.Err())
		}
		return nil
	})
	must(both.Wait())
}
