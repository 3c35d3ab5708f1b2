package scenarios

import (
	"context"
	"errors"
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

func followWithABackup(t *trial.Trial, output io.Writer, arguments ...string) (stop func()) {
	follower := exec.Command(cluster.Binary(), append(arguments, "--follow")...)
	follower.Stdout, follower.Stderr = output, output
	follower.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	t.Must(follower.Start())
	awaitBackupOfNow(t)
	return func() { _ = errors.Join(follower.Process.Kill(), follower.Wait()) }
}

func awaitBackupOfNow(t *trial.Trial) {
	now, reach := time.Now(), regexp.MustCompile(`backup reaches (\S+),`)
	t.Insist(func(context.Context) error {
		status, _ := t.Command("status")
		if found := reach.FindStringSubmatch(status); found != nil {
			if end, err := time.Parse(time.RFC3339, found[1]); err == nil && end.After(now) {
				return nil
			}
		}
		return errors.New("the backup does not follow: " + status)
	})
}
