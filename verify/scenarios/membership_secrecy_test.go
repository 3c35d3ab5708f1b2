// What a provider or a machine can read after shares have moved, if it keeps all that it was sent.

package scenarios

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// copies are the acceptors' folders as they are now.
func copies(t *trial.Trial, nodes ...*cluster.Node) (folders []string) {
	for _, node := range nodes {
		folder, err := os.MkdirTemp(t.Dir, "copy-")
		t.Must(err)
		folder = filepath.Join(folder, node.Name) // by which `recover` knows whose it is
		cluster.Nodes{node}.Freeze()
		err = os.CopyFS(folder, os.DirFS(node.Data()))
		cluster.Nodes{node}.Thaw()
		t.Must(err)
		folders = append(folders, folder)
	}
	return folders
}

// reveal says whether `blindlog recover` makes any record of the folders.
func reveal(t *trial.Trial, folders ...string) bool { return revealWith(t, t.Config(), folders...) }

func revealWith(t *trial.Trial, config string, arguments ...string) (found bool) {
	into, err := os.MkdirTemp(t.Dir, "salvaged-")
	t.Must(err)
	t.Must(os.Remove(into))
	output, err := exec.Command(cluster.Binary(), append([]string{"recover", "--config", config, "--into", into}, arguments...)...).CombinedOutput()
	t.Note("recover (%v): %.300q", err, output)
	_ = filepath.WalkDir(into, func(path string, _ fs.DirEntry, _ error) error {
		found = found || bytes.Contains(cluster.ReadDecrypted(path), []byte(load.ValueMark))
		return nil
	})
	return found
}

// M3. Share 3 leaves provider-a and is trimmed, and share 5 moves in. The old acceptor-3 runs on.
func TestRestoredKeeperSendsAFormerHolderNothing(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		restored, old := t.Keepers()[:1], acceptor(t, 3)
		t.Require(reveal(t, copies(t, acceptors(t, 3, 4, 5)...)...), "three shares reveal nothing, so this test cannot fail")
		t.Prepare(restored)
		t.Inflict(trial.Kill, cluster.Nodes{old})
		replace(t, old, "--zone", "provider-c")
		fifth := acceptor(t, 5)
		requireRefusal(t, t.Replace(fifth, t.Twin(fifth), "--zone", "provider-a"), "provider-a")
		t.AwaitFullPass(t.Keepers())
		t.Must(t.Operate("redeal"))
		t.Eventually(func() error {
			t.Churn(restored[0], 1<<20)
			return t.Replace(fifth, t.Twin(fifth), "--zone", "provider-a")
		})
		awaitMoved(t)
		t.Must(t.AwaitHealthy())

		t.Inflict(trial.Kill, t.Keepers())
		t.Inflict(trial.RollBack, restored)
		// An acceptor that starts may seal its last segment, which then grows. No keeper runs yet.
		t.Revive(cluster.Nodes{old})
		t.Eventually(func() error {
			log, err := os.ReadFile(old.Log())
			if _, since, _ := strings.Cut(string(log), "signal: killed"); err == nil && !strings.Contains(since, "starts unproven") {
				return errors.New("it has not opened its files")
			}
			return err
		})
		// It may be told to erase what it has, and the others trim. So provider-a copies all three
		// folders whenever that one has grown.
		providerA, most := acceptors(t, 4, 5).And(old), shareBytes(old)
		kept := [][]string{copies(t, providerA...)}
		t.Revive(restored)
		for began := time.Now(); time.Since(began) < 2*trial.SeveralElections; time.Sleep(50 * time.Millisecond) {
			if size := shareBytes(old); size > most && len(kept) < 10 {
				kept, most = append(kept, copies(t, providerA...)), size
			}
		}
		t.ExpectService(restored)
		for _, folders := range append(kept, copies(t, providerA...)) {
			t.Require(!reveal(t, folders...), "provider-a can read records")
		}
		t.Require(len(kept) == 1, "the former holder of share 3 was sent more")
	})
}

// withoutTrimming keeps every slot in the log, so that copies of different ages fit together.
func withoutTrimming(t *testing.T, script func(*trial.Trial)) {
	withShards(t, trial.Options{Spares: true, Tuning: table{"log_bytes_floor": "1GiB"}}, script)
}

// M4. The edit moves no process, so acceptor-3 is still at provider-a when share 5 arrives there.
func TestSwappingTwoZonesGivesNoProviderAThirdShare(t *testing.T) {
	withoutTrimming(t, func(t *trial.Trial) {
		firstAdministrator(t).edit(t, func(config table) {
			entry(config, "node", "acceptor-3")["zone"] = "provider-b"
			entry(config, "node", "acceptor-5")["zone"] = "provider-a"
		})
		if _, err := t.Command("apply"); err != nil {
			requireRefusal(t, err, "provider-a", "share 3", "share 5")
			_, err = t.Command("fetch")
			t.Must(err)
			return
		}
		third := copies(t, acceptor(t, 3))
		replace(t, acceptor(t, 3))
		replace(t, acceptor(t, 5))
		t.Require(!reveal(t, append(third, copies(t, acceptors(t, 4, 5)...)...)...), "provider-a can read records")
	})
}

// M5. That machine and any other would have three share numbers between them.
func TestNoMachineIsGivenASecondShareNumber(t *testing.T) {
	withoutTrimming(t, func(t *trial.Trial) {
		machine := acceptor(t, 3)
		third := copies(t, machine)
		replace(t, machine)
		if err := t.Replace(acceptor(t, 4), machine); err != nil {
			requireRefusal(t, err, "acceptor-3", "acceptor-4")
			return
		}
		awaitMoved(t)
		t.Must(t.AwaitHealthy())
		t.Require(!reveal(t, append(third, copies(t, machine, acceptor(t, 7))...)...), "two machines can read records")
	})
}
