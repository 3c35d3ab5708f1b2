// Nodes that lack values because they were away, and faults that strike while they get them.

package separated

import (
	"fmt"
	"os"
	"strings"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Slow enough that an archive takes seconds, and well above what Load needs.
const slowLink = 3 << 20

// Load leaves room on a slow link.
var Load = load.Options{Teams: 3, Pause: 20 * time.Millisecond}

// miss keeps the victims down while an archive is saved and its slots are trimmed.
func miss(t *trial.Trial, harm trial.Harm, victims cluster.Nodes) {
	t.Inflict(harm, victims)
	keepers := t.Keepers().Except(victims...)
	t.ExpectService(keepers)
	leader, err := t.LeaderAmong(keepers)
	t.Must(err)
	t.Fill(keepers, 2000)
	AwaitTrim(t, leader)
}

// awaitPartOfValues returns when the node has been sent some values, and is not yet in service.
func awaitPartOfValues(t *trial.Trial, node *cluster.Node) {
	known := map[string]bool{}
	for _, file := range node.ValueFiles() {
		known[file.Path] = true
	}
	t.Revive(cluster.Nodes{node})
	t.Eventually(func() error {
		for _, file := range node.ValueFiles() {
			if !known[file.Path] && file.EndSlot() <= metric(t, node, "trim_slot") {
				return nil
			}
		}
		return fmt.Errorf("%v has been sent no old values", node)
	})
}

// AcceptorInMidBackfill is killed twice while it is backfilled. Then two others crash, and the
// leader with them, so that nothing commits until a new leader has finished the backfill.
func AcceptorInMidBackfill(t *trial.Trial, harm trial.Harm) {
	victim := t.Pick(1, t.Acceptors())
	t.Prepare(victim)
	miss(t, harm, victim)
	t.Throttle(t.Keepers(), victim, slowLink)
	for range 2 {
		awaitPartOfValues(t, victim[0])
		t.Inflict(trial.Kill, victim)
		t.Pause(2 * time.Second)
	}
	leader := t.Leader()
	t.Inflict(trial.Kill, t.Pick(2, t.Acceptors().Except(victim...)).And(leader))
	t.Revive(victim)
	t.ExpectService(t.Keepers().Except(leader))
	t.Rejoin(t.Keepers(), victim)
	t.Restore()
	t.ExpectNoneNamedBut(nil)
	ProveHolders(t, victim)
}

// StandbyInMidFetch is killed twice while it fetches values. Then it is the only keeper left.
func StandbyInMidFetch(t *trial.Trial, harm trial.Harm) {
	victim := t.Pick(1, t.Keepers().Except(t.Leader()))
	others := t.Keepers().Except(victim...)
	t.Prepare(victim)
	miss(t, harm, victim)
	t.Throttle(others, victim, 2*slowLink)
	awaitPartOfValues(t, victim[0])
	t.Inflict(trial.Kill, victim)
	awaitPartOfValues(t, victim[0])
	t.Inflict(trial.Kill, others)
	t.ExpectService(victim)
	t.ReadBack(victim)
	t.Rejoin(others, victim)
	t.Restore()
}

// KeepersRebuildThroughFaults wipes every keeper. While the new leader rebuilds values two
// acceptors crash for good, and then that leader does.
func KeepersRebuildThroughFaults(t *trial.Trial) {
	t.Inflict(trial.Wipe, t.Keepers())
	t.Throttle(t.Acceptors(), t.Keepers(), slowLink)
	first := t.Pick(1, t.Keepers())
	awaitPartOfValues(t, first[0])
	t.Inflict(trial.Kill, t.Pick(2, t.Acceptors()))
	t.Revive(t.Keepers())
	t.Pause(time.Second)
	t.Inflict(trial.Kill, first)
	t.Revive(first)
	t.ExpectService(t.Keepers())
	t.ReadBack(t.Keepers())
	t.Rejoin(t.Acceptors(), t.Keepers())
	t.Restore()
}

// NobodyIsWhole needs the vote of an acceptor with a gap, under a leader that has no values itself.
func NobodyIsWhole(t *trial.Trial) {
	victim := t.Pick(1, t.Acceptors())
	miss(t, trial.Kill, victim)
	Spoil(t, LoseAll, t.Keepers())
	crashed := t.Pick(2, t.Acceptors().Except(victim...))
	t.Inflict(trial.Kill, crashed)
	t.Revive(victim.And(t.Keepers()...))
	t.ExpectService(t.Keepers())
	t.Restore()
	ProveHolders(t, victim)
}

// EveryAcceptorIsWipedInTurn leaves no fragment that came with its slot.
func EveryAcceptorIsWipedInTurn(t *trial.Trial) {
	for _, acceptor := range t.Pick(7, t.Acceptors()) {
		t.Survive(trial.Wipe, cluster.Nodes{acceptor, t.Leader()})
	}
	ProveHolders(t, nil)
}

// LiarsBesideEmptyKeepers leaves the keepers five honest acceptors to rebuild from.
func LiarsBesideEmptyKeepers(t *trial.Trial, plot string, liars cluster.Nodes) {
	t.Corrupt(plot, liars)
	t.ExpectService(t.Keepers())
	Spoil(t, LoseAll, t.Keepers())
	t.Revive(t.Keepers())
	t.ExpectService(t.Keepers())
	t.ReadBack(t.Keepers())
	t.Restore()
	t.ExpectNoneNamedBut(liars)
}

// CatchUpUnderOverload returns a node while clients take all that the links carry, and the trim
// point keeps moving.
func CatchUpUnderOverload(t *trial.Trial, victim cluster.Nodes) {
	t.Throttle(t.Keepers(), t.Nodes, 2*slowLink)
	t.Survive(trial.Wipe, victim)
	requireOneStartOver(t, victim[0])
}

// CatchUpOnHalfTheLink does the same while the others' links are twice as fast as its own.
func CatchUpOnHalfTheLink(t *trial.Trial, victim cluster.Nodes) {
	catchUpOn(t, victim, 2*slowLink)
}

// CatchUpOnMostOfTheLink gives it three quarters of what the others have.
func CatchUpOnMostOfTheLink(t *trial.Trial, victim cluster.Nodes) {
	catchUpOn(t, victim, 3*slowLink)
}

func catchUpOn(t *trial.Trial, victim cluster.Nodes, bytesPerSecond int64) {
	t.Throttle(t.Keepers(), t.Nodes, 4*slowLink)
	t.Throttle(t.Keepers(), victim, bytesPerSecond)
	t.Survive(trial.Wipe, victim)
	requireOneStartOver(t, victim[0])
}

// OutrunByTheLoad returns a node on a link that carries a quarter of what the others' do. It cannot catch
// up until that ends, a minute later.
func OutrunByTheLoad(t *trial.Trial, victim cluster.Nodes) {
	t.Throttle(t.Keepers(), t.Nodes, 4*slowLink)
	t.Throttle(t.Keepers(), victim, slowLink)
	t.Inflict(trial.Wipe, victim)
	t.Revive(victim)
	time.Sleep(time.Minute)
	t.Rejoin(t.Keepers(), victim)
	t.Restore()
	requireOneStartOver(t, victim[0])
}

func requireOneStartOver(t *trial.Trial, node *cluster.Node) {
	log, err := os.ReadFile(node.Log())
	t.Must(err)
	times := strings.Count(string(log), "starting over")
	t.Require(times <= 1, "%v started over %d times", node, times)
}
