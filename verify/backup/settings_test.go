package backup

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// TI2, TI3
func TestTimesAreRestoredRightlyAfterARunWithAllClocksAhead(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	restart := func(env []string) {
		s.Keepers().Kill()
		for _, keeper := range s.Keepers() {
			keeper.Env = env
		}
		must(t, errors.Join(s.Keepers().Start(), s.AwaitHealthy()))
	}
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	early := quietMoment()
	v.backUp(s).succeeds(upToDate)
	ahead := v.withClock(24 * time.Hour)
	restart(ahead.env)
	ahead.backUp(s).succeeds(upToDate)
	restart(nil)
	s.admit(1, 2)
	unknown := quietMoment()
	v.backUp(s).succeeds("The clocks have gone back")
	s.admit(2, 3)
	late := quietMoment()
	s.admit(3, 4)
	v.backUp(s).succeeds(upToDate)
	v.restore(s, "--prefix=patient/", "--at", early).fails("30 deleted and 10 unchanged")
	v.restore(s, "--prefix=patient/", "--at", unknown).fails("cannot restore")
	v.restore(s, "--prefix=patient/", "--at", late).fails("10 deleted and 30 unchanged")
	v.restore(s, "--prefix=patient/").succeeds("40 unchanged")
}

// TI4
func TestAnEditThatWasNotAppliedIsNeitherBackedUpNorRecovered(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	s.run("apply").succeeds("")
	const edit = "audit_age = '5s'"
	text, err := os.ReadFile(s.Config())
	edited := strings.Replace(string(text), "[tuning]\n", "[tuning]\n"+edit+"\n", 1)
	must(t, errors.Join(err, os.WriteFile(s.Config(), []byte(edited), 0o600)))
	s.run("apply").fails("audit_age")
	v.backUp(s).succeeds(upToDate)
	stored := v.command([]string{"backup", "--show-config", "--to", v.place}).succeeds("[[node]]")

	s.Nodes.Kill()
	into := filepath.Join(t.TempDir(), "new")
	command := exec.Command(cluster.Binary(), "recover", "--config", s.Config(), "--into", into)
	for _, acceptor := range s.Acceptors() {
		command.Args = append(command.Args, acceptor.Data())
	}
	said, err := command.CombinedOutput()
	recovered, _ := os.ReadFile(filepath.Join(into, "cluster.toml"))
	if err != nil || strings.Contains(stored, edit) || strings.Contains(string(recovered), edit) {
		t.Fatalf("the backup has:\n%s\n`recover` said %s (%v), and made:\n%s", stored, said, err, recovered)
	}
}

// TJ1
func TestAnExpiredCopyMakesRoomInAFullPlace(t *testing.T) {
	t.Parallel()
	v, disk := newVault(t), t.TempDir()
	must(t, syscall.Mount("small", disk, "tmpfs", 0, "size=4m"))
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	v.place = filepath.Join(disk, "backup")
	s := startSite(t, cluster.Options{})
	s.admit(0, 10)
	v.backUp(s).succeeds(upToDate)
	v.backUp(s, "--full").succeeds(upToDate)
	v.backUp(s, "--full").succeeds(upToDate)
	if err := os.WriteFile(filepath.Join(disk, "hog"), make([]byte, 4<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk: %v", err)
	}
	v.backUp(s).fails("No space left")
	v.backUp(s, "--keep=0s").succeeds(upToDate)
	v.verify().succeeds("100 records")
}
