// Without a partition depth, p/x/y/k may be in another shard than p/. From the moment that such a
// key exists, a range over p/ must have it or be refused, whatever happens to the nodes.

package sharded

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// WhileNesting races nested keys against ranges all through the steps. Afterwards, when the logs
// have been cleaned, refilled or moved, it asks about every key again.
func WhileNesting(t *trial.Trial, steps func()) {
	clients := t.Clients()
	running, stop := context.WithCancel(context.Background())
	defer stop()
	var racers errgroup.Group
	existing := make([][]string, len(clients))
	for i := range clients {
		racers.Go(func() error {
			for turn := 0; running.Err() == nil; turn++ {
				keys, err := race(clients[i], clients[turn%len(clients)])
				if existing[i] = append(existing[i], keys...); err != nil {
					return err
				}
				time.Sleep(150 * time.Millisecond)
			}
			return nil
		})
	}
	steps()
	stop()
	t.Must(racers.Wait())
	keys := slices.Concat(existing...)
	t.Note("asking again about %d nested keys", len(keys))
	t.Require(len(keys) > 0, "no nested key was saved")
	var taken atomic.Int64
	t.SideBySide(32, func(t *trial.Trial) {
		for i := taken.Add(1); i <= int64(len(keys)); i = taken.Add(1) {
			t.Insist(func(ctx context.Context) error {
				wrong, err := overlooks(ctx, t.ClientOf(trial.OneOf(t, t.Keepers())), keys[i-1])
				t.Must(wrong)
				return err
			})
		}
	})
}

// race puts three keys below a new folder at once, two through the same keeper. The instant that
// a key is known to exist, by its acknowledgement or by a read, the folders above it are read.
func race(one, other *clientv3.Client) (existing []string, wrong error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	folder := fmt.Sprint(load.KeyMark, "nest-", rand.Text(), "/x/y/")
	keys := []string{folder + "0", folder + "1", folder + "2"}
	var racers errgroup.Group
	for i, client := range []*clientv3.Client{one, one, other} {
		racers.Go(func() (wrong error) {
			if _, err := client.Put(ctx, keys[i], ""); err == nil {
				if i == 0 {
					existing = keys[:1]
				}
				wrong, _ = overlooks(ctx, other, keys[i])
			}
			return wrong
		})
	}
	racers.Go(func() (wrong error) {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if found, err := other.Get(ctx, folder, clientv3.WithPrefix()); err == nil && len(found.Kvs) > 0 {
				wrong, _ = overlooks(ctx, one, string(found.Kvs[0].Key))
				break
			}
		}
		return wrong
	})
	wrong = racers.Wait()
	return existing, wrong
}

// overlooks reads the two folders above a key's own.
func overlooks(ctx context.Context, client *clientv3.Client, key string) (wrong, unanswered error) {
	for _, above := range []string{key[:strings.Index(key, "x/y/")], key[:strings.Index(key, "y/")]} {
		found, err := client.Get(ctx, above, clientv3.WithPrefix())
		if err != nil && !spans(err) {
			unanswered = err
		} else if err == nil && !slices.ContainsFunc(found.Kvs, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == key }) {
			wrong = errors.Join(wrong, fmt.Errorf("%q exists, but a range over %q was answered without it: %v", key, above, found))
		}
	}
	return wrong, unanswered
}
