// See docs/leadership.md, "A slow keeper gives up its clients".

package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Both clients have one certificate and one address, so only what they do tells them apart.
func TestAStallingKeeperKeepsOnlyTheClientsThatKnowNoOther(t *testing.T) {
	t.Parallel()
	run(t, trial.Options{Load: load.Light}, func(trial *trial.Trial) {
		slow := trial.Keepers().Except(trial.Leader())[0]
		lone := trial.ClientOf(slow)
		roaming, err := trial.Client()
		trial.Must(err)
		defer roaming.Close()

		var turn atomic.Int64
		put := func(client *clientv3.Client) (member uint64, err error) {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			response, err := client.Put(ctx, load.KeyMark+"canary", fmt.Sprint(turn.Add(1)))
			if err != nil {
				return 0, err
			}
			return response.Header.MemberId, nil
		}
		slowID, err := put(lone)
		trial.Must(err)
		// Of thirty puts at once, how many the slow keeper answers.
		slowShare := func() int64 {
			var count atomic.Int64
			var puts sync.WaitGroup
			errs := make([]error, 30)
			for i := range errs {
				puts.Go(func() {
					var member uint64
					if member, errs[i] = put(roaming); member == slowID {
						count.Add(1)
					}
				})
			}
			puts.Wait()
			for _, err := range errs {
				trial.Must(err)
			}
			return count.Load()
		}
		awaitShare := func(isWanted func(int64) bool) {
			trial.Eventually(func() error {
				for range 5 {
					if share := slowShare(); !isWanted(share) {
						return fmt.Errorf("%s answers %d puts of 30", slow, share)
					}
				}
				return nil
			})
		}
		awaitShare(func(share int64) bool { return share > 0 })

		began, cure := time.Now(), stutter(slow, 120*time.Millisecond, 30*time.Millisecond)
		defer cure()
		awaitShare(func(share int64) bool { return share == 0 })
		t.Logf("the client had left %s after %v", slow, time.Since(began))
		for range 15 {
			member, err := put(lone)
			trial.Must(err)
			trial.Require(member == slowID, "a client that knows only %s was answered by another", slow)
		}
		cure()
		awaitShare(func(share int64) bool { return share > 0 })
	})
}

func stutter(node *cluster.Node, stopped, running time.Duration) (cure func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		for ctx.Err() == nil {
			cluster.Nodes{node}.Freeze()
			time.Sleep(stopped)
			cluster.Nodes{node}.Thaw()
			time.Sleep(running)
		}
	})
	return func() { cancel(); done.Wait() }
}
