// Faults that other scenarios meet one at a time, all within one change of membership.

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/sharded"
	"blindlog/verify/trial"
)

// While two acceptors lie and a third is being replaced, the leader's link slows and it gives way.
// The power fails at the joint step, and the new leader comes back from before the move.
func TestLiarsASlowLeaderAPowerCutAndARestoredKeeperInOneMove(t *testing.T) {
	t.Parallel()
	for seed, plot := range []string{"serve-two-leaders", "drop-a-write", "1516"} {
		t.Run(plot, func(t *testing.T) {
			options := trial.Options{Spares: true, Sharing: []string{"ssms", "shamir"}[seed%2], Seed: uint64(seed)}
			withShards(t, options, func(t *trial.Trial) {
				liars, old, slow, steps := acceptors(t, 3, 5), acceptor(t, 7), t.Leader(), t.Steps(0)
				newcomer := cluster.Nodes{t.Twin(old)}
				t.Prepare(t.Keepers())
				t.Corrupt(plot, liars)
				t.Throttle(t.Keepers(), newcomer, 8<<10)
				beginReplacing(t, old)

				cure := slowness["delayed link"](t, cluster.Nodes{slow})
				_, err := t.LeaderAmong(t.Keepers().Except(slow))
				t.Must(err)
				t.ExpectService(t.Keepers().Except(slow))
				cure()

				slowDownSteps(t)
				t.Rejoin(t.Keepers(), newcomer)
				crashAt(t, steps, 0, func(m cluster.Membership) bool { return m.Joint }, t.Machines())
				t.Inflict(trial.RollBack, cluster.Nodes{steps.Latest().Leader})
				t.Revive(t.Nodes.And(old))
				t.ExpectService(t.Keepers())
				awaitMoved(t)
				t.DeposeLeader(liars)
				t.ReadBack(t.Keepers())
			})
		})
	}
}

// Two acceptors stay down after the power cut, and nobody may have to declare them lost.
func TestAPowerCutInMidMoveWithTwoAcceptorsStayingDown(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(cluster.Membership) bool{
		"joint": func(m cluster.Membership) bool { return m.Joint },
		"final": func(m cluster.Membership) bool { return m.Incoming == "" },
	} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, 1, func(t *trial.Trial) {
				steps := t.Steps(0)
				const old, successor, bystander, another = 0, 1, 2, 3
				for _, pair := range [][2]int{{old, successor}, {old, bystander}, {successor, bystander}, {bystander, another}} {
					cast := cluster.Nodes{acceptor(t, 7), t.Twin(acceptor(t, 7))}.And(t.Pick(2, t.Acceptors().Except(acceptor(t, 7)))...)
					down, after := cluster.Nodes{cast[pair[0]], cast[pair[1]]}, steps.Latest().Version
					slowDownSteps(t)
					beginReplacing(t, cast[old])
					_, err := steps.Await(after, func(m cluster.Membership) bool {
						if m.Joint {
							after = m.Version - 1
						}
						return m.Joint
					})
					t.Must(err)
					crashAt(t, steps, after, step, t.Machines())
					t.Revive(t.Nodes.And(cast[old]).Except(down...))
					t.ExpectService(t.Keepers())
					t.ReadBack(t.Keepers())
					t.Revive(down)
					awaitMoved(t)
					t.Must(t.AwaitHealthy())
				}
			})
		})
	}
}

