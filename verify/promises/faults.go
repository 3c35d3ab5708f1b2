package main

// Faults and clients that the scenarios of turns.go and buckets.go share.

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func fault(format string, args ...any) { say("FAULT "+format, args...) }

// echoing sends a burst of gets to every keeper as soon as a write has been acknowledged at any.
func echoing(script func(*run)) func(*run) {
	return func(r *run) {
		l := r.load
		defer keepDoing(4, func(context.Context) {
			defer sleep(0.02)
			e := l.anyEndpoint()
			if e == nil || l.rate.Load() == 0 {
				return
			}
			c, key := e.caller(), register(rand.IntN(partitions), 0)
			c.timeout = 400 * time.Millisecond
			if l.put(c, key, 40, false).outcome == answered {
				for _, e := range *l.endpoints.Load() {
					for range 1 + rand.IntN(6) {
						l.callers.Go(func() { l.get(e.caller(), only(key), &pb.RangeRequest{}) })
					}
				}
			}
		})()
		script(r)
		r.settle()
	}
}

func (r *run) keeperFault(wipes bool) {
	leader := r.leader()
	s, a := r.keepers().except(leader).pick(2), r.acceptors().pick(7)
	l := nodes{leader}
	faults := []struct {
		name  string
		apply func()
	}{
		{"leader cut from all", func() { r.cut(l, r.all()) }},
		{"leader cut from keepers", func() { r.cut(l, s) }},
		{"keepers together, leader cut from acceptors", func() { r.cut(l, a) }},
		{"leader and a standby with two acceptors", func() { side := a[:2].and(leader, s[0]); r.cut(side, r.all().except(side...)) }},
		{"a standby cut from keepers", func() { r.cut(s[:1], r.keepers()) }},
		{"a standby cannot hear the leader", func() { r.cutOneWay(l, s[:1]) }},
		{"leader hears nobody", func() { r.cutOneWay(r.all(), l) }},
		{"leader hears acceptors late, and no standby hears it", func() { r.delay(a, l, seconds(0.15+random.Float64())); r.cutOneWay(l, s) }},
		{"late vouchers, leader cut from acceptors", func() { r.delay(r.keepers(), r.keepers(), seconds(0.1+0.6*random.Float64())); r.cut(l, a) }},
		{"leader paused, and wakes cut off", func() {
			r.pause(leader)
			sleep(0.2 + 1.5*random.Float64())
			r.cut(l, r.all().except(s[0]))
			r.resume(leader)
		}},
		{"leader and a standby paused, and wake cut off", func() {
			r.pause(leader, s[0])
			sleep(0.5 + 2*random.Float64())
			r.cut(l.and(s[0]), a.and(s[1]))
			r.resume(leader, s[0])
		}},
		{"a standby restarts beyond a cut", func() { r.kill(s[0]); r.cut(l.and(s[1]), a[:5].and(s[0])); r.start(s[0]) }},
		{"a standby is wiped or killed beyond a cut", func() {
			map[bool]func(...*node){true: r.wipe, false: r.kill}[wipes](s[0])
			r.cut(l.and(s[1]), a[:5].and(s[0]))
			r.start(s[0])
		}},
		{"leader restarts", func() { r.crash(leader); r.start(leader) }},
		{"both standbys restart, leader paused", func() {
			r.pause(leader)
			r.kill(s...)
			r.start(s...)
			sleep(2)
			r.cut(l, r.all())
			r.resume(leader)
		}},
		{"leader and an acceptor crash", func() {
			r.loseLastPackets(leader, a[:2+random.IntN(5)])
			r.crash(leader, a[0])
			sleep(1)
			r.start(leader, a[0])
		}},
		{"all keepers crash", func() { r.crash(r.keepers()...); r.start(r.keepers()...) }},
		{"leader terminated", func() {
			r.signal(syscall.SIGTERM, leader)
			await(6, 0.02, func() bool { return !leader.running() })
			r.kill(leader)
			r.start(leader)
		}},
		{"keepers stutter", func() {
			for range 6 {
				k := r.keepers().any()
				r.pause(k)
				sleep(0.5 * random.Float64())
				r.resume(k)
			}
		}},
	}
	f := faults[random.IntN(len(faults))]
	fault("%s (%s, %v)", f.name, leader, s)
	f.apply()
	sleep(0.7 + 1.5*random.Float64())
	r.heal()
}

func keeperFaults(lasting float64, wipes bool) func(*run) {
	return func(r *run) {
		for since := now(); now()-since < seconds(lasting); {
			r.keeperFault(wipes)
			if !r.mustServe("A5", r.keepers(), "after that") {
				panic(abandoned{})
			}
			sleep(0.8 * random.Float64())
		}
	}
}

func (r *run) rebuild() {
	resume := r.quiesce()
	down := r.acceptors().pick(2)
	fault("all keepers wiped, and %v down", down)
	r.wipe(r.keepers()...)
	r.kill(down...)
	r.start(r.keepers()...)
	resume()
	if r.awaitOrDeclare("D5", "all keepers wiped, and two acceptors down") {
		r.mustGiveBack("D5", r.keepers()[:1], "after a rebuild")
	}
}
