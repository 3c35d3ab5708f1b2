// Dealing every record afresh, and what the tests of the site key share with that.

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// onlyForcedPasses trims nothing unless it is asked to, and then slowly enough to be struck meanwhile.
func onlyForcedPasses(rate string) table {
	return table{"log_bytes_floor": "1GiB", "redeal_bytes_per_second": rate}
}

// An archive is records that the load never touches, so that only a pass moves them.
type archive map[string]string

// fillArchive saves, in each shard, values that stay in their headers and values that do not.
func fillArchive(t *trial.Trial) archive {
	records := archive{}
	for _, partition := range t.Partitions {
		for batch := range 40 {
			var puts []clientv3.Op
			for i, size := range append(slices.Repeat([]int{200}, 60), slices.Repeat([]int{8000}, 10)...) {
				key, value := fmt.Sprint(partition, "archive-", batch, "-", i), make([]byte, size)
				_, _ = rand.Read(value) // never fails
				records[key] = load.ValueMark + string(value)
				puts = append(puts, clientv3.OpPut(key, records[key]))
			}
			t.Insist(func(ctx context.Context) error {
				_, err := t.ClientOf(t.Keepers()[0]).Txn(ctx).Then(puts...).Commit()
				return err
			})
		}
	}
	return records
}

func (records archive) requireAt(t *trial.Trial, keeper *cluster.Node) {
	found := 0
	for _, partition := range t.Partitions {
		var answer *clientv3.GetResponse
		t.Insist(func(ctx context.Context) (err error) {
			answer, err = t.ClientOf(keeper).Get(ctx, partition+"archive-", clientv3.WithPrefix())
			return err
		})
		for _, record := range answer.Kvs {
			t.Require(records[string(record.Key)] == string(record.Value), "%v has another value for %s", keeper, record.Key)
		}
		found += len(answer.Kvs)
	}
	t.Require(found == len(records), "%v has %d of the archive's %d records", keeper, found, len(records))
}

// awaitMidPass waits until `status` shows that shard 0's pass has moved some slots, and not most.
// It returns that shard's leader, since the pass may be over by the time a second `status` has answered.
func awaitMidPass(t *trial.Trial, what string) (leader *cluster.Node) {
	t.Eventually(func() error {
		shards, err := t.Shards()
		t.Must(err)
		percent := 0
		if _, _ = fmt.Sscanf(shards[0].Pass, "dealing every "+what+" afresh, %d%%", &percent); percent < 1 || percent > 80 || shards[0].Leader == "" {
			return fmt.Errorf("status says %q of the pass", shards[0].Pass)
		}
		t.Note("%s", shards[0].Pass)
		leader = t.Named(shards[0].Leader)
		return nil
	})
	return leader
}

func operatorSaid(t *trial.Trial, words string) bool {
	log, err := os.ReadFile(t.Operator.Log())
	t.Must(err)
	return strings.Contains(string(log), words)
}

// sampleShares takes pieces from all over an acceptor's files. Framing and padding are left out.
func sampleShares(t *trial.Trial, node *cluster.Node) (pieces []string) {
	for _, file := range node.Files() {
		content, _ := os.ReadFile(file.Path) // it may have gone meanwhile
		for at := 0; file.Size > 64<<10 && at+128 < len(content); at += 9973 {
			if piece := content[at : at+128]; len(slices.Compact(slices.Sorted(slices.Values(piece)))) > 95 {
				pieces = append(pieces, string(piece))
			}
		}
	}
	t.Require(len(pieces) > 50, "%v has only %d pieces of shares", node, len(pieces))
	return pieces
}

func countKept(node *cluster.Node, pieces []string) (kept int) {
	var all strings.Builder
	for _, file := range node.Files() {
		content, _ := os.ReadFile(file.Path)
		all.Write(content)
	}
	for _, piece := range pieces {
		if strings.Contains(all.String(), piece) {
			kept++
		}
	}
	return kept
}

// Share 3 leaves provider-a, and share 5 may move in only after a pass that outlives its leader and
// its command. A command can take seconds, so the pass creeps until the second one has found it.
func TestRedealLetsAShareNumberMove(t *testing.T) {
	withShards(t, trial.Options{Shards: 2, Spares: true, Tuning: onlyForcedPasses("64KiB")}, func(t *trial.Trial) {
		// Keepers read this only at their next start.
		firstAdministrator(t).edit(t, func(config table) { config["tuning"].(table)["redeal_bytes_per_second"] = "2MiB" })
		t.Must(firstAdministrator(t).run("apply"))
		records := fillArchive(t)
		replace(t, acceptor(t, 3), "--zone", "provider-c")
		fifth := acceptor(t, 5)
		requireRefusal(t, t.Replace(fifth, t.Twin(fifth), "--zone", "provider-a"), "provider-a", "blindlog redeal")
		before := sampleShares(t, fifth)

		t.Must(t.BeginOperating("redeal"))
		victims := cluster.Nodes{awaitMidPass(t, "record"), t.Operator, acceptor(t, 1)}
		t.Inflict(trial.Kill, victims)
		t.Revive(cluster.Nodes{t.Operator})
		t.ExpectService(t.Keepers().Except(victims...))
		t.Eventually(func() error {
			if !operatorSaid(t, "under way already") {
				return errors.New("the second run did not join the first one's pass")
			}
			return nil
		})

		// It also outlives a leader at full speed.
		t.Inflict(trial.Kill, t.Keepers().Except(victims...))
		t.Revive(t.Keepers())
		t.Put(t.Keepers()[0], t.Partitions[0]+"resumed", "")
		leader := t.Leader()
		t.Inflict(trial.Kill, cluster.Nodes{leader})
		t.ExpectService(t.Keepers().Except(leader))
		t.Must(t.AwaitOperator(cluster.Patience))
		t.Require(firstAdministrator(t).read(t)["redeals"] == int64(1), "it took more than one pass")
		t.Restore()
		replace(t, fifth, "--zone", "provider-a")

		// The newcomer holds all that lives of share 5.
		t.Require(countKept(acceptor(t, 5), before) == 0, "the new acceptor-5 was sent bytes from before the pass")
		t.Inflict(trial.Wipe, t.Keepers())
		t.Restore()
		records.requireAt(t, t.Keepers()[0])
	})
}

// The control for the test above: a move alone deals the same bytes again.
func TestWithoutRedealANewcomerGetsTheOldBytes(t *testing.T) {
	withShards(t, trial.Options{Spares: true, Tuning: onlyForcedPasses("2MiB")}, func(t *trial.Trial) {
		fillArchive(t)
		before := sampleShares(t, acceptor(t, 5))
		kept := countKept(replace(t, acceptor(t, 5)), before)
		t.Require(kept >= 50, "only %d of %d pieces were dealt again", kept, len(before))
	})
}

// The acceptor that leaves in mid-pass has been given some of the new shares.
func TestRedealBeginsAgainIfAnAcceptorLeavesMeanwhile(t *testing.T) {
	withShards(t, trial.Options{Spares: true, Tuning: onlyForcedPasses("2MiB")}, func(t *trial.Trial) {
		fillArchive(t)
		t.Must(t.BeginOperating("redeal"))
		awaitMidPass(t, "record")
		cluster.Nodes{t.Operator}.Freeze()
		beginReplacing(t, acceptor(t, 3), "--zone", "provider-c")
		awaitMoved(t)
		cluster.Nodes{t.Operator}.Thaw()
		t.Must(t.AwaitOperator(cluster.Patience))
		t.Require(operatorSaid(t, "takes another"), "one pass was taken to be enough")
		replace(t, acceptor(t, 5), "--zone", "provider-a")
	})
}
