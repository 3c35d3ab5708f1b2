// Getting slots in flight with nothing but clients, slow links and kills.
//
// A leader whose fifth vote comes over a slow link goes on committing, at a trickle, while the
// acceptors on fast links run far ahead. Three leaders in turn are treated so, and killed. Each
// successor is kept from the acceptors that hold its predecessors' last slots, and so reuses them.
//
//	               committed | in flight
//	acceptors 1-3  ==========|CCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCCC
//	acceptor 4     ==========|CCCCCCCCCCCCCCCCCCCC
//	acceptor 5     ==========|
//	acceptor 6     ======BBBB|BBBBBBBB
//	acceptor 7     ===AAAAAAA|AAAAAAAAAAAA

package main

import (
	"os/exec"
	"time"

	"blindlog/verify/cluster"
)

var (
	wideWindow = map[string]any{
		"batch_commands_max": 1,
		"window_slots":       100_000,
		"window_bytes":       "1GiB",
		"request_timeout":    "10m",
	}
	// For the three leaders on slow links only. Those who recover have the default.
	patient = map[string]any{"election_timeout": "3s"}
	prompt  = map[string]any{"election_timeout": "700ms"}
)

// trickle is the rate of a slow link: some 400 slots a second.
func (f *failover) trickle() int64 {
	if f.sharing == "shamir" {
		return 3 << 20
	}
	return 1 << 20
}

// stage returns the third leader, still alive, and the two keepers that are cut off from it all.
func (f *failover) stage() (leader *cluster.Node, heirs cluster.Nodes) {
	keepers, acceptors := f.Keepers(), f.Acceptors()
	keepers.Kill()
	must(keepers.Retune(patient))

	for turn, share := range []int{6, 5} {
		leader := f.enthrone(keepers[turn], acceptors[:share+1])
		f.Throttle(keepers[turn:turn+1], acceptors[:share], f.trickle())
		f.flood(leader, f.slots/2)
		f.kill(leader)
	}

	leader, heirs = f.enthrone(keepers[2], acceptors[:5]), keepers[:2]
	must(heirs.Retune(prompt))
	must(heirs.Start())
	must(f.AwaitInService(keepers))
	// A successor would simply drop slots that were never secured. So the heirs back them up, and then
	// get these disks back. What is acknowledged from here on is known to five acceptors and to no heir.
	must(heirs.SaveImage())
	f.Cut(heirs, acceptors)
	f.Throttle(keepers[2:], acceptors[4:5], f.trickle())
	f.flood(leader, f.slots/2)
	f.Throttle(keepers[2:], acceptors[3:4], f.trickle())
	f.flood(leader, f.slots+f.slots/25)
	must(heirs.RollBack())
	f.Isolate(heirs)
	must(heirs.Start())
	return leader, heirs
}

// enthrone starts the only keeper, within reach of some of the acceptors.
//
// That is up to four machines down. If the last leader's final slot reached just one or two of
// those in reach, recovery must wait, so the stage does what `status` says. No disk is lost, so
// the declaration drops nothing that was acknowledged. The failovers that are judged get no such help.
func (f *failover) enthrone(keeper *cluster.Node, reached cluster.Nodes) *cluster.Node {
	f.Cut(cluster.Nodes{keeper}, f.Acceptors().Except(reached...))
	must(cluster.Nodes{keeper}.Start())
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		shard := checked(f.Shards())[0]
		if len(shard.DeclareLost) > 0 {
			arguments := append([]string{"declare-lost", "--config", f.Config()}, shard.DeclareLost...)
			output, err := exec.Command(cluster.Binary(), arguments...).CombinedOutput()
			require(err == nil, "declare-lost: %v: %s", err, output)
			f.logf("declared %v lost, to set the stage", shard.DeclareLost)
		}
		if checked(f.Status())[keeper.Name] == "leader" {
			break
		}
		require(time.Now().Before(deadline), "%s did not come to lead in %v", keeper, cluster.Patience)
	}
	must(f.AwaitInService(reached.And(keeper)))
	return keeper
}

// flood writes until the acceptor furthest ahead holds that many slots past the commit point.
func (f *failover) flood(leader *cluster.Node, slots int) {
	before := f.details(leader)
	for ahead, end := 0, before.Committed+before.InFlight; ahead < slots; end += waveRecords {
		require(end-before.Committed < 3*f.slots, "the slow links keep up with this machine")
		for range waveConnections {
			f.records.send(f.connect(leader))
		}
		f.await("a wave to be stored", func(all map[string]cluster.Details) bool {
			furthest := 0
			for _, acceptor := range f.Acceptors() {
				if all[acceptor.Name].Promised == all[leader.Name].Ballot {
					furthest = max(furthest, all[acceptor.Name].End)
				}
			}
			ahead = furthest - all[leader.Name].Committed
			return furthest >= end+waveRecords
		})
		// A keeper would not let all of them wait, so most clients hang up once their slots exist.
		for _, client := range f.clients[len(f.clients)-waveConnections+1:] {
			client.Close()
		}
	}
	f.logf("%s has %d slots in flight", leader, f.details(leader).InFlight)
}

// kill also loses whatever the keeper had on the wire.
func (f *failover) kill(keeper *cluster.Node) {
	cluster.Nodes{keeper}.Kill()
	f.Rejoin(cluster.Nodes{keeper}, f.Nodes)
}

// verifyStage checks the picture above against the acceptors' own word, while no keeper can reach
// them. It returns the end of the slots that have five votes.
func (f *failover) verifyStage() (chosen int) {
	all := checked(f.Details())
	var held []cluster.Details
	for _, acceptor := range f.Acceptors() {
		held = append(held, all[acceptor.Name])
		f.logf("%s holds slots up to %d, from ballot %d", acceptor, all[acceptor.Name].End, all[acceptor.Name].Promised)
	}
	chosen = held[4].End
	require(min(held[0].End, held[1].End, held[2].End) >= chosen+f.slots, "fewer than %d slots are in flight", f.slots)
	require(chosen+f.slots/4 < held[3].End && held[3].End < chosen+f.slots*3/4, "acceptor 4 does not hold about half of them")
	require(held[6].Promised < held[5].Promised && held[5].Promised < held[4].Promised, "there are not three ballots")
	require(min(held[5].End, held[6].End) > chosen, "the older ballots' dealings do not reach the slots in flight")
	return chosen
}

func (f *failover) details(node *cluster.Node) cluster.Details {
	return checked(f.Details())[node.Name]
}

func (f *failover) await(what string, reached func(map[string]cluster.Details) bool) {
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(20 * time.Millisecond) {
		all := checked(f.Details())
		if reached(all) {
			return
		}
		require(time.Now().Before(deadline), "waited %v for %s: %+v", cluster.Patience, what, all)
	}
}
