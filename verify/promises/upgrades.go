package main

// Scenarios that begin with an earlier release, and go on with today's on its folders.

import (
	"strings"
	"syscall"
)

// upgraded has the earlier release save records under load. One node of each kind then falls
// behind, all stop, and today's program starts on what is left, only to crash again at once.
func upgraded(script func(*run)) func(*run) {
	return func(r *run) {
		r.load.inserts.Store(300)
		sleep(15)
		r.load.inserts.Store(30)
		r.crash(r.keepers().any(), r.acceptors().any())
		sleep(3 + 5*random.Float64())
		if random.IntN(4) == 0 {
			r.signal(syscall.SIGTERM, r.all()...)
			await(10, 0.05, func() bool { return len(r.all().running()) == 0 })
		}
		say("all are %s, and upgraded", r.crash(r.all()...))
		r.program = options.binary
		for range 3 {
			r.start(r.all()...)
			sleep(random.Float64() * random.Float64())
			r.crash(r.all().pick(1 + random.IntN(10))...)
		}
		r.start(r.all()...)
		if !r.mustServe("O10", r.keepers(), "after the upgrade") {
			panic(abandoned{})
		}
		r.mustGiveBack("O10", r.keepers(), "after the upgrade")
		r.settle()
		if strings.HasPrefix(shell("%s --version", options.earlier), "blindlog 0.1.0") {
			r.goBackInVain(r.keepers().any(), r.acceptors().any())
		}
		if random.IntN(2) == 0 {
			r.finishUpgrade()
			script(r)
		} else if script(r); !r.mayNotServe {
			r.settle()
			r.finishUpgrade()
		}
	}
}

// finishUpgrade takes the last step. Until then, a node may go back to the release before this one.
func (r *run) finishUpgrade() {
	output, ok := r.command(60, "upgrade")
	if !r.judge("O10", ok, "upgrade: %.300s", output) {
		panic(abandoned{})
	}
	r.settle() // A node that has not heard of it is out of service.
	r.goBackInVain(r.keepers().any(), r.acceptors().any())
}

// goBackInVain starts the earlier release on folders that it must refuse.
func (r *run) goBackInVain(ns ...*node) {
	r.kill(ns...)
	for _, n := range ns {
		digest := func() string { return shell("cd %s && find . -type f | sort | xargs cksum", n.folder()) }
		before := digest()
		output := shell("timeout 20 %s serve --config %s/cluster.toml --node %s 2>&1; echo exit $?", options.earlier, n.dir, n)
		saysWhy := strings.Contains(output, "format") || strings.Contains(output, "speaks none after")
		isRefused := strings.HasSuffix(output, "exit 1") && saysWhy
		r.judge("O5", isRefused && digest() == before, "the earlier release on the folder of %s: %s", n, output)
	}
	r.settle()
}

// Two acceptors are refilled by today's program. New keepers then have them, and three of the old five.
func refillAndRebuild(r *run) {
	acceptors := r.acceptors().pick(4)
	r.wipe(acceptors[:2]...)
	r.settle()
	sleep(10)
	resume := r.quiesce()
	r.wipe(r.keepers()...)
	r.kill(acceptors[2:]...)
	r.start(r.keepers()...)
	resume()
	r.awaitOrDeclare("O10", "all keepers wiped, and two acceptors down")
}
