package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

func TestARunWithTheClockAheadPrunesNothingAndStopsNoLaterRun(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	at := quietMoment()
	v.backUp(s, "--full").succeeds(upToDate)
	v.withClock(48*time.Hour).backUp(s, "--keep=1day").succeeds(upToDate)
	s.admit(1, 3)
	v.backUp(s).succeeds(upToDate)
	v.verify().succeeds("30 records")
	v.restore(s, "--prefix=patient/0/", "--at", at).succeeds("10 unchanged")
}

func TestARunMakesUpForAnyObjectThatThePlaceHasLost(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 3)
	s.run("erase", "--prefix=patient/2/", "--yes", "--no-wait").succeeds("Erased")
	v.backUp(s).succeeds(upToDate)
	const copies = "Beginning a new full copy"
	for pattern, remedy := range map[string]string{"packs/*/*": copies, "entries/*/*": copies, "head": "", "erasures": ""} {
		names, _ := filepath.Glob(filepath.Join(v.place, pattern))
		if pattern == "entries/*/*" {
			names = names[len(names)-1:]
		}
		for _, name := range names {
			must(t, os.Truncate(name, 70))
		}
		if v.backUp(s).succeeds(remedy); remedy == copies {
			v.backUp(s, "--keep=0s").succeeds(upToDate)
		}
		v.verify().succeeds("20 records")
	}
}

func TestADeletedRecordLeavesTheBackupAfterTwiceAShortKeep(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 10)
	v.backUp(s).succeeds(upToDate)
	s.do(clientv3.OpDelete("patient/", clientv3.WithPrefix()))
	await(t, func() error {
		v.backUp(s, "--keep=1s").succeeds(upToDate)
		if _, err := os.Stat(v.place + "/packs/000000000000"); err == nil {
			return errors.New("the first copy is still there")
		}
		return nil
	})
}

func TestARestoredClusterUsesNoRevisionOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	for range 2 {
		lost := s.do(put("patient/0/0", 10))
		s.loseAllData()
		begunEmpty := newVault(t)
		begunEmpty.backUp(s).succeeds(upToDate)
		v.restore(s).succeeds("Restored")
		if next := s.do(put("patient/0/0", 10)); next <= lost {
			t.Fatalf("revision %d follows %d", next, lost)
		}
		if feed := <-s.client.Watch(t.Context(), "patient/0/0", clientv3.WithRev(lost+1)); !errors.Is(feed.Err(), rpctypes.ErrCompacted) {
			t.Fatalf("a watch of the lost cluster got %d events, and %v", len(feed.Events), feed.Err())
		}
		begunEmpty.backUp(s).succeeds(upToDate)
		begunEmpty.verify().succeeds("10 records")
	}
}

// eraseIn is as much as an `erase` that is interrupted may have done.
func (s site) eraseIn(shard uint64, prefix string) {
	fields := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), shard)
	fields = protowire.AppendString(protowire.AppendTag(fields, 3, protowire.BytesType), prefix)
	request := &emptypb.Empty{}
	request.ProtoReflect().SetUnknown(fields)
	call(s.t, func(ctx context.Context) (any, error) {
		return nil, s.client.ActiveConnection().Invoke(ctx, "/etcdserverpb.Eraser/Erase", request, &emptypb.Empty{})
	})
}

func TestAnErasureCountsInExactlyTheShardsWhereItHasBegun(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{Shards: 2}), newVault(t)
	for visit := range 40 {
		s.do(put(fmt.Sprintf("patient/1/visit/%d/x", visit), 10))
	}
	v.backUp(s).succeeds(upToDate)
	at := quietMoment()
	s.eraseIn(1, "patient/1/")
	// An erasure lasts a second, so this run usually ends first.
	v.backUp(s).succeeds(upToDate)
	s.run("erase", "--status", "--no-wait").says("interrupted")
	right := s.records("")
	v.restore(s, "--prefix=patient/", "--at", at, "--yes").succeeds("was interrupted")
	requireSame(t, s.records(""), right, true)
	s.Nodes.Kill()
	s = startSite(t, cluster.Options{})
	if said := v.restore(s, "--at", at).succeeds("was interrupted"); strings.Contains(said, "Leaving out") {
		t.Fatal(said)
	}
	requireSame(t, s.records(""), right, true)
}

func TestAClusterThatWasPutBackFromImagesIsRefused(t *testing.T) {
	t.Parallel()
	s, v, other := startSite(t, cluster.Options{}), newVault(t), newVault(t)
	whileStopped := func(action func() error) {
		s.Nodes.Kill()
		must(t, errors.Join(action(), s.Nodes.Start(), s.AwaitHealthy()))
	}
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	whileStopped(s.Nodes.SaveImage)
	s.admit(1, 3)
	v.backUp(s).succeeds(upToDate)
	for range 6 {
		other.backUp(s).succeeds(upToDate)
	}
	whileStopped(s.Nodes.RollBack)
	s.admit(3, 7)
	// These bring the count of notes past the one that the first backup knows.
	for fresh, run := newVault(t), 0; run < 2; run++ {
		fresh.backUp(s).succeeds(upToDate)
	}
	v.backUp(s).fails("choose another place")
	s.compactAfterAPut()
	other.backUp(s).fails("choose another place")
}

