package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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

// TX2, TZ1. Keepers take a new address only when they are restarted.
func TestABackupStaysWithKeepersThatHaveNotTakenTheirNewAddresses(t *testing.T) {
	t.Parallel()
	d := deployWithAFollower(t, deploymentOptions{})
	d.edit(strings.NewReplacer(fmt.Sprintf(`:%d"`, d.port), fmt.Sprintf(`:%d"`, d.port+3)).Replace)
	if said := d.must("apply", "--yes"); !strings.Contains(said, "client: keeper-1, keeper-2, keeper-3") {
		t.Fatal(said)
	}
	d.awaitBackupOf(time.Now().Add(5 * time.Second))
	d.kill("keeper-3")
	d.copy(filepath.Join(d.admin, "bundles", "keeper-3"), d.folder("keeper-3"))
	d.start("keeper-3")
	// Longer than the follower takes to ask all addresses twice.
	d.awaitBackupOf(time.Now().Add(14 * time.Second))
	d.kill("keeper-3")
	d.awaitBackupOf(time.Now())
}

// Open bug TZ2. The first two restarts are its control.
func TestABackupFollowsOneShardToNewAddresses(t *testing.T) {
	t.Parallel()
	d := deployWithAFollower(t, deploymentOptions{shards: 2, hasSixKeepers: true})
	first := regexp.MustCompile(`(?m)^keepers = \["(\S+)", "(\S+)", "(\S+)"\]`).FindStringSubmatch(d.textOf(d.config()))[1:]
	d.edit(strings.NewReplacer(fmt.Sprintf(`:%d"`, d.port), fmt.Sprintf(`:%d"`, d.port+3)).Replace)
	d.must("apply", "--yes")
	for _, keeper := range first {
		d.awaitBackupOf(time.Now())
		d.kill(keeper)
		d.copy(filepath.Join(d.admin, "bundles", keeper), d.folder(keeper))
		d.start(keeper)
		d.awaitHealthy()
	}
	moment := time.Now()
	if !d.within(20*time.Second, func() bool { status, _ := d.try("status"); return backupReaches(status, moment) }) {
		t.Fatal("the backup stands still between old and new addresses")
	}
}

// TX4
func TestABackupFollowsItsKeepersToANewAuthority(t *testing.T) {
	t.Parallel()
	d := deployWithAFollower(t, deploymentOptions{})
	d.must("cert", "new-authority")
	d.must("cert", "issue", "--all")
	all := slices.Collect(maps.Keys(d.machines))
	d.kill(all...)
	for _, name := range all {
		d.copy(filepath.Join(d.admin, "bundles", name, "pki"), d.folder(name, "pki"))
	}
	d.start(all...)
	d.awaitBackupOf(time.Now())
}

// UH7
func TestAFollowerThatReconnectsBesideAHungKeeperCatchesUpAtAStop(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{shards: 4})
	d.check(d.ledger(1).writeAll(d.client(d.admin), cluster.Patience))
	log, err := os.Create(filepath.Join(d.root, "follower.log"))
	d.check(err)
	defer log.Close()
	follower := exec.Command(cluster.Binary(), "backup", "--follow", "--config", d.config(),
		"--to", filepath.Join(d.root, "vault"), "--key-file", filepath.Join(d.root, "key"))
	follower.Stdout, follower.Stderr = log, log
	follower.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	d.check(follower.Start())
	t.Cleanup(func() { _ = errors.Join(follower.Process.Kill(), follower.Wait()) })
	d.awaitBackupOf(time.Now())

	d.signal(syscall.SIGSTOP, "keeper-3")
	d.must("cert", "issue", "client")
	if !d.within(2*time.Minute, func() bool { return strings.Contains(d.textOf(log.Name()), "Trying again") }) {
		t.Fatalf("the follower does not reconnect:\n%s", d.textOf(log.Name()))
	}
	d.check(follower.Process.Signal(syscall.SIGTERM))
	if follower.Wait() != nil {
		t.Fatalf("the follower did not catch up:\n%s", d.textOf(log.Name()))
	}
}

func deployWithAFollower(t *testing.T, options deploymentOptions) *deployment {
	d := deploy(t, options)
	d.check(d.ledger(1).writeAll(d.client(d.admin), cluster.Patience))
	follower := exec.Command(cluster.Binary(), "backup", "--follow", "--config", d.config(),
		"--to", filepath.Join(d.root, "vault"), "--key-file", filepath.Join(d.root, "key"))
	follower.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	d.check(follower.Start())
	t.Cleanup(func() { _ = errors.Join(follower.Process.Kill(), follower.Wait()) })
	d.awaitBackupOf(time.Now())
	return d
}

func (d *deployment) awaitBackupOf(moment time.Time) {
	d.Helper()
	if !d.within(cluster.Patience, func() bool { status, _ := d.try("status"); return backupReaches(status, moment) }) {
		d.Fatalf("the backup does not reach %v", moment)
	}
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
