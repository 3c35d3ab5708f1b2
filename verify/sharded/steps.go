// Faults aimed at each step of one move, in a pool with one shard.

package sharded

import (
	"fmt"
	"slices"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Step is a stage of a move.
type Step string

const (
	Learner       Step = "learner"        // the new acceptor is catching up
	Joint         Step = "joint"          // both vote
	Final         Step = "final"          // the opening without the old one is signed, and not yet established
	Retire        Step = "retire"         // it is established, and the old one still has its shares
	KeeperAdded   Step = "keeper-added"   // a fourth keeper is catching up
	KeeperLeaving Step = "keeper-leaving" // the opening without the old keeper is signed, and not yet established
)

// Steps are in the order of a move.
var Steps = []Step{Learner, Joint, Final, Retire, KeeperAdded, KeeperLeaving}

// MovesKeeper tells a keeper's steps from an acceptor's.
func (s Step) MovesKeeper() bool { return s == KeeperAdded || s == KeeperLeaving }

// The kinds of fault beside the harms, each of which strikes two machines.
const (
	Lying     = "lying"     // two acceptors restart as liars
	Blackout  = "power-cut" // every machine is killed
	Partition = "partition" // three to six machines are out of action, so the shard may wait
)

// Faults are all the kinds that StrikeStep knows.
func Faults() (kinds []string) {
	for _, harm := range append([]trial.Harm{trial.Reinstall}, trial.Harms...) {
		kinds = append(kinds, string(harm))
	}
	return append(kinds, Lying, Blackout, Partition)
}

// SlowSteps is an uplink for acceptors. A step takes a round trip, so this leaves time to strike it.
var SlowSteps = cluster.Uplink{Delay: 100 * time.Millisecond}

const (
	trickle  = 8 << 10 // bytes a second, less than the load writes
	triesMax = 10
)

// move takes a member's place from `old` to its twin.
type move struct {
	*trial.Trial
	old, newcomer *cluster.Node
	members       cluster.Nodes // before the move
	steps         *cluster.Steps
	since         int // the membership's version before the move
}

// StrikeStep moves a member to its twin, by `rebalance` if the pool has been enlarged and otherwise
// by `replace`, and strikes the step with the command dead. Within the budget the shard must serve
// meanwhile, and the move must always finish unasked. If the step is over too soon, it moves another.
func StrikeStep(t *trial.Trial, step Step, fault string) {
	for range triesMax {
		m := plan(t, step)
		m.begin(step)
		at, isMet := m.reach(step)
		if isMet {
			t.Note("%s at %s, version %d, led by %s", fault, step, at.Version, at.Leader)
			m.strike(step, fault, at)
		}
		m.finish()
		if isMet {
			t.Met(string(step), fault)
			return
		}
	}
	t.Require(false, "the step %q was missed %d times", step, triesMax)
}

func plan(t *trial.Trial, step Step) *move {
	m := &move{Trial: t, members: t.Nodes.Where(shards(t)[0].Seats), steps: t.Steps(0)}
	m.old = trial.OneOf(t, m.members.Where(func(n *cluster.Node) bool { return (n.Role == "keeper") == step.MovesKeeper() }))
	m.newcomer, m.since = t.Twin(m.old), m.steps.Latest().Version
	t.Must(t.Pick(2, m.members).SaveImage()) // so that images are of all ages
	return m
}

func (m *move) begin(step Step) {
	m.Note("moving %s to %s", m.old, m.newcomer)
	m.Machines().Except(m.Machines().Keepers()...).Shape(SlowSteps)
	if step == Learner || step == KeeperAdded {
		m.Throttle(m.members, cluster.Nodes{m.newcomer}, trickle)
	}
	if len(m.Spares) > 0 {
		// The command waits for the shard, which may take every step meanwhile unless it is held.
		m.Cut(m.members, cluster.Nodes{m.newcomer})
		m.Must(m.Replace(m.old, m.newcomer))
		m.Heal()
	} else {
		m.Must(m.BeginOperating(rebalance(m.Nodes.Except(m.successors()...))...))
	}
}

func (m *move) successors() cluster.Nodes { return m.members.Except(m.old).And(m.newcomer) }

// reach returns during the step, or else soon after it.
func (m *move) reach(step Step) (at cluster.Membership, isMet bool) {
	hasBegun := func(it cluster.Membership) bool {
		return it.Incoming != "" || len(it.Keepers) > len(m.members.Keepers())
	}
	m.await(hasBegun)
	cluster.Nodes{m.Operator}.Kill()
	switch step {
	case Learner, KeeperAdded:
		m.Pause(time.Second)
		at = m.steps.Latest()
		return at, hasBegun(at) && !at.Joint
	case Retire:
		m.await(m.hasEnded)
		// It is no member any more, so holding back the news is no fault.
		m.CutOneWay(m.Machines().Keepers(), cluster.Nodes{m.old})
		m.awaitArrival()
		return m.steps.Latest(), checkErased(m.old, 0) != nil
	}
	wanted := m.hasEnded
	if step == Joint {
		wanted = func(it cluster.Membership) bool { return it.Joint }
	}
	m.await(wanted)
	// No acceptor's answer can have reached the leader yet.
	at = m.steps.Latest()
	return at, wanted(at) && time.Since(at.At) < SlowSteps.Delay/2
}

func (m *move) await(wanted func(cluster.Membership) bool) {
	_, err := m.steps.Await(m.since, wanted)
	m.Must(err)
}

func (m *move) hasEnded(it cluster.Membership) bool {
	if m.old.Role == "keeper" {
		return !slices.Contains(it.Keepers, m.old.Name)
	}
	return it.Incoming == "" && m.steps.Saw(m.since, func(before cluster.Membership) bool { return before.Joint && before.Version < it.Version })
}

func (m *move) strike(step Step, fault string, at cluster.Membership) {
	all := m.members.And(m.newcomer)
	// At least one victim has a part in the move.
	involved := cluster.Nodes{m.old, m.newcomer}.And(at.Leader)
	victims := m.Pick(1+m.Random.IntN(2), involved)
	victims = victims.And(m.Pick(2-len(victims), all.Except(victims...))...)
	if step == Retire {
		m.Rejoin(m.Machines().Keepers(), cluster.Nodes{m.old})
	}
	switch fault {
	case Lying:
		victims = m.Pick(2, all.Where(func(n *cluster.Node) bool { return slices.Contains(m.Untrusted(), n) }))
		m.Corrupt(trial.OneOf(m.Trial, trial.Plots), victims)
	case Blackout:
		m.Inflict(trial.Kill, m.Machines())
	case Partition:
		m.Inflict(trial.OneOf(m.Trial, trial.Outages), victims.And(m.Pick(1+m.Random.IntN(4), all.Except(victims...))...))
	default:
		m.Inflict(trial.Harm(fault), victims)
	}
	m.hurry()
	if fault == Blackout || fault == Partition {
		m.Pause(trial.SeveralElections)
		return
	}
	m.ExpectService(m.Keepers().Except(victims...))
	if m.old.Role == "acceptor" && !slices.Contains(victims, m.newcomer) {
		m.Note("expecting the move to end meanwhile")
		m.await(m.hasEnded)
	}
}

// hurry undoes what has been slowing the steps.
func (m *move) hurry() {
	m.Machines().Shape(cluster.Uplink{})
	m.Throttle(m.members, cluster.Nodes{m.newcomer}, 0)
}

func (m *move) finish() {
	m.hurry()
	m.Release()
	old := cluster.Nodes{m.old}
	old.Thaw()
	m.Must(old.Start())
	m.await(m.hasEnded)
	_, err := m.Command("fetch") // the command may have died before it saved its change
	m.Must(err)
	m.awaitArrival()
	m.Restore()
	m.Eventually(func() error { return checkErased(m.old, 0) })
}

func (m *move) awaitArrival() {
	m.Eventually(func() error {
		shard := shards(m.Trial)[0]
		if shard.Leader == "" || shard.Moving != nil || len(shard.Nodes) != len(m.members) || !shard.Seats(m.newcomer) {
			return fmt.Errorf("the move from %s to %s has not ended: %v", m.old, m.newcomer, shard)
		}
		return nil
	})
}