// After a full pass of cleaning and the loss of every keeper's disk, only shares hold the
// configuration. Two acceptors lie, and every file that the keepers have grants the old rights.
func TestARevocationOutlivesCleaningLiarsAndEveryKeeper(t *testing.T) {
	t.Parallel()
	for _, harm := range []trial.Harm{trial.Wipe, trial.RollBack} {
		t.Run(string(harm), func(t *testing.T) {
			withSpares(t, 2, func(t *trial.Trial) {
				administrator := firstAdministrator(t)
				administrator.edit(t, func(config table) {
					config["client"] = append(config["client"].([]any), table{"name": "ward", "read": []string{""}, "write": []string{""}})
				})
				t.Must(errors.Join(administrator.run("apply"), administrator.run("cert", "issue", "ward")))
				for _, keeper := range t.Keepers() {
					replace(t, keeper) // so that its own file lists the client
				}
				identity, err := t.TLS("ward")
				t.Must(err)
				var endpoints []string
				for _, keeper := range t.Keepers() {
					endpoints = append(endpoints, "https://"+keeper.Client)
				}
				ward, err := cluster.Connect(identity, endpoints...)
				t.Must(err)
				defer ward.Close()
				t.Require(serveNothing(t, ward) != nil, "the client was not served while it had the right")
				t.Prepare(t.Keepers())
				outdated := anotherAdministrator(t)

				liars, old := acceptors(t, 3, 5), acceptor(t, 7)
				t.Corrupt("serve-two-leaders", liars)
				beginReplacing(t, old)
				t.Must(administrator.run("cert", "revoke", "ward"))
				t.Must(serveNothing(t, ward))
				awaitMoved(t)
				t.AwaitFullPass(t.Keepers())

				t.Inflict(trial.Kill, t.Machines())
				t.Inflict(harm, t.Keepers())
				t.Revive(t.Nodes.And(old))
				t.Must(serveNothing(t, ward))
				t.ExpectService(t.Keepers())
				t.Must(serveNothing(t, ward))
				outdated.edit(t, func(config table) { entry(config, "client", "ward")["write"] = []string{"a"} })
				requireRefusal(t, outdated.run("apply"), "fetch")
			})
		})
	}
}

// A share moves away and back, so the membership has the founders' names again. A keeper and that
// acceptor then return from backups that are older than both moves.
func TestBackupsFromBeforeAShareMovedAwayAndBack(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		first, second := acceptor(t, 7), t.Twin(acceptor(t, 7))
		keeper, forgetful := t.Keepers()[:1], cluster.Nodes{first, acceptor(t, 3)}
		t.Spares = cluster.Nodes{second}
		t.Must(t.Enlarge())
		t.Prepare(keeper.And(forgetful...))
		for _, drained := range (cluster.Nodes{first, second}) {
			t.Must(t.Operate("rebalance", "--drain", drained.Name))
			t.Work(t.Keepers())
		}

		past := keeper.And(forgetful...).And(second)
		t.Inflict(trial.RollBack, keeper.And(forgetful...))
		t.Inflict(trial.Isolate, past)
		t.Revive(past)
		t.ExpectService(t.Keepers().Except(keeper...))
		time.Sleep(trial.SeveralElections)

		t.Inflict(trial.Kill, t.Machines())
		t.Inflict(trial.RollBack, keeper.And(forgetful...))
		t.HealAndReset()
		t.Revive(t.Acceptors().And(keeper...))
		t.ExpectService(keeper)
		t.ReadBack(keeper)
	})
}

// The keeper that is leaving may be the one that holds the second copy of a batch in flight.
func TestAPowerCutInAKeepersMoveWithTwoAcceptorsStayingDown(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		from, to := t.Keepers()[2], t.Twin(t.Keepers()[2])
		t.Spares = cluster.Nodes{to}
		t.Must(t.Enlarge())
		steps := t.Steps(0)
		for _, members := range []int{4, 3, 3, 4} {
			down, after := t.Pick(2, t.Acceptors()[2:]), steps.Latest().Version
			slowDownSteps(t)
			t.Must(t.BeginOperating("rebalance", "--drain", from.Name))
			_, err := steps.Await(after, func(m cluster.Membership) bool {
				return len(m.Keepers) == members && slices.Contains(m.Keepers, to.Name)
			})
			t.Must(err)
			strand(t, steps.Latest().Leader)
			t.Inflict(trial.Kill, t.Nodes.And(t.Operator))
			t.Machines().Shape(cluster.Uplink{})
			restart(t, t.Nodes.Except(down...))
			t.ExpectService(t.Keepers())
			t.Must(firstAdministrator(t).run("fetch"))
			awaitMoved(t)
			t.Restore()
			from, to = to, from
		}
	})
}

