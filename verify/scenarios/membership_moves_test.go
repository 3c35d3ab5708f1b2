// Crashes in the middle of a move. Each shard must go on serving, and its leader must end the move.

package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// drainStage tells whether a newcomer has come far enough for the faults to begin.
type drainStage func(newcomer *cluster.Node) bool

// atEachDrainStage runs the script once with a newcomer that a leader has only called, so that it
// has a hard state, and once with one that has some shares.
func atEachDrainStage(t *testing.T, options trial.Options, script func(*trial.Trial, drainStage)) {
	parallelIfItFits(t, options)
	for name, stage := range map[string]drainStage{
		"called":  func(n *cluster.Node) bool { return n.DiskBytes() >= 100<<10 },
		"filling": func(n *cluster.Node) bool { return shareBytes(n) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			withShards(t, options, func(t *trial.Trial) { script(t, stage) })
		})
	}
}

// beginDraining starts to move the shards off acceptor-7, and returns once its twin has reached
// the stage. A thin link keeps it from catching up soon.
func beginDraining(t *trial.Trial, hasReached drainStage) (newcomer cluster.Nodes) {
	newcomer = cluster.Nodes{t.Twin(acceptor(t, 7))}
	t.Spares = newcomer
	t.Must(t.Enlarge())
	t.Must(t.AwaitHealthy())
	t.Churn(t.Keepers()[0], 2<<20)
	t.Throttle(t.Keepers(), newcomer, 200<<10)
	t.Must(t.BeginOperating("rebalance", "--drain", "acceptor-7"))
	t.Eventually(func() error {
		if !hasReached(newcomer[0]) {
			return errors.New("the newcomer has not come far enough")
		}
		return nil
	})
	return newcomer
}

// M7.
func TestTwoAcceptorsCrashDuringADrain(t *testing.T) {
	atEachDrainStage(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial, stage drainStage) {
		newcomer := beginDraining(t, stage)
		t.Inflict(trial.Kill, acceptors(t, 3, 5))
		t.Rejoin(t.Keepers(), newcomer)
		t.ExpectService(t.Keepers())
		t.Must(t.AwaitOperator(cluster.Patience))
	})
}

// M7. Once `status` shows two to spare, there must be.
func TestTwoAcceptorsCrashAfterAnInterruptedDrain(t *testing.T) {
	atEachDrainStage(t, trial.Options{Shards: 2, Spares: true}, func(t *trial.Trial, stage drainStage) {
		newcomer := beginDraining(t, stage)
		t.Inflict(trial.Kill, cluster.Nodes{t.Operator})
		t.Rejoin(t.Keepers(), newcomer)
		t.Eventually(func() error {
			if _, spare, err := t.Offences(); err != nil || spare < 2 {
				return errors.New("status does not show two failures to spare")
			}
			return nil
		})
		t.Inflict(trial.Kill, acceptors(t, 3, 5))
		t.Inflict(trial.Kill, newcomer)
		t.Revive(newcomer)
		t.ExpectService(t.Keepers())
		awaitMoved(t)
	})
}

