// Keepers' disks are encrypted, under a key that lies elsewhere.

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// By then files have been recycled, the index has been merged, and one keeper has been refilled.
func TestAStolenKeepersDiskShowsNothing(t *testing.T) {
	t.Parallel()
	for sharing, shards := range map[string]int{"ssms": 1, "shamir": 2} {
		t.Run(sharing, func(t *testing.T) {
			run(t, trial.Options{Sharing: sharing, Shards: shards, Load: load.Light}, func(t *trial.Trial) {
				leader := t.Leader()
				for _, partition := range t.Partitions {
					for _, repeats := range []int{1, 40, 400, 4000} {
						t.Put(leader, fmt.Sprint(partition, "stolen", repeats), strings.Repeat(load.ValueMark, repeats))
					}
				}
				t.AwaitFullPass(t.Keepers())
				t.Survive(trial.Wipe, cluster.Nodes{leader})
				t.Load.Stop()
				t.ReadBack(t.Keepers())
				t.Must(t.AwaitHealthy())
				t.Inflict(trial.Kill, t.Keepers())
				for _, keeper := range t.Keepers() {
					t.Must(cluster.CheckEncrypted(keeper.Data(), load.KeyMark, load.ValueMark))
				}
				t.Abandon()
			})
		})
	}
}

func TestOnlyTheRightDiskKeyStartsAKeeperAndNoOtherHarmsIt(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Sharing: "shamir"})
	keeper, victim := c.Keepers()[0], c.Keepers()[:1]
	indexSave(t, connect(t, c, keeper), "record/", 0, 100, 1100)
	refills := func() int {
		log, _ := os.ReadFile(keeper.Log())
		return bytes.Count(log, []byte("the store is damaged"))
	}
	opens := func(flags ...string) {
		t.Helper()
		victim.Kill()
		keeper.Flags = flags
		must(t, victim.Start())
		harmedIndexCheck(t, c, 100)
	}
	refuses := func(words string, flags ...string) {
		t.Helper()
		victim.Kill()
		before := keeper.Files()
		keeper.Flags = flags
		must(t, victim.Start())
		indexInsist(t, func(context.Context) error {
			if !keeper.Quit() {
				return fmt.Errorf("it runs with %q", flags)
			}
			return nil
		})
		if said := diskKeyLastRun(keeper); !strings.Contains(said, words) || !slices.Equal(before, keeper.Files()) {
			t.Fatalf("with %q it must say %q and change nothing, but: %s", flags, words, said)
		}
	}
	key, elsewhere, another := keeper.DiskKey(), filepath.Join(c.Dir, "elsewhere.key"), strings.Repeat("5a", 32)
	first, err := os.ReadFile(key)
	must(t, errors.Join(err, os.Rename(key, elsewhere)))
	refuses("is missing. Nothing was changed")
	refuses("cannot read the disk key's file", "--disk-key-file", elsewhere+"x")
	refuses("cannot read the disk key's file", "--disk-key-file", c.Dir)
	refuses("the vault is sealed", "--disk-key-command", "echo the vault is sealed >&2; false")
	refuses("64 hexadecimal digits", "--disk-key-command", "true")
	refuses("64 hexadecimal digits", "--disk-key-command", "echo "+another[1:])
	refuses("gives another key", "--disk-key-command", "echo "+another)
	opens("--disk-key-command", "cat "+elsewhere)
	must(t, os.WriteFile(key, []byte("\ufeff"+strings.ToUpper(string(first[:64]))+"\r\n"), 0o600))
	opens()

	// A copy of the folder may leave out the keyring.
	left, _ := filepath.Glob(filepath.Join(keeper.Data(), "*.keyring"))
	must(t, os.Rename(left[0], elsewhere+"ring"))
	refuses("keyring file is missing. Nothing was changed")
	must(t, os.Rename(elsewhere+"ring", left[0]))
	opens()

	// First the file gets a new key, and then a command does.
	rotate := func(flags ...string) error {
		arguments := append([]string{"disk-key", "rotate", "--config", c.Config(), "--node", keeper.Name}, flags...)
		if output, err := exec.Command(cluster.Binary(), arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	unfinished := filepath.Join(keeper.Data(), ".tmpAbc123")
	unfinishedKey := filepath.Join(filepath.Dir(key), ".tmp-"+filepath.Base(key)+"-Abc123")
	must(t, errors.Join(os.Link(left[0], unfinished), os.WriteFile(unfinishedKey, first, 0o600)))
	must(t, rotate())
	if _, err := os.Stat(unfinishedKey); err == nil {
		t.Fatal("the former key is still in the file that an interrupted write left")
	}
	if _, err := os.Stat(unfinished); err == nil {
		t.Fatal("the former key still opens the keyring that an interrupted write left")
	}
	refuses("gives another key", "--disk-key-file", elsewhere)
	opens()
	must(t, rotate("--disk-key-command", "echo "+another+"; cat "+key))
	refuses("gives another key")
	opens("--disk-key-command", "echo "+another)
	if refills() > 0 {
		t.Fatal("the folder was discarded on the way")
	}

	// A rotten keyring costs a refill, and so does a key that is lost.
	victim.Kill()
	keyrings, _ := filepath.Glob(filepath.Join(keeper.Data(), "*.keyring"))
	must(t, os.Truncate(keyrings[0], 60))
	if err := rotate("--disk-key-command", "cat "+key+"; echo "+another); !strings.Contains(fmt.Sprint(err), "Nothing was changed") {
		t.Fatalf("a rotten keyring was rotated (%v)", err)
	}
	if opens(keeper.Flags...); refills() != 1 {
		t.Fatalf("a rotten keyring took %d refills", refills())
	}
	must(t, errors.Join(victim.Wipe(), os.Remove(key)))
	opens()
}

func diskKeyLastRun(node *cluster.Node) string {
	log, _ := os.ReadFile(node.Log())
	return string(log[bytes.LastIndex(log, []byte("--- started")):])
}
