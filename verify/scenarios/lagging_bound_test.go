package scenarios

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// 20 MB live and are overwritten as fast as they can be. Only one standby reads slowly, so its
// feeder always has more for it than its bound has room for.
func TestAStandbyThatCatchesUpKeepsToItsDiskBound(t *testing.T) {
	const bound = 100_000_000
	library := compileSlowDisk(t)
	tuning := map[string]any{"segment_bytes": "2MiB", "log_bytes_floor": bound, "history_bytes": "2MiB", "cache_bytes": "32MiB"}
	run(t, trial.Options{Tuning: tuning, Load: load.Light}, func(t *trial.Trial) {
		preloadSlowDisk(t, library, t.Keepers())
		leader := t.Leader()
		standby := t.Keepers().Except(leader)[:1]
		ctx, stop := context.WithCancel(context.Background())
		var puts sync.WaitGroup
		defer puts.Wait()
		defer stop()
		value := string(make([]byte, 512<<10))
		for writer := range 8 {
			puts.Go(func() {
				for i := 0; ctx.Err() == nil; i++ {
					if _, err := t.ClientOf(leader).Put(ctx, fmt.Sprint(t.Partitions[0], "bound/", writer, "/", i%5), value); err != nil {
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
		defer slowDisk{read: 100 * time.Millisecond}.inflict(t, standby)()
		var most int64
		for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(20 * time.Millisecond) {
			most = max(most, standby[0].DiskBytes())
		}
		fmt.Println("a standby held at most", most, "bytes")
		t.Require(most <= bound, "a standby held %d MB, with a bound of %d", most/1e6, bound/1_000_000)
	})
}
