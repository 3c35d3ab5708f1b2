package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// TN3, TN4. Its own cluster.toml names only the keepers that are gone.
func TestABackupFollowsItsKeepersToNewMachines(t *testing.T) {
	folder := t.TempDir()
	withSpares(t, 1, func(t *trial.Trial) {
		t.Load.Stop()
		text, err := os.ReadFile(t.Config())
		config := filepath.Join(filepath.Dir(t.Config()), "old.toml")
		t.Must(errors.Join(err, os.WriteFile(config, text, 0o600)))
		said, err := os.Create(filepath.Join(folder, "output"))
		t.Must(err)
		defer said.Close()
		defer followWithABackup(t, said, "backup", "--config", config, "--to", filepath.Join(folder, "vault"), "--key-file", filepath.Join(folder, "key"))()
		old := t.Keepers()
		beginReplacing(t, old[0])
		awaitMoved(t)
		t.Insist(func(context.Context) error {
			if text, err := os.ReadFile(said.Name()); !strings.Contains(string(text), "a keeper has moved") {
				return errors.Join(err, errors.New("the backup has not heard of the move"))
			}
			return nil
		})
		beginReplacing(t, old[1])
		beginReplacing(t, old[2])
		awaitMoved(t)
		t.Inflict(trial.Kill, old)
		awaitBackupOfNow(t)
		t.Abandon()
	})
}

// Keepers take a new address only when they are restarted.
func TestABackupStaysWithKeepersThatHaveNotTakenTheirNewAddresses(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.check(d.ledger(1).writeAll(d.client(d.admin), cluster.Patience))
	place := []string{"backup", "--to", filepath.Join(d.root, "vault"), "--key-file", filepath.Join(d.root, "key")}
	follower := exec.Command(cluster.Binary(), append(place, "--config", d.config(), "--follow")...)
	follower.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	d.check(follower.Start())
	defer func() { _ = errors.Join(follower.Process.Kill(), follower.Wait()) }()
	awaitReach := func(moment time.Time) {
		if !d.within(cluster.Patience, func() bool { status, _ := d.try("status"); return backupReaches(status, moment) }) {
			t.Fatalf("the backup does not reach %v", moment)
		}
	}
	awaitReach(time.Now())
	d.edit(strings.NewReplacer(fmt.Sprintf(`:%d"`, d.port), fmt.Sprintf(`:%d"`, d.port+3)).Replace)
	if said := d.must("apply", "--yes"); !strings.Contains(said, "client: keeper-1, keeper-2, keeper-3") {
		t.Fatal(said)
	}
	awaitReach(time.Now().Add(5 * time.Second))
}

func followWithABackup(t *trial.Trial, output io.Writer, arguments ...string) (stop func()) {
	follower := exec.Command(cluster.Binary(), append(arguments, "--follow")...)
	follower.Stdout, follower.Stderr = output, output
	follower.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	t.Must(follower.Start())
	awaitBackupOfNow(t)
	return func() { _ = errors.Join(follower.Process.Kill(), follower.Wait()) }
}

func awaitBackupOfNow(t *trial.Trial) {
	now := time.Now()
	t.Insist(func(context.Context) error {
		status, _ := t.Command("status")
		if backupReaches(status, now) {
			return nil
		}
		return errors.New("the backup does not follow: " + status)
	})
}

func backupReaches(status string, moment time.Time) bool {
	found := regexp.MustCompile(`backup reaches (\S+),`).FindStringSubmatch(status)
	if found == nil {
		return false
	}
	end, err := time.Parse(time.RFC3339, found[1])
	return err == nil && end.After(moment)
}
