package main

// Keepers send their own values only under a load that this harness does not reach, unless batches are small.

const smallBatches = "batch_bytes_max = \"8KiB\"\n"

// spreading runs a script once the keepers do that.
func spreading(script func(*run)) func(*run) {
	return func(r *run) {
		for _, keeper := range r.keepers() {
			_, ok := await(patience, 0.5, func() bool { return r.metric(keeper, "blindlog_spread_pieces_total") > 500 })
			require(ok, "%s hardly spreads its values", keeper)
		}
		script(r)
	}
}

// A standby's pieces reach only some nodes, and then it is lost with its disk.
func lostPieces(r *run) {
	for trial := range 8 {
		leader := r.leader()
		sender := r.keepers().except(leader).pick(1)
		others := r.all().except(leader, sender[0])
		if r.shards > 1 { // every keeper leads, and one that is cut from a leader cannot serve that shard
			others = r.acceptors()
		}
		harm := []func(nodes){
			func(unreached nodes) { r.cutOneWay(sender, unreached) },
			func(unreached nodes) { r.delay(sender, unreached, seconds(random.Float64())) },
			func(unreached nodes) { r.lose(sender, unreached, 30) },
			func(unreached nodes) { r.capLinks(sender, unreached, megabit/4) },
		}[trial%4]
		unreached := others.pick(1 + random.IntN(len(others)))
		harm(unreached)
		r.mustServe("A6", r.keepers(), "%v hardly reaches %v", sender, unreached)
		if r.shards > 1 { // pieces between keepers are lost too, and only safety is judged
			harm(r.keepers().except(sender...).pick(1 + random.IntN(2)))
			sleep(1)
		}
		sleep(random.Float64() * random.Float64())
		lost := sender.and(nodes{leader}[:trial/4]...)
		r.powerOff(lost...)
		r.wipe(lost...)
		r.settle()
		sleep(2)
	}
	r.powerOff(r.all()...)
	r.wipe(r.keepers().and(r.acceptors().pick(2)...)...)
}
