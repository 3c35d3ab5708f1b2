// Adding, changing and removing the site key while the cluster serves.

package scenarios

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// headerRate makes a pass over the archive's headers last a few seconds.
const headerRate = "512KiB"

// A siteKey is a file's name, and what it holds.
type siteKey struct {
	name string
	text []byte
}

// beginKeyChange starts the command, and returns the key that it has had committed.
func beginKeyChange(t *trial.Trial) (key siteKey) {
	old := firstAdministrator(t).read(t)["site_key_check"]
	t.Must(t.BeginOperating("site-key", "change"))
	t.Eventually(func() (err error) {
		check := firstAdministrator(t).read(t)["site_key_check"]
		if check == old {
			return errors.New("cluster.toml names no new key")
		}
		key.name = fmt.Sprint("site-", check, ".key")
		key.text, err = os.ReadFile(t.PKI(key.name))
		return err
	})
	return key
}

func (key siteKey) giveTo(t *trial.Trial, nodes cluster.Nodes) {
	t.Note("copying %s to %v", key.name, nodes)
	for _, node := range nodes {
		t.Must(os.WriteFile(node.PKI(key.name), key.text, 0o600))
	}
}

func (key siteKey) takeFrom(t *trial.Trial, nodes cluster.Nodes) {
	t.Note("deleting %s from %v", key.name, nodes)
	for _, node := range nodes {
		t.Must(os.Remove(node.PKI(key.name)))
	}
}

// opens says whether `recover` makes any record of the folders, if it has just these keys.
func opens(t *trial.Trial, folders []string, keys ...siteKey) bool {
	dir, err := os.MkdirTemp(t.Dir, "thief-")
	t.Must(err)
	config, err := os.ReadFile(t.Config())
	t.Must(errors.Join(err, os.WriteFile(filepath.Join(dir, "cluster.toml"), config, 0o600)))
	arguments := folders
	for _, key := range keys {
		t.Must(os.WriteFile(filepath.Join(dir, key.name), key.text, 0o600))
		arguments = append([]string{"--site-key", filepath.Join(dir, key.name)}, arguments...)
	}
	return revealWith(t, filepath.Join(dir, "cluster.toml"), arguments...)
}

// stillCopies are of one moment, so that no trim falls between them.
func stillCopies(t *trial.Trial, nodes cluster.Nodes) []string {
	t.Keepers().Freeze()
	defer t.Keepers().Thaw()
	return copies(t, nodes...)
}

func awaitStatusSaying(t *trial.Trial, words string) {
	t.Eventually(func() error {
		if said, _ := t.Command("status"); !strings.Contains(said, words) {
			return fmt.Errorf("status does not say %q:\n%s", words, said)
		}
		return nil
	})
}

func requireNoAcceptorHolds(t *trial.Trial, keys ...siteKey) {
	for _, key := range keys {
		text := bytes.TrimSpace(key.text)
		raw, err := hex.DecodeString(string(text))
		t.Must(err)
		paths := append(t.Acceptors().FilesHolding(text), t.Acceptors().FilesHolding(raw)...)
		t.Require(len(paths) == 0, "%s is in %v", key.name, paths)
	}
}

func requireNoOffences(t *trial.Trial) {
	offences, _, err := t.Offences()
	t.Must(err)
	for name, caught := range offences {
		t.Require(len(caught) == 0, "%s is honest, and was accused of %v", name, caught)
	}
}

func TestSiteKeyIsAddedWhileItsLeaderDies(t *testing.T) {
	withShards(t, trial.Options{Shards: 2, Tuning: onlyForcedPasses(headerRate)}, func(t *trial.Trial) {
		records, providers := fillArchive(t), acceptors(t, 3, 5, 7)
		late := t.Keepers().Except(t.Leader())[:1]
		t.Prepare(late)
		key := beginKeyChange(t)
		key.giveTo(t, t.Keepers().Except(late...))
		awaitStatusSaying(t, "once it is at "+late[0].Name)
		time.Sleep(time.Second)
		t.Require(opens(t, stillCopies(t, providers)), "the key is needed before %v has it", late)

		key.giveTo(t, late)
		leader := cluster.Nodes{awaitMidPass(t, "header")}
		t.Inflict(trial.Kill, leader.And(t.Operator))
		t.ExpectService(t.Keepers().Except(leader...))
		t.Must(t.Operate("site-key", "wait"))
		t.Restore()
		stolen := stillCopies(t, providers)
		t.Require(!opens(t, stolen) && opens(t, stolen, key), "three shares must open with the key, and only with it")

		// Its backup is from before there was a key, and so is all that it knows.
		t.Inflict(trial.Kill, t.Keepers())
		t.Inflict(trial.RollBack, late)
		key.takeFrom(t, late)
		siteKey{key.name, bytes.Repeat([]byte("ab"), 32)}.giveTo(t, late)
		t.Revive(late)
		t.ExpectNoSaves(trial.SeveralElections)
		awaitStatusSaying(t, "a keeper that has the site key")
		log, _ := os.ReadFile(late[0].Log())
		t.Require(bytes.Contains(log, []byte(key.name+" holds another")), "its log does not say that the file is wrong")
		key.giveTo(t, late)
		t.ExpectService(late)
		records.requireAt(t, late[0])
		requireNoOffences(t)
		requireNoAcceptorHolds(t, key)
	})
}

