package backup

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// TI2, TI3
func TestTimesAreRestoredRightlyAfterARunWithAllClocksAhead(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	early := quietMoment()
	v.backUp(s).succeeds(upToDate)
	ahead := v.withClock(24 * time.Hour)
	s.restartKeepers(ahead.env)
	ahead.backUp(s).succeeds(upToDate)
	s.restartKeepers(nil)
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

// TL4, TO3. The next run comes too late to see the clocks behind the backup's end.
func TestATimeThatWouldLackAChangeIsRefused(t *testing.T) {
	t.Parallel()
	const lead = 45 * time.Second
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	s.restartKeepers(v.withClock(lead).env)
	v.backUp(s).succeeds(upToDate)
	caughtUp := time.Now().Add(lead)
	s.restartKeepers(nil)
	s.admit(1, 2)
	at := quietMoment()
	moved := v
	moved.place += ".moved"
	must(t, os.CopyFS(moved.place, os.DirFS(v.place)))
	time.Sleep(time.Until(caughtUp))
	v.backUp(s).succeeds(upToDate)
	v.restore(s, "--prefix=patient/", "--at", at).fails("cannot restore")
	moved.backUpAfterAReboot(s).succeeds(upToDate)
	moved.restore(s, "--prefix=patient/", "--at", at).fails("cannot restore")
}

// The run sees another boot id.
func (v vault) backUpAfterAReboot(s site) *job {
	id := filepath.Join(v.t.TempDir(), "id")
	must(v.t, os.WriteFile(id, []byte("rebooted\n"), 0o600))
	return launch(v.t, os.Environ(), "unshare", "--mount", "sh", "-c", `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`,
		id, cluster.Binary(), "backup", "--config", s.Config(), "--to", v.place, "--key-file", v.key)
}

// TL2, TO4. A lone keeper does not put the time forward.
func TestARunWhoseOwnClockIsBehindDatesNoChangeEarly(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	leader, err := s.Leader()
	must(t, err)
	s.Keepers().Except(leader).Kill()
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	// The first is behind the backup's end, and the second only behind the present.
	for patient, lag := range []time.Duration{time.Hour, 4 * time.Second} {
		time.Sleep(min(lag, 4*time.Second))
		at := quietMoment()
		time.Sleep(time.Second)
		s.admit(patient+1, patient+2)
		v.withClock(-lag).backUp(s).succeeds(upToDate)
		v.backUp(s).succeeds(upToDate)
		v.restore(s, "--prefix=patient/", "--at", at).fails("10 deleted")
	}
}

func (s site) restartKeepers(env []string) {
	s.Keepers().Kill()
	for _, keeper := range s.Keepers() {
		keeper.Env = env
	}
	must(s.t, errors.Join(s.Keepers().Start(), s.AwaitHealthy()))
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
	edited = strings.Replace(edited, "[[node]]\n", "[[node]]\nquota_bytes = '77MiB'\n", 1) // TL8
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
	if err != nil || strings.Contains(stored, edit) || strings.Contains(string(recovered), edit) || strings.Contains(string(recovered), "77MiB") {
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

// TL7
func TestAnExpiredCopyGoesThoughAnUnfinishedOneHasFallenBehind(t *testing.T) {
	t.Parallel()
	v, disk := newVault(t), t.TempDir()
	must(t, syscall.Mount("small", disk, "tmpfs", 0, "size=3m"))
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	v.place = filepath.Join(disk, "backup")
	s := startSite(t, cluster.Options{})
	s.admit(0, 15)
	v.backUp(s).succeeds(upToDate)
	v.backUp(s, "--full").succeeds(upToDate)
	v.backUp(s, "--full").fails("No space left")
	s.do(put("patient/0/0", 10))
	last := s.do(put("patient/0/0", 20))
	call(t, func(ctx context.Context) (*clientv3.CompactResponse, error) { return s.client.Compact(ctx, last) })
	v.backUp(s).fails("No space left")
	v.backUp(s, "--keep=0s").succeeds(upToDate)
	v.verify().succeeds("150 records")
}

// Open bug K115. A new cluster knows nothing by which to tell.
func TestABackupThatWasPutBackIsNotRestoredIntoANewCluster(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	older := v.place + ".older"
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	must(t, os.CopyFS(older, os.DirFS(v.place)))
	s.admit(1, 2)
	v.backUp(s).succeeds(upToDate)
	must(t, errors.Join(os.RemoveAll(v.place), os.Rename(older, v.place)))
	s.Stop()
	restore := v.restore(startSite(t, cluster.Options{}))
	<-restore.ended.Done()
	if strings.Contains(restore.says(""), "Restored 10 records") {
		t.Fatal("an older state of the backup was restored")
	}
	restore.fails("has been put back")
}
