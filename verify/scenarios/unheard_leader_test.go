// The sites' keepers lose each other, and the leading site's disks fail. The other site reaches every
// acceptor, and must lead.

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/separated"
	"blindlog/verify/trial"
)

// Site-a's storage hangs, under both its keepers.
func TestAHungLeaderThatHearsOnlyAHungStandbyIsReplaced(t *testing.T) {
	t.Parallel()
	library := compileSlowDisk(t)
	run(t, trial.Options{Load: load.Light}, func(t *trial.Trial) {
		here, there := t.Zones("site-a").Keepers(), t.Zones("site-b").Keepers()
		preloadSlowDisk(t, library, here)
		for t.Leader().Zone != "site-a" {
			t.ReplaceLeader()
		}
		t.ExpectService(t.Keepers())
		t.Sever(here, there)
		defer slowDisk{sync: never}.inflict(t, here)()
		time.Sleep(time.Second)
		unfitRequireService(t, there)
	})
}

// The trim point stays behind the keepers that are cut off. A leader that is low on space cleans whatever
// the floor, but not for less than a quarter of a segment.
func TestAFullLeaderThatHearsNoStandbyIsReplaced(t *testing.T) {
	unheardFullLeader(t, map[string]any{"history_bytes": "1GiB", "log_bytes_floor": "1GiB", "segment_bytes": "128MiB"}, func(*trial.Trial, *cluster.Node) {})
}

// They must start over, and are then unfit.
func TestAFullLeaderIsReplacedByAnUnheardKeeperBehindTheTrimPoint(t *testing.T) {
	unheardFullLeader(t, nil, separated.AwaitTrim)
}

// Site-b's keeper uses up its quota. The keepers at site-a have room.
func unheardFullLeader(t *testing.T, tuning map[string]any, afterTheCut func(*trial.Trial, *cluster.Node)) {
	t.Parallel()
	run(t, trial.Options{Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		here, there := t.Zones("site-b").Keepers(), t.Zones("site-a").Keepers()
		unfitSetQuota(t, here, "64MiB")
		unheardLead(t, here, there)
		afterTheCut(t, here[0])
		stop := keepFull(t, here[0])
		defer stop()
		unfitRequireService(t, there)
		stop()
		unfitSetQuota(t, here, "1TiB")
	})
}

// keepFull returns at the leader's first refusal for want of space. Cleaning can then free enough to end the
// shortage within a moment, which is worth no election. So the puts go on until `stop`.
func keepFull(t *trial.Trial, leader *cluster.Node) (stop func()) {
	client, number, value := t.ClientOf(leader), 0, string(make([]byte, 1<<20))
	ctx, cancel := context.WithCancel(context.Background())
	isRefused := func() bool {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := client.Put(ctx, fmt.Sprint(t.Partitions[0], "archive/", number), value)
		number++
		return err != nil && strings.Contains(err.Error(), "database space exceeded")
	}
	for !isRefused() {
		t.Require(number < 100, "the quota is never used up")
	}
	var puts sync.WaitGroup
	puts.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			isRefused()
		}
	})
	return func() { cancel(); puts.Wait() }
}

// Each sync of site-b's keeper takes 0.4 s.
func TestACrawlingLeaderThatHearsNoStandbyIsReplaced(t *testing.T) {
	t.Parallel()
	library := compileSlowDisk(t)
	run(t, trial.Options{Load: load.Light}, func(t *trial.Trial) {
		here, there := t.Zones("site-b").Keepers(), t.Zones("site-a").Keepers()
		preloadSlowDisk(t, library, here)
		unheardLead(t, here, there)
		defer slowDisk{sync: 400 * time.Millisecond}.inflict(t, here)()
		time.Sleep(time.Second)
		unfitRequireService(t, there)
	})
}

// unheardLead has the keeper `here` lead, and cuts it off from the first of those `there`. The other stays
// down, since two would take the lead even from a sound leader.
func unheardLead(t *trial.Trial, here, there cluster.Nodes) {
	t.Inflict(trial.Kill, there)
	t.ExpectService(here)
	t.Restore()
	t.Inflict(trial.Kill, there[1:])
	t.Sever(here, there)
}