// Larger machines are the cure for full disks, so a change must commit while puts are refused.
func TestFullMachinesAreReplaced(t *testing.T) {
	t.Parallel()
	for role, pick := range tooMany {
		t.Run(role, func(t *testing.T) {
			withShards(t, trial.Options{Spares: true, Tuning: littleSpace}, func(t *trial.Trial) {
				full := pick(t)
				t.Inflict(trial.Kill, full)
				t.Must(full.Retune(map[string]any{"quota_bytes": "16MiB"}))
				t.Restore()
				client, value := t.ClientOf(t.Keepers()[0]), strings.Repeat(rand.Text(), ballastBytes)[:ballastBytes]
				for saved, savedAt := 0, time.Now(); time.Since(savedAt) < trial.SeveralElections; {
					t.Require(saved*ballastBytes < 4*smallDisk, "%d records were saved, which cannot fit", saved)
					t.Insist(func(ctx context.Context) error {
						_, err := client.Put(ctx, fmt.Sprint(ballastPrefix, saved), value)
						if err == nil {
							saved, savedAt = saved+1, time.Now()
						} else if errors.Is(err, rpctypes.ErrNoSpace) {
							time.Sleep(20 * time.Millisecond)
							return nil
						}
						return err
					})
				}
				for _, old := range full {
					beginReplacing(t, old)
					awaitMoved(t)
				}
				t.ExpectService(t.Keepers())
			})
		})
	}
}

// Clients take all that the cluster can do, while two acceptors lie and are replaced.
func TestLiarsAndTheLeaderAreReplacedUnderFullLoad(t *testing.T) {
	if !*timed {
		t.Skip("this takes a whole machine, and so runs only with -timed")
	}
	run(t, trial.Options{Spares: true, Load: load.Heavy}, func(t *trial.Trial) {
		liars := acceptors(t, 3, 5)
		t.Corrupt("lag", liars)
		for _, old := range liars.And(t.Leader()) {
			beginReplacing(t, old)
		}
		awaitMoved(t)
		t.ExpectService(t.Keepers())
	})
}

func TestARestartedKeeperNeedsNoOtherShard(t *testing.T) {
	restartBesideAStuckShard(t, 2)
}

// A put under `a/b/` must not wait for the shard of `a/`, if `a/b/` has had records before.
func TestWithoutADepthARestartedKeeperNeedsNoOtherShard(t *testing.T) {
	restartBesideAStuckShard(t, 0)
}

func restartBesideAStuckShard(t *testing.T, depth int) {
	withShards(t, trial.Options{Shards: 2, Spares: true, PartitionDepth: depth}, func(t *trial.Trial) {
		drained := t.Spares.Except(t.Spares[5:8]...)
		t.Must(t.Enlarge())
		t.Must(t.AwaitHealthy())
		sharded.Rebalance(t, drained)
		shards, err := t.Shards()
		t.Must(err)
		for stuck, shard := range shards {
			keeper := t.Keepers()[:1]
			t.Inflict(trial.Kill, t.Acceptors().Where(shard.Seats).Except(t.Acceptors().Where(shards[1-stuck].Seats)...))
			t.Probe(keeper, 1-stuck)
			t.Inflict(trial.Kill, keeper)
			t.Revive(keeper)
			t.Probe(keeper, 1-stuck)
			t.Restore()
		}
	})
}

// A keeper that cannot mark a branch looks for proof of an earlier mark in the put's own shard.
// Keys beside the branch, or in it but not below it, must not pass for that.
func TestNoKeyIsSavedBelowAnUnmarkedBranch(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		drained := t.Spares.Except(t.Spares[5:8]...)
		t.Must(t.Enlarge())
		t.Must(t.AwaitHealthy())
		sharded.Rebalance(t, drained)
		shards, err := t.Shards()
		t.Must(err)
		keeper := t.Keepers()[:1]
		for stuck, shard := range shards {
			branch := t.Partitions[stuck]
			for _, key := range []string{branch + "own", strings.TrimSuffix(branch, "/")} {
				t.Put(keeper[0], key, "")
			}
			for i := range 16 {
				t.Put(keeper[0], fmt.Sprintf("%s0/%d/after", strings.TrimSuffix(branch, "/")+"x", i), "")
			}
			t.Inflict(trial.Kill, t.Acceptors().Where(shard.Seats).Except(t.Acceptors().Where(shards[1-stuck].Seats)...).And(keeper...))
			t.Revive(keeper)
			t.Probe(keeper, 1-stuck)
			t.SideBySide(16, func(t *trial.Trial) {
				ctx, cancel := context.WithTimeout(context.Background(), trial.SeveralElections)
				defer cancel()
				key := branch + rand.Text() + "/below"
				_, err := t.ClientOf(keeper[0]).Put(ctx, key, "")
				t.Require(err != nil, "%q was saved, though %q cannot have been marked", key, branch)
			})
			t.Restore()
		}
	})
}