// M8: the rows of "What is left" in journal/moving-a-seat.md. In each, a keeper and the command die
// in mid-move, and that keeper stays dead or comes back from before the move.
func TestAKeeperIsLostInMidMoveAndThen(t *testing.T) {
	t.Parallel()
	// Every leader's last writes reach two acceptors only.
	strandAll := func(t *trial.Trial) {
		t.CutOneWay(t.Keepers(), t.Acceptors().Except(acceptors(t, 1, 2)...))
		time.Sleep(100 * time.Millisecond)
	}
	powerCut := func(t *trial.Trial) {
		running := t.Nodes.Where((*cluster.Node).Running)
		strandAll(t)
		t.Inflict(trial.Kill, running)
		restart(t, running)
	}
	twoRestart := func(t *trial.Trial) {
		strandAll(t)
		t.Inflict(trial.Kill, acceptors(t, 3, 5))
		restart(t, acceptors(t, 3, 5))
	}
	twoCrash := func(t *trial.Trial) { t.Inflict(trial.Kill, acceptors(t, 3, 5)) }
	for name, row := range map[string]struct {
		isRestored bool
		depth      int
		then       func(*trial.Trial)
	}{
		"dead, and the power is cut":                      {false, 0, powerCut},
		"restored, and the power is cut":                  {true, 0, powerCut},
		"restored, and the power is cut, with a depth":    {true, 2, powerCut},
		"dead, and two acceptors restart":                 {false, 0, twoRestart},
		"restored, and two acceptors crash":               {true, 0, twoCrash},
		"restored, and two acceptors crash, with a depth": {true, 2, twoCrash},
	} {
		t.Run(name, func(t *testing.T) {
			atEachDrainStage(t, trial.Options{Shards: 2, Spares: true, PartitionDepth: row.depth}, func(t *trial.Trial, stage drainStage) {
				lost := t.Keepers()[:1]
				t.Prepare(lost)
				newcomer := beginDraining(t, stage)
				t.Inflict(trial.Kill, lost.And(t.Operator))
				t.Inflict(trial.Kill, newcomer)
				t.Rejoin(t.Keepers(), newcomer)
				if row.isRestored {
					// It is not to hear of the move from the others.
					t.Inflict(trial.RollBack, lost)
					t.Sever(lost, t.Keepers().Except(lost...))
					t.Revive(lost)
				}
				t.Revive(newcomer)
				row.then(t)
				if row.isRestored {
					// A shard may be led on either side of the cut, which no request crosses.
					awaitMoved(t)
					shards, err := t.Shards()
					t.Must(err)
					for _, shard := range shards {
						t.Probe(cluster.Nodes{t.Named(shard.Leader)}, shard.ID)
					}
					t.Heal()
				}
				t.ExpectService(t.Keepers().Where((*cluster.Node).Running))
				awaitMoved(t)
			})
		})
	}
}

// crashAt kills the victims as soon as a keeper logs the step. The acceptors' answers are delayed
// until then, so that the step lasts.
func crashAt(t *trial.Trial, steps *cluster.Steps, after int, step func(cluster.Membership) bool, victims cluster.Nodes) {
	isCurrent, err := steps.Await(after, step)
	t.Must(err)
	t.Inflict(trial.Kill, victims)
	t.Note("that was during the step: %v; now %+v", isCurrent, steps.Latest())
	t.Machines().Shape(cluster.Uplink{})
}

func slowDownSteps(t *trial.Trial) {
	t.Machines().Except(t.Machines().Keepers()...).Shape(cluster.Uplink{Delay: 80 * time.Millisecond})
}

// The command has ended by then. If the newcomer lives, the move must end while the two are down.
func TestAnyTwoCrashAtEachStepOfAnAcceptorsMove(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(cluster.Membership) bool{
		"learner": func(m cluster.Membership) bool { return m.Incoming != "" && !m.Joint },
		"joint":   func(m cluster.Membership) bool { return m.Joint },
		"final":   func(m cluster.Membership) bool { return m.Incoming == "" },
	} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, 1, func(t *trial.Trial) {
				steps := t.Steps(0)
				const old, successor, leader, bystander, another = 0, 1, 2, 3, 4
				for _, pair := range [][2]int{{old, successor}, {old, leader}, {successor, leader}, {old, bystander}, {successor, bystander}, {leader, bystander}, {bystander, another}} {
					cast := cluster.Nodes{acceptor(t, 7), t.Twin(acceptor(t, 7)), t.Leader(), acceptor(t, 1), acceptor(t, 4)}
					victims := cluster.Nodes{cast[pair[0]], cast[pair[1]]}
					// The last move's version, once the membership has settled on it.
					after := steps.Latest().Version
					beginReplacing(t, cast[old])
					slowDownSteps(t)
					_, err := steps.Await(after, func(m cluster.Membership) bool {
						if m.Incoming != "" {
							after = m.Version - 1
						}
						return m.Incoming != ""
					})
					t.Must(err)
					crashAt(t, steps, after, step, victims)
					t.ExpectService(t.Keepers().Except(victims...))
					t.Revive(victims.Where(func(n *cluster.Node) bool { return n == cast[successor] }))
					awaitMoved(t)
					t.Revive(victims)
					t.Must(t.AwaitHealthy())
				}
			})
		})
	}
}

