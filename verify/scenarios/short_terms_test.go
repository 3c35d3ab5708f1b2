// Terms that each end between two particular messages.

package scenarios

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// The first keeper secures a slot, the second drops it, and the first recovers it. That keeper is
// then lost with a holder, which leaves three shares only if the second term has destroyed none.
func TestASlotThatOneTermDroppedAndTheNextRecoveredStopsNothing(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		t.Load.Stop()
		t.Abandon()
		t.CutsCatchLaggingBytes()
		time.Sleep(3 * time.Second)
		first := cluster.Nodes{t.Leader()}
		others := t.Keepers().Except(first...)
		second := others[:1]
		key, value := t.Partitions[0]+"disputed", strings.Repeat(rand.Text(), 300)

		t.Note("acceptors 1 to 5 get the slot, and only the first hears that it is secured")
		t.Isolate(second)
		t.Isolate(others[1:])
		t.Sever(first, acceptorsNumbered(t, 6, 7))
		time.Sleep(600 * time.Millisecond)
		t.Lag(acceptorsNumbered(t, 1, 2, 3, 4, 5), first, 200*time.Millisecond)
		putInBackground(t, first[0], key, value)
		time.Sleep(130 * time.Millisecond)
		t.CutOneWay(first, acceptorsNumbered(t, 2, 3, 4, 5))
		time.Sleep(300 * time.Millisecond)
		t.Inflict(trial.Kill, first)
		t.Lag(t.Acceptors(), first, 0)

		t.Note("the opening that drops it reaches acceptors 2 and 3")
		openBriefly(t, second, acceptorsNumbered(t, 2, 3, 4, 5, 6), acceptorsNumbered(t, 4, 5, 6))
		t.Isolate(second)

		t.Note("the opening that lists it reaches acceptors 1, 4 and 5")
		openBriefly(t, first, acceptorsNumbered(t, 1, 4, 5, 6, 7), acceptorsNumbered(t, 6, 7))
		t.Inflict(trial.Kill, first.And(acceptorsNumbered(t, 4)...))
		t.Lag(t.Keepers(), t.Acceptors(), 0)
		t.HealAndReset()
		isFound := func(keeper *cluster.Node) (found bool) {
			t.Insist(func(ctx context.Context) error {
				got, err := t.ClientOf(keeper).Get(ctx, key)
				found = err == nil && len(got.Kvs) == 1
				t.Require(!found || string(got.Kvs[0].Value) == value, "%s has another value", keeper)
				return err
			})
			return found
		}
		t.Put(others[0], t.Partitions[0]+"canary", "")
		found := isFound(others[0])

		t.Note("the record is there: %v; the shares that were displaced must be good for a rebuild", found)
		t.Release()
		t.Must(t.AwaitHealthy())
		t.Inflict(trial.Wipe, t.Keepers())
		t.Inflict(trial.Kill, acceptorsNumbered(t, 1, 5))
		t.Revive(t.Keepers())
		for _, keeper := range t.Keepers() {
			t.Require(isFound(keeper) == found, "the record came or went at %s", keeper)
		}
		t.ReadBack(t.Keepers())
	})
}

// A write is acknowledged, and its leader is wiped with three of its five holders. The next leader
// gives it to one more acceptor, and begins to refill the three. Both are then wiped too.
func TestARefillThatIsCutShortByAFourthWipeLosesNoWrite(t *testing.T) {
	cutRefillShort(t, []int{1, 2, 3}, []int{7}, 6)
}

// The same with two holders, and then a third. No leader ever sees three empty disks.
func TestAThirdWipeBesideTwoHalfRefilledDisksLosesNoWrite(t *testing.T) {
	cutRefillShort(t, []int{1, 2}, []int{6, 7}, 3)
}

