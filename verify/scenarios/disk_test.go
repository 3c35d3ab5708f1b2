// Disks over time: cleaning, and damage.

package scenarios

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// An acceptor in ssms mode is sent a third of what is written, which is still twice the bound.
func TestDiskUseLevelsOff(t *testing.T) {
	const written, bound = 192 << 20, 32 << 20
	inBothModes(t, nil, func(t *trial.Trial) {
		for range 4 {
			t.Churn(t.Leader(), written/4)
			t.Eventually(func() error {
				for _, node := range t.Nodes {
					if used := node.DiskBytes(); used > bound {
						return fmt.Errorf("%s holds %d MiB", node, used>>20)
					}
				}
				return nil
			})
		}
	})
}

func TestDeletedRecordsLeaveAllFilesAndNeverReturn(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		key, value := load.KeyMark+"erased/"+rand.Text(), rand.Text()
		leader := t.Leader()
		t.Put(leader, key, value)
		t.AwaitFullPass(t.Keepers()) // so that cleaning has copied it at least once
		t.Require(len(t.Keepers().FilesHolding([]byte(value))) > 0, "a live value is in no keeper's files")
		var shares [][]byte
		for _, acceptor := range t.Acceptors() {
			_, _, sample := sampleOfShares(t, acceptor, ".segment")
			shares = append(shares, sample)
		}
		// This keeper still has the record when it returns, and the delete will have been trimmed.
		sleeper := t.Pick(1, t.Keepers().Except(leader))
		t.Inflict(trial.Kill, sleeper)
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(leader).Delete(ctx, key)
			return err
		})
		t.AwaitFullPass(t.Keepers().Except(sleeper...))
		t.Inflict(trial.Kill, t.Keepers())
		t.Revive(sleeper)
		t.ExpectService(sleeper)
		t.Restore()

		for _, keeper := range t.Keepers() {
			t.Insist(func(ctx context.Context) error {
				answer, err := t.ClientOf(keeper).Get(ctx, key)
				t.Require(err != nil || answer.Count == 0, "%s has the deleted record again", keeper)
				return err
			})
		}
		for i, acceptor := range t.Acceptors() {
			t.AwaitErased(leader, cluster.Nodes{acceptor}, shares[i])
		}
		t.AwaitErased(leader, t.Nodes, []byte(value))
		t.AwaitErased(leader, t.Nodes, []byte(key))
	})
}

// With the keepers' disks gone, the damaged acceptors are asked for their shares.
func TestDamagedAcceptorsRepairOrStop(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, damage := range trial.Damages {
			victims := t.Pick(2, t.Acceptors())
			t.Spoil(damage, victims)
			t.Inflict(trial.Wipe, t.Keepers())
			t.Recuperate(victims.And(t.Keepers()...))
		}
	})
}

// All keepers are damaged at once, so that a damaged one has to lead.
func TestDamagedKeepersRepairOrStop(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		t.Must(t.Load.Fill(100, cluster.Patience))
		for _, damage := range trial.Damages {
			t.Spoil(damage, t.Keepers())
			t.Recuperate(t.Keepers())
		}
	})
}

// Nobody asks for the rotten shares and cleaning is held off, so only a scrub can bring them back.
// Repair must give the very bytes that were lost. In the end, more acceptors have had rot in their
// oldest shares than could be tolerated at once, and the keepers must recover from them.
func TestScrubRestoresRottenShares(t *testing.T) {
	rotAndScrub(t, ".segment", table{"separate_value_bytes": "1GiB"})
}

// History keeps every value alive, since a dead one is not worth repairing.
func TestScrubRestoresRottenFragments(t *testing.T) {
	rotAndScrub(t, ".values", table{"history_bytes": "1GiB"})
}

func rotAndScrub(t *testing.T, extension string, tuning table) {
	tuning["scrub_interval"], tuning["log_bytes_floor"] = "1s", "1GiB"
	inBothModes(t, tuning, func(t *trial.Trial) {
		t.Must(t.Load.Fill(400, cluster.Patience))
		for _, acceptor := range t.Pick(3, t.Acceptors()) {
			file, at, sample := sampleOfShares(t, acceptor, extension)
			t.FlipBit(file, int64(at))
			t.Eventually(func() error {
				// The journal's copy does not count.
				isOwnKind := func(path string) bool { return filepath.Ext(path) == extension }
				if !slices.ContainsFunc(cluster.Nodes{acceptor}.FilesHolding(sample), isOwnKind) {
					return fmt.Errorf("the share at %d of %s is still rotten", at, file.Path)
				}
				return nil
			})
		}
		t.Inflict(trial.Wipe, t.Keepers())
	})
}

// sampleOfShares picks bytes from the middle of the acceptor's oldest large file of that kind that has a large share.
func sampleOfShares(t *trial.Trial, acceptor *cluster.Node, extension string) (file cluster.File, at int, sample []byte) {
	t.Eventually(func() error {
		files := slices.DeleteFunc(acceptor.Files(), func(file cluster.File) bool { return filepath.Ext(file.Path) != extension || file.Size < 128<<10 })
		slices.SortFunc(files, func(a, b cluster.File) int { return a.Changed.Compare(b.Changed) })
		for _, file = range files {
			content, _ := os.ReadFile(file.Path) // it may have been trimmed since
			// Runs of zeros mark padding and the headers of entries, which are no part of a share.
			const margin = 256
			for at = max(margin, len(content)/2); at+margin < len(content); at += margin {
				if !bytes.Contains(content[at-margin:at+margin], make([]byte, 4)) {
					sample = content[at : at+32]
					return nil
				}
			}
		}
		return errors.New(acceptor.Name + " has no large share in a large file")
	})
	return file, at, sample
}