func TestSiteKeyIsChangedWhileDisksAreLost(t *testing.T) {
	withShards(t, trial.Options{Spares: true, Sharing: "shamir", Tuning: onlyForcedPasses(headerRate)}, func(t *trial.Trial) {
		first := beginKeyChange(t)
		first.giveTo(t, t.Keepers())
		t.Must(t.AwaitOperator(cluster.Patience))
		records, restored := fillArchive(t), t.Keepers()[:1]
		t.Prepare(restored.And(acceptors(t, 6, 7)...))

		// In mid-pass the log is under both keys. Empty keepers rebuild it, and deal it again to an
		// empty acceptor, whose shares must combine with those from before.
		second := beginKeyChange(t)
		second.giveTo(t, t.Keepers())
		awaitMidPass(t, "header")
		t.Inflict(trial.Wipe, t.Keepers().And(acceptor(t, 3)))
		// An empty keeper goes by its own file, so this holds the pass until their next start.
		t.Must(t.Keepers().Retune(table{"redeal_bytes_per_second": "1B"}))
		t.Restore()
		mixed := stillCopies(t, acceptors(t, 3, 4, 5))
		t.Require(!operatorSaid(t, "may now be destroyed"), "the change was over too soon to test it")
		t.Require(opens(t, mixed, first, second), "both keys do not open the log in mid-change")
		t.Require(!opens(t, mixed, first) && !opens(t, mixed, second), "`recover` makes do with one key of two")
		t.Inflict(trial.Kill, t.Keepers())
		t.Must(t.Keepers().Retune(table{"redeal_bytes_per_second": headerRate}))
		t.Revive(t.Keepers())
		t.Must(t.AwaitOperator(cluster.Patience))
		t.Require(operatorSaid(t, "may now be destroyed: "+t.PKI(first.name)), "the command does not release the old key")

		// At once, with the two acceptors that the budget allows still holding the old log.
		t.Inflict(trial.Kill, t.Keepers())
		first.takeFrom(t, t.Keepers().And(t.Operator))
		t.Inflict(trial.RollBack, restored.And(acceptors(t, 6, 7)...))
		t.Revive(restored.And(acceptors(t, 6, 7)...))
		followRunbook(t, restored)
		records.requireAt(t, restored[0])
		t.Restore()
		stolen := stillCopies(t, acceptors(t, 3, 6, 7))
		t.Require(!opens(t, stolen, first) && opens(t, stolen, second), "only the new key must open the log")
		requireNoOffences(t)
		requireNoAcceptorHolds(t, first, second)
	})
}

// A keeper that had no shard when the key was added must not take the place of one that has the key.
func TestNoKeeperMakesWayForOneWithoutTheSiteKey(t *testing.T) {
	withSpares(t, 2, func(t *trial.Trial) {
		members := t.Keepers()
		t.Must(t.Enlarge())
		key, leaver, newcomer := beginKeyChange(t), members[0], t.Twin(members[0])
		key.giveTo(t, members)
		t.Must(t.AwaitOperator(cluster.Patience))

		firstAdministrator(t).edit(t, func(config table) {
			config["shard"].([]any)[0].(table)["keepers"] = []string{newcomer.Name, members[1].Name, members[2].Name}
		})
		t.Must(t.Operate("apply"))
		awaitStatusSaying(t, "it cannot lead until the site key")
		time.Sleep(trial.SeveralElections)
		shards, err := t.Shards()
		t.Must(err)
		t.Require(shards[0].Seats(leaver), "%v has made way for a keeper that cannot lead", leaver)
		key.giveTo(t, cluster.Nodes{newcomer})
		awaitMoved(t)
	})
}
