package main

// Scenarios in which the lead must move while slots or values are only partly spread.

import (
	"fmt"
	"time"
)

// spreadThinly leaves the leader's latest slots, and the word that they are secured, with few others.
func (r *run) spreadThinly(leader *node) string {
	standbys := r.keepers().except(leader)
	remote := standbys.where(func(n *node) bool { return n.zone != leader.zone })
	faults := []struct {
		name  string
		apply func()
	}{
		{"the leader cannot send to the other site's keepers", func() { r.cutOneWay(nodes{leader}, remote) }},
		{"the leader cannot hear its standbys", func() { r.cutOneWay(standbys, nodes{leader}) }},
		{"the standbys are 400 ms late", func() { r.delay(nodes{leader}, standbys, 400*time.Millisecond) }},
		{"the standbys' disks hang", func() { standbys.set(diskHangs, 1) }},
		{"the standbys' syncs take a second", func() { standbys.set(syncMicros, 1_000_000) }},
		{"the leader loses a third of its packets to its standbys", func() { r.lose(nodes{leader}, standbys, 33) }},
		{"the keepers' links are overloaded", func() { r.capUplinks(r.keepers(), 20*megabit) }},
	}
	fault := faults[random.IntN(len(faults))]
	fault.apply()
	sleep(0.3 + 2*random.Float64())
	// It loses its acceptors one by one, so each stops at another slot and in another round.
	for _, acceptor := range r.acceptors().pick(3 + random.IntN(4)) {
		r.cutOneWay(nodes{leader}, nodes{acceptor})
		sleep(0.04 * random.Float64())
	}
	return fault.name
}

// Two machines then lose power, or the leader's site does. At times the successor dies in its recovery.
func strandedSlots(r *run) {
	for since := now(); now()-since < 75*time.Second; sleep(1) {
		leader := r.leader()
		what := r.spreadThinly(leader)
		promise, dead := "A2", nodes{leader, r.all().except(leader).any()}
		if random.IntN(3) == 0 {
			promise, dead = "A3", r.all().in(leader.zone)
		}
		r.powerOff(dead...)
		r.heal()
		if random.IntN(2) == 0 {
			sleep(0.8 + 0.6*random.Float64())
			cycled := r.all().running().pick(4)
			r.powerOff(cycled...)
			r.start(cycled...)
			what += fmt.Sprintf(", and later %v are power-cycled", cycled)
		}
		r.mustServe(promise, r.keepers().running(), "%v lose power after %s", dead, what)
		r.settle()
	}
}

// The same, but every keeper and two acceptors lose their disks, so the other five alone must know
// which slots were acknowledged.
func strandedAndForgotten(r *run) {
	for since := now(); now()-since < 70*time.Second; sleep(1) {
		acceptors := r.acceptors().pick(4)
		r.backUp(acceptors[:2]...)
		r.cut(r.keepers(), acceptors[2:])
		say("%s", r.spreadThinly(r.leader()))
		r.powerOff(r.all()...)
		r.heal()
		r.wipe(r.keepers()...)
		r.rollBack(acceptors[:2]...)
		r.settle()
	}
}

// One write is acknowledged with as few votes and copies as will do, and nobody hears that it committed.
// Then all keepers and two voters forget it, and two more voters are out of reach. Recovery must wait for those.
func lastWrite(r *run) {
	const round = 250 * time.Millisecond
	acknowledged := 0
	for _, trial := range random.Perm(12) {
		leader, acceptors := r.leaderAtSiteA(), r.acceptors().pick(7)
		forgetful, hidden, unreached := acceptors[:2], acceptors[2:4], acceptors[5+trial%2:]
		standbys := r.keepers().except(leader)
		copies, rounds := standbys.in([]string{"site-a", "site-b", ""}[trial/2%3]), 1+trial/6
		resume := r.quiesce()
		r.backUp(forgetful...)
		r.cutOneWay(r.keepers(), standbys.except(copies...))
		sleep(0.5) // until the leader has given those up
		r.delay(acceptors, nodes{leader}, round)
		r.cutOneWay(r.keepers(), unreached)
		c, answer := r.load.at(leader).caller(), make(chan *call)
		c.timeout = 2 * time.Second
		go func() { answer <- r.load.insert(c, trial%partitions) }()
		sleep((float64(rounds) - 0.2) * round.Seconds())
		r.cutOneWay(r.keepers(), r.all())
		it := <-answer
		if say("with copies at %v, nothing at %v, and %d rounds: %v", copies, unreached, rounds, it); !it.changed {
			resume()
			r.settle()
			continue
		}
		acknowledged++
		r.powerOff(r.all()...)
		r.heal()
		r.wipe(r.keepers()...)
		r.rollBack(forgetful...)
		r.start(r.all().except(hidden...)...)
		resume()
		r.serves(4, r.keepers())
		r.settle()
	}
	if acknowledged < 3 {
		r.unjudged("only %d of the last writes were acknowledged", acknowledged)
	}
}

// A wiped keeper is refilled over slow links, while the whole keepers crash, restart or pause.
func midRefill(r *run) {
	r.load.size.Store(100_000)
	r.load.inserts.Store(400)
	r.load.rate.Store(100)
	sleep(25)
	r.load.size.Store(300)
	r.load.inserts.Store(30)
	r.load.rate.Store(usualRate)
	sleep(3)
	for _, trial := range random.Perm(4)[:3] {
		refilled := r.keepers().any()
		whole := r.keepers().except(refilled)
		r.wipe(refilled)
		r.capLinks(whole, nodes{refilled}, 8*megabit)
		r.capLinks(r.acceptors(), nodes{refilled}, 2*megabit)
		r.start(refilled)
		sleep(4 + 3*random.Float64())
		switch trial {
		case 0:
			r.crash(whole...)
			sleep(3)
			r.start(whole[0])
			r.mustServe("A1", whole[:1], "%v crash while %s is refilled, and the first comes back", whole, refilled)
		case 1:
			r.powerOff(r.all()...)
			r.start(r.acceptors().pick(5).and(refilled)...)
			sleep(3)
			r.start(whole...)
			r.mustServe("A4", whole, "all lose power while %s is refilled, and it is back first", refilled)
		case 2:
			r.pause(whole...)
			sleep(4)
			r.cut(whole, nodes{refilled})
			r.resume(whole...)
			r.mustServe("A6", whole, "%v are frozen while %s is refilled, and then cut from it", whole, refilled)
		case 3:
			dead := nodes{r.leader(), r.acceptors().any()}
			r.crash(dead...)
			r.mustServe("A1", whole.running(), "%v crash while %s is refilled", dead, refilled)
		}
		r.settle()
		r.kill(whole...)
		r.mustServe("M2", nodes{refilled}, "%s is refilled, and alone", refilled)
		r.settle()
	}
}
