// Crashes, freezes and cuts.

package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestLeaderAndTwoAcceptorsKilledTogether(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for range 3 {
			t.Survive(trial.Kill, t.Pick(2, t.Acceptors()).And(t.Leader()))
		}
	})
}

func TestAllTenKilledAndRestarted(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for range 3 {
			t.Inflict(trial.Kill, t.Nodes)
			t.Restore()
		}
	})
}

func TestThreeAcceptorsDownSaveNothing(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		victims := t.Pick(3, t.Acceptors())
		t.Inflict(trial.Kill, victims)
		t.ExpectNoSaves(trial.SeveralElections)
		t.Revive(victims[:1])
		t.ExpectService(t.Keepers())
	})
}

func TestNoKeeperUpSavesNothing(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		standby := t.Keepers().Except(t.Leader())[:1]
		t.Inflict(trial.Kill, t.Keepers())
		t.ExpectNoSaves(time.Second)
		t.Revive(standby)
		t.ExpectService(standby)
	})
}

// The leader wakes twice with questions waiting: once able to learn at once that it was replaced,
// and once cut off, so that nothing but its own caution keeps it from answering.
func TestFrozenLeaderWakesAndAnswersNothingStale(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		const key, questions = load.KeyMark + "fresh", 20
		for _, cutOff := range []bool{false, true} {
			old := t.Leader()
			others := t.Keepers().Except(old)
			t.Put(old, key, "stale")
			t.Inflict(trial.Freeze, cluster.Nodes{old})
			if cutOff {
				t.Inflict(trial.Isolate, cluster.Nodes{old})
			}
			t.ExpectService(others)
			t.Put(others[0], key, "fresh")

			verdicts := make(chan error, questions)
			for range questions {
				go func() {
					ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
					defer cancel()
					answer, err := t.ClientOf(old).Get(ctx, key)
					if err == nil && (len(answer.Kvs) != 1 || string(answer.Kvs[0].Value) != "fresh") {
						verdicts <- fmt.Errorf("%s woke and answered %v", old, answer.Kvs)
					} else {
						verdicts <- nil
					}
				}()
			}
			time.Sleep(200 * time.Millisecond) // for the questions to reach its socket
			t.Note("thaw %s", old)
			cluster.Nodes{old}.Thaw()
			for range questions {
				t.Must(<-verdicts)
			}
			t.Restore()
		}
	})
}

// One change of leader over all three cuts is let pass, since a busy machine can cause one.
func TestCutOffKeeperDoesNotKeepUnseatingTheLeader(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		type reign struct {
			leader *cluster.Node
			term   uint64
		}
		var reigns []reign
		look := func() *cluster.Node {
			now := reign{leader: t.Leader()}
			t.Insist(func(ctx context.Context) error {
				answer, err := t.ClientOf(now.leader).Get(ctx, "absent")
				if err == nil {
					now.term = answer.Header.RaftTerm
				}
				return err
			})
			if len(reigns) == 0 || now != reigns[len(reigns)-1] {
				t.Note("%s leads in term %d", now.leader, now.term)
				reigns = append(reigns, now)
			}
			t.Require(len(reigns) <= 2, "the leader was unseated again and again")
			return now.leader
		}
		for _, cut := range []func(standby cluster.Nodes){
			func(standby cluster.Nodes) { t.Inflict(trial.Isolate, standby) },
			func(standby cluster.Nodes) { t.Inflict(trial.Deafen, standby) },
			func(standby cluster.Nodes) { t.Sever(standby, t.Keepers().Except(standby...)) },
		} {
			cut(t.Pick(1, t.Keepers().Except(look())))
			for until := time.Now().Add(trial.SeveralElections); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
				look()
			}
			t.Restore()
		}
		look()
	})
}

func TestCutOffLeaderIsReplaced(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, harm := range []trial.Harm{trial.Isolate, trial.Mute, trial.Deafen} {
			t.Survive(harm, cluster.Nodes{t.Leader()})
		}
	})
}

// Far more is written than the queues and sockets that lead to the frozen nodes can hold.
func TestFrozenAcceptorsAndStandbyStallNobody(t *testing.T) {
	smallQueues := map[string]any{"window_bytes": "4MiB", "queue_bytes": "8MiB"}
	inBothModes(t, smallQueues, func(t *trial.Trial) {
		leader := t.Leader()
		victims := t.Pick(2, t.Acceptors()).And(t.Pick(1, t.Keepers().Except(leader))...)
		t.Inflict(trial.Freeze, victims)
		t.Churn(leader, 64<<20)
		t.ExpectService(t.Keepers().Except(victims...))
	})
}