func (s site) compactAfterAPut() {
	revision := s.do(put("other", 10))
	call(s.t, func(ctx context.Context) (*clientv3.CompactResponse, error) {
		return s.client.Compact(ctx, revision, clientv3.WithCompactPhysical())
	})
}

func TestABackupThatWasPutBackOrSwappedIsNotRestored(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	older := vault{t, v.place + ".older", v.key, v.env}
	swap := func() { must(t, errors.Join(os.RemoveAll(v.place), os.Rename(older.place, v.place))) }
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	must(t, os.CopyFS(older.place, os.DirFS(v.place)))
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	swap()
	v.restore(s, "--prefix=patient/", "--yes").fails("has been put back")

	s.Stop()
	s = startSite(t, cluster.Options{})
	older.backUp(s).succeeds(upToDate)
	swap()
	v.restore(s).fails("says that it is the place of")
	v.verify().fails("says that it is the place of")
}

func TestARestoreAsksBeforeItDropsAnyOfTheAuditTrail(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{Tuning: map[string]any{"audit_bytes": 1 << 30}}), newVault(t)
	for range 80 {
		var reads []clientv3.Op
		for range 100 {
			reads = append(reads, clientv3.OpGet(string(put("", 200).ValueBytes())))
		}
		s.do(reads...)
	}
	v.backUp(s).succeeds(upToDate)
	s.Stop()
	s = startSite(t, cluster.Options{Tuning: map[string]any{"audit_bytes": 1 << 20}})
	v.restore(s).fails("set audit_bytes")
	text, err := os.ReadFile(s.Config())
	unapplied := regexp.MustCompile(`audit_bytes = .*`).ReplaceAll(text, []byte(`audit_bytes = "1GiB"`))
	must(t, errors.Join(err, os.WriteFile(s.Config(), unapplied, 0o600)))
	v.restore(s).fails("set audit_bytes")
	v.restore(s, "--yes").succeeds("Dropping the part")
}

func TestFullBeginsAgainInTheMiddleOfACopy(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)
	// What a run leaves that is killed after its first entry.
	entries, _ := filepath.Glob(v.place + "/entries/*/*")
	for _, entry := range entries[1:] {
		must(t, os.Remove(entry))
	}
	v.backUp(s, "--full", "--keep=0s").succeeds(upToDate)
	if left, _ := filepath.Glob(v.place + "/packs/000000000000/*"); len(left) > 0 {
		t.Fatalf("the unfinished copy is still there: %v", left)
	}
	v.verify().succeeds("10 records")
}

func TestABackupFromAnOldFolderHasTheCommittedConfiguration(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	text, err := os.ReadFile(s.Config())
	old := filepath.Join(s.Dir, "old.toml")
	const ward = "\n[[client]]\nname = \"ward\"\nread = [\"patient/\"]\n"
	must(t, errors.Join(err, os.WriteFile(old, text, 0o600), os.WriteFile(s.Config(), append(text, ward...), 0o600)))
	s.run("apply").succeeds("")
	v.command([]string{"backup", "--config", old, "--to", v.place}).succeeds(upToDate)
	v.command([]string{"backup", "--show-config", "--to", v.place}).succeeds(`name = "ward"`)
}

func TestAFollowerGoesOnAfterALoadIsAbandoned(t *testing.T) {
	t.Parallel()
	s, broken, v := startSite(t, cluster.Options{}), newVault(t), newVault(t)
	s.admit(0, 30)
	broken.backUp(s).succeeds(upToDate)
	earlier, _ := broken.files()
	s.records("patient/0/")
	broken.backUp(s).succeeds(upToDate)
	// The second run has only a page of the audit trail, which a restore needs after all records.
	all, _ := broken.files()
	for path := range all {
		if earlier[path] == nil && strings.Contains(path, "/packs/") {
			must(t, os.Remove(path))
		}
	}
	s.loseAllData()
	v.backUp(s, "--follow").says("Following")
	broken.restore(s).fails("is missing")
	// The follower samples five times a second.
	time.Sleep(time.Second)
	s.run("import", "--abandon").succeeds("")
	s.admit(0, 1)
	s.awaitBackupOf(time.Now())
	v.verify().succeeds("10 records")
}