// The new keeper is added to the pool without any acceptor. The command dies with the two.
func TestAnyTwoCrashAtEachStepOfAKeepersMove(t *testing.T) {
	t.Parallel()
	for name, members := range map[string]int{"joined": 4, "left": 3} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, 1, func(t *trial.Trial) {
				from, to, staying := t.Keepers()[0], t.Twin(t.Keepers()[0]), t.Keepers()[1:]
				t.Spares = cluster.Nodes{to}
				t.Must(t.Enlarge())
				steps := t.Steps(0)
				const old, successor, second, third, bystander = 0, 1, 2, 3, 4
				for _, pair := range [][2]int{{old, successor}, {old, second}, {successor, third}, {second, third}, {old, bystander}} {
					t.Must(t.AwaitHealthy())
					cast := cluster.Nodes{from, to, staying[0], staying[1], acceptor(t, 4)}
					victims, after := cluster.Nodes{cast[pair[0]], cast[pair[1]]}, steps.Latest().Version
					slowDownSteps(t)
					t.Must(t.BeginOperating("rebalance", "--drain", from.Name))
					crashAt(t, steps, after, func(m cluster.Membership) bool {
						return len(m.Keepers) == members && slices.Contains(m.Keepers, to.Name)
					}, victims.And(t.Operator))
					t.ExpectService(t.Keepers().Except(victims...))
					t.Revive(victims)
					awaitMoved(t)
					t.Require(!slices.Contains(steps.Latest().Keepers, from.Name), "%v is still a member: %+v", from, steps.Latest())
					from, to = to, from
				}
			})
		})
	}
}

func TestKeepersAreAddedWithoutAcceptors(t *testing.T) {
	withSpares(t, 4, func(t *trial.Trial) {
		added := t.Spares.Keepers()
		t.Spares = added
		t.Must(t.Enlarge())
		t.Must(t.Operate("rebalance"))
		shards, err := t.Shards()
		t.Must(err)
		for _, keeper := range added {
			t.Require(slices.ContainsFunc(shards, func(it cluster.Shard) bool { return it.Seats(keeper) }), "%v has no place: %v", keeper, shards)
		}
		t.Survive(trial.Wipe, t.Pick(2, t.Keepers().Except(added...)))
	})
}

// The replacement is committed, and its machine is not there yet. The old holder is one of the last
// five through a power cut, though every file but its own names the next generation.
func TestTheOldHolderVotesUntilItIsRelieved(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		old, down := acceptor(t, 7), acceptors(t, 1, 4)
		newcomer := cluster.Nodes{t.Twin(old)}
		t.Inflict(trial.Isolate, newcomer)
		beginReplacing(t, old)
		t.Inflict(trial.Wipe, cluster.Nodes{old})
		t.Revive(cluster.Nodes{old})
		t.Eventually(func() error {
			if _, spare, err := t.Offences(); err != nil || spare < 2 || shareBytes(old) == 0 {
				return errors.New("the old holder has not been filled again")
			}
			return nil
		})
		t.Inflict(trial.Kill, t.Machines())
		t.Revive(t.Nodes.And(old).Except(down.And(newcomer...)...))
		t.ExpectService(t.Keepers())
		t.HealAndReset()
		t.Revive(newcomer)
		awaitMoved(t)
		t.Inflict(trial.Kill, cluster.Nodes{old})
		t.ExpectService(t.Keepers())
	})
}

// Seven acceptors and three keepers are replaced at once, and all the new machines start together.
func TestEveryMachineIsReplacedAtOnce(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		old := t.Nodes
		t.Inflict(trial.Isolate, t.Spares.Except(t.Spares.Keepers()...))
		for _, node := range t.Acceptors().And(t.Keepers()...) {
			beginReplacing(t, node)
		}
		t.ExpectService(t.Keepers())
		t.HealAndReset()
		t.ReplaceLeader()
		awaitMoved(t)
		t.Inflict(trial.Wipe, old.And(t.Keepers()...).And(acceptors(t, 1, 2)...))
		t.Revive(t.Keepers())
		followRunbook(t, t.Keepers())
	})
}