// cutRefillShort takes the numbers of the acceptors that are wiped with the first leader, of those
// that the second never gives the slot, and of the one that is wiped with the second.
func cutRefillShort(t *testing.T, refilled, unreached []int, last int) {
	tuning := map[string]any{"log_bytes_floor": "256MiB"}
	run(t, trial.Options{Sharing: "shamir", Load: load.Light, Tuning: tuning}, func(t *trial.Trial) {
		t.Load.Stop()
		t.Abandon()
		t.CutsCatchLaggingBytes()
		for number := range 60 { // so that a refill takes three seconds
			t.Put(t.Keepers()[0], fmt.Sprint(t.Partitions[0], "big", number), strings.Repeat("v", 100_000))
		}
		time.Sleep(5 * time.Second)
		first := cluster.Nodes{t.Leader()}
		second := t.Keepers().Except(t.Zones(first[0].Zone)...)[:1]
		third := t.Keepers().Except(first[0], second[0])
		wiped, key := acceptorsNumbered(t, refilled...), t.Partitions[0]+"acknowledged"

		t.Note("acceptors 1 to 5 get the slot, and nobody hears that it is committed")
		t.Isolate(third)
		t.Sever(first, acceptorsNumbered(t, 6, 7))
		time.Sleep(1500 * time.Millisecond)
		t.Lag(acceptorsNumbered(t, 1, 2, 3, 4, 5), first, 250*time.Millisecond)
		outcome := putInBackground(t, first[0], key, "")
		time.Sleep(200 * time.Millisecond)
		t.CutOneWay(first, t.Outside(first))
		t.Isolate(second)
		isAcknowledged := <-outcome == nil
		t.Note("the put was acknowledged: %v", isAcknowledged)
		t.Inflict(trial.Wipe, first.And(wiped...))
		t.Lag(t.Acceptors(), first, 0)
		t.Revive(wiped)

		recovered := logWatch(t, second, "recovered the log")
		t.Rejoin(second, t.Acceptors())
		t.Lag(second, acceptorsNumbered(t, 6, 7), 60*time.Millisecond)
		t.Throttle(second, wiped, 2<<20)
		awaitBriefly(t, func() bool { return recovered() != nil })
		t.CutOneWay(second, acceptorsNumbered(t, unreached...))
		time.Sleep(1500 * time.Millisecond)
		t.Inflict(trial.Wipe, second.And(acceptorsNumbered(t, last)...))

		t.Lag(second, t.Acceptors(), 0)
		t.Rejoin(t.Keepers(), t.Nodes)
		t.Revive(t.Nodes)
		requireNoServiceWithout(t, third[0], key, isAcknowledged)
	})
}

// Two of a write's five holders are wiped with all the keepers, and a third is put back from an image.
func TestTwoWipesBesideARestoredDiskLoseNoWrite(t *testing.T) {
	run(t, trial.Options{Load: load.Light}, func(t *trial.Trial) {
		t.Load.Stop()
		t.Abandon()
		t.CutsCatchLaggingBytes()
		time.Sleep(3 * time.Second)
		leader, restored, key := cluster.Nodes{t.Leader()}, acceptorsNumbered(t, 3), t.Partitions[0]+"acknowledged"
		t.Sever(leader, acceptorsNumbered(t, 6, 7))
		time.Sleep(1500 * time.Millisecond)
		t.Must(restored.SaveImage())

		t.Note("acceptors 1 to 5 get the slot, and nobody hears that it is committed")
		t.Lag(acceptorsNumbered(t, 1, 2, 3, 4, 5), leader, 250*time.Millisecond)
		outcome := putInBackground(t, leader[0], key, "")
		time.Sleep(200 * time.Millisecond)
		t.CutOneWay(leader, t.Outside(leader))
		isAcknowledged := <-outcome == nil
		t.Inflict(trial.Wipe, t.Keepers().And(acceptorsNumbered(t, 1, 2)...))
		t.Inflict(trial.Kill, restored)
		t.Must(restored.RollBack())

		t.Lag(t.Acceptors(), leader, 0)
		t.Rejoin(t.Keepers(), t.Nodes)
		t.Revive(t.Nodes)
		requireNoServiceWithout(t, leader[0], key, isAcknowledged)
	})
}

// The cluster may wait for ever, but may not serve without the record.
func requireNoServiceWithout(t *trial.Trial, keeper *cluster.Node, key string, isAcknowledged bool) {
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		got, err := t.ClientOf(keeper).Get(ctx, key)
		cancel()
		if err == nil {
			t.Require(len(got.Kvs) == 1 || !isAcknowledged, "an acknowledged write is lost")
			return
		}
	}
}

// openBriefly lets a keeper recover the log from some acceptors. Its opening misses the `unreached`.
func openBriefly(t *trial.Trial, keeper, acceptors, unreached cluster.Nodes) {
	recovered := logWatch(t, keeper, "recovered the log")
	t.Lag(keeper, t.Acceptors(), 60*time.Millisecond)
	t.Rejoin(keeper, acceptors)
	t.Revive(keeper)
	awaitBriefly(t, func() bool { return recovered() != nil })
	t.CutOneWay(keeper, unreached)
	time.Sleep(700 * time.Millisecond)
}

func putInBackground(t *trial.Trial, keeper *cluster.Node, key, value string) <-chan error {
	client, outcome := t.ClientOf(keeper), make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		_, err := client.Put(ctx, key, value)
		outcome <- err
	}()
	return outcome
}

func acceptorsNumbered(t *trial.Trial, numbers ...int) (acceptors cluster.Nodes) {
	for _, number := range numbers {
		acceptors = append(acceptors, t.Acceptors()[number-1])
	}
	return acceptors
}