func TestARestoreThatIsRunAgainLeavesOutWhatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	s, next, v := startSite(t, cluster.Options{}), startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 3)
	v.backUp(s).succeeds(upToDate)
	s.admit(1, 2)
	at := quietMoment()
	v.backUp(s).succeeds(upToDate)
	// The largest pack is the full copy, whose values are read after the changes.
	files, _ := v.files()
	largest := slices.MaxFunc(slices.Collect(maps.Keys(files)), func(a, b string) int { return len(files[a]) - len(files[b]) })
	files[largest][len(files[largest])-20] ^= 1
	must(t, os.WriteFile(largest, files[largest], 0o600))
	v.restore(next, "--at", at).fails("the restore is unfinished")
	files[largest][len(files[largest])-20] ^= 1
	must(t, os.WriteFile(largest, files[largest], 0o600))

	s.run("erase", "--prefix=patient/1/", "--yes", "--no-wait").succeeds("Erased")
	v.backUp(s).succeeds(upToDate)
	v.restore(next, "--at", at).succeeds("Removing the unfinished")
	requireSame(t, next.records(""), s.records(""), true)
	next.run("erase", "--status").succeeds(`"patient/1/"`)
}

func TestAnErasureStopsARestoreOfItsPrefix(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 3)
	v.backUp(s).succeeds(upToDate)
	s.do(put("patient/0/0", 10), clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
	restore, sayYes := v.restoreUpToItsQuestion(s)
	s.run("erase", "--prefix=patient/1/", "--yes", "--no-wait").succeeds("Erased")
	right := s.records("")
	sayYes()
	restore.fails("an erasure has begun")
	requireSame(t, s.records(""), right, true)
}

func TestAWriteStopsARestoreOfItsKeyAndStays(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 3)
	v.backUp(s).succeeds(upToDate)
	s.do(put("patient/0/0", 10), clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
	restore, sayYes := v.restoreUpToItsQuestion(s)
	s.do(put("patient/1/0", 20))
	right := s.records("patient/1/0")
	sayYes()
	restore.fails("a client has written under the prefix meanwhile")
	requireSame(t, s.records("patient/1/0"), right, true)

	// TI6
	restore, sayYes = v.restoreUpToItsQuestion(s)
	s.do(put("patient/1/1", 20))
	s.do(clientv3.OpDelete("patient/1/1"))
	sayYes()
	restore.fails("a client has written under the prefix meanwhile")
	if len(s.records("patient/1/1")) > 0 {
		t.Fatal("the restore has undone a delete")
	}
}

// TL6
func TestACompactNeitherHidesADeleteFromARestoreNorStopsIt(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 3)
	right := s.records("patient/")
	v.backUp(s).succeeds(upToDate)
	s.do(put("patient/0/0", 10), clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
	restore, sayYes := v.restoreUpToItsQuestion(s)
	s.do(put("patient/1/1", 20))
	s.do(clientv3.OpDelete("patient/1/1"))
	s.compactAfterAPut()
	sayYes()
	restore.fails("run it again")
	if len(s.records("patient/1/1")) > 0 {
		t.Fatal("the restore has undone a delete")
	}

	restore, sayYes = v.restoreUpToItsQuestion(s)
	s.do(put("other", 20))
	s.compactAfterAPut()
	sayYes()
	restore.succeeds("Restored")
	requireSame(t, s.records("patient/"), right, false)
}

// A large delete takes its keys' revisions after it has begun, as this one does after the restore has.
func TestADeleteThatARestoreHasSeenDoesNotStopIt(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 1)
	right := s.records("patient/")
	v.backUp(s).succeeds(upToDate)
	// The kernel holds up whoever opens a file that is leased.
	packs, _ := filepath.Glob(v.place + "/packs/*/*")
	var leased []*os.File
	fcntl := func(file *os.File, command, argument uintptr) uintptr {
		result, _, errno := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), command, argument)
		if errno != 0 {
			t.Fatal(errno)
		}
		return result
	}
	for _, pack := range packs {
		file, err := os.Open(pack)
		must(t, err)
		fcntl(file, syscall.F_SETLEASE, syscall.F_WRLCK)
		leased = append(leased, file)
	}
	restore := v.restore(s, "--prefix=patient/")
	await(t, func() error {
		if !slices.ContainsFunc(leased, func(it *os.File) bool { return fcntl(it, syscall.F_GETLEASE, 0) != syscall.F_WRLCK }) {
			return errors.New("the restore has opened no pack")
		}
		return nil
	})
	s.do(clientv3.OpDelete("patient/", clientv3.WithPrefix()))
	for _, file := range leased {
		fcntl(file, syscall.F_SETLEASE, syscall.F_UNLCK)
		must(t, file.Close())
	}
	restore.succeeds("10 brought back")
	requireSame(t, s.records("patient/"), right, false)
}

func (v vault) restoreUpToItsQuestion(s site) (restore *job, sayYes func()) {
	t := s.t
	// `script` gives it a terminal, so that it waits at its question.
	answer := filepath.Join(t.TempDir(), "answer")
	must(t, syscall.Mkfifo(answer, 0o600))
	command := fmt.Sprint(cluster.Binary(), " restore --prefix=patient/ --config ", s.Config(), " --from ", v.place, " --key-file ", v.key)
	restore = launch(t, nil, "sh", "-c", `exec script -qec "$1" /dev/null 0<>"$2"`, "sh", command, answer)
	restore.says("Type yes")
	return restore, func() { must(t, os.WriteFile(answer, []byte("yes\n"), 0o600)) }
}
