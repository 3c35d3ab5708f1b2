package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const upToDate = "The backup is up to date"

func TestAMistakenDeleteIsUndoneForOnePatient(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{Shards: 3}), newVault(t)
	s.admit(0, 12)
	v.backUp(s).succeeds("Made the key")
	// These partitions lie in several shards, and one record is as large as any can be.
	for visit := range 9 {
		s.do(put(fmt.Sprintf("patient/1/visit/%d/x", visit), visit))
	}
	s.do(put("patient/1/scan", 1536<<10-50))
	right, at := s.records("patient/1/"), quietMoment()
	for _, record := range right[2:] {
		s.do(clientv3.OpDelete(string(record.Key)))
	}
	for _, key := range []string{"patient/1/0", "patient/1/new", "patient/10/0", "patient/2/0"} {
		s.do(put(key, 100))
	}
	before := s.records("")

	v.restore(s, "--prefix=patient/1/", "--at", at).fails("cannot restore")
	v.backUp(s).succeeds(upToDate)
	v.restore(s, "--prefix=patient/1/", "--at", at).fails("18 brought back, 1 overwritten, 1 deleted and 1 unchanged. If that is meant, add --yes")
	v.restore(s, "--prefix=patients/1/", "--at", at, "--yes").fails("no record under")
	v.restore(s).fails("not empty")
	requireSame(t, s.records(""), before, true)

	v.restore(s, "--prefix=patient/1/", "--at", at, "--yes").succeeds("Restored")
	requireSame(t, s.records("patient/1/"), right, false)
	after := s.records("")
	requireSame(t, slices.Delete(after, 10, 10+len(right)), slices.Delete(before, 10, 13), true)
	v.restore(s, "--prefix=patient/1/", "--at", at).succeeds("0 deleted and 20 unchanged")
}

func TestABackupBehindTheHistoryTakesADifferenceAndIsPruned(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 60)
	v.backUp(s).succeeds(upToDate)
	early, earlyAt := s.records("patient/3/"), quietMoment()
	v.backUp(s).succeeds(upToDate)
	_, full := v.files()

	s.do(clientv3.OpDelete("patient/3/", clientv3.WithPrefix()))
	s.admit(58, 62)
	lostAt, revision := quietMoment(), s.do(put("patient/0/0", 0))
	call(t, func(ctx context.Context) (*clientv3.CompactResponse, error) { return s.client.Compact(ctx, revision) })
	v.backUp(s).succeeds("It cannot restore the times between")
	if _, size := v.files(); size-full > full/10 {
		t.Fatalf("a difference of 7%% of the records took %d bytes, and all took %d", size-full, full)
	}
	right := s.records("")

	s.loseAllData()
	v.restore(s, "--at", lostAt).fails("cannot restore")
	v.restore(s).succeeds(fmt.Sprintf("at revision %d.", revision))
	requireSame(t, s.records(""), right, true)
	v.restore(s, "--prefix=patient/3/", "--at", earlyAt).succeeds("10 brought back")
	requireSame(t, s.records("patient/3/"), early, false)
	// Its revision is past the backup's, and its configuration is the same.
	v.backUp(s).fails("another cluster")

	v = newVault(t)
	v.backUp(s).succeeds(upToDate)
	earlyAt = quietMoment()
	v.backUp(s, "--full", "--keep=1day").succeeds(upToDate)
	v.restore(s, "--prefix=patient/3/", "--at", earlyAt).succeeds("10 unchanged")
	_, both := v.files()
	v.backUp(s, "--keep=0s").succeeds(upToDate)
	if _, size := v.files(); size > both*51/100 {
		t.Fatalf("pruning one of two copies left %d bytes of %d", size, both)
	}
	v.restore(s, "--prefix=patient/3/", "--at", earlyAt).fails("cannot restore")
	v.verify().succeeds("620 records")

	following := v.backUp(s, "--follow")
	following.says("Following")
	must(t, os.Rename(v.place, v.place+".gone"))
	following.says("is missing")
	s.admit(70, 71)
	await(t, func() error {
		_ = os.RemoveAll(v.place)
		return os.Rename(v.place+".gone", v.place)
	})
	s.awaitBackupOf(time.Now())
	following.kill()
	v.verify().succeeds("630 records")
}

func TestABackupThatBeginsOnAFullDiskFollowsOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	const diskBytes = 8 << 20
	v, disk := newVault(t), t.TempDir()
	if err := syscall.Mount("small", disk, "tmpfs", 0, fmt.Sprint("size=", diskBytes)); err != nil {
		t.Skipf("this test needs to mount a small tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	v.place = filepath.Join(disk, "backup")
	s, hog := startSite(t, cluster.Options{}), filepath.Join(disk, "hog")
	s.admit(0, 10)
	for copies := 1; copies <= 2; copies++ {
		if err := os.WriteFile(hog, make([]byte, diskBytes+1), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk: %v", err)
		}
		v.backUp(s).fails("No space left")
		following := v.backUp(s, "--follow", "--full")
		following.says("Trying again")
		must(t, os.Remove(hog))
		following.says("Following")
		following.kill()
		v.verify().succeeds("100 records")
		if _, size := v.files(); size/800_000 != copies {
			t.Fatalf("%d bytes are not %d copies", size, copies)
		}
	}
}

// They span more watches than a backup has open at once.
func TestThousandsOfRevisionsAreFollowedUpToASignal(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	write := func(round int) {
		var writers sync.WaitGroup
		for writer := range 100 {
			writers.Add(1)
			go func() {
				defer writers.Done()
				for i := range 70 {
					s.do(put(fmt.Sprint(round, "/", writer, "/", i%50), 100))
				}
			}()
		}
		writers.Wait()
	}
	v.backUp(s).succeeds(upToDate)
	write(0)
	following := v.backUp(s, "--follow")
	following.says("Following")
	write(1)
	// It has five seconds to catch up, and says so if a crowded machine took them.
	must(t, following.Process.Signal(syscall.SIGTERM))
	if following.says("up to date"); strings.Contains(following.says(""), "interrupted") {
		following = v.backUp(s)
	}
	if output := following.succeeds(upToDate); strings.Contains(output, "cannot restore") {
		t.Fatal(output)
	}
	right := s.records("")
	s.loseAllData()
	v.restore(s).succeeds("at revision 14001.")
	requireSame(t, s.records(""), right, true)
}

func TestDamageIsNamedAndNoClientSeesAPartialRestore(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 5)
	v.backUp(s).succeeds(upToDate)
	right, at := s.records(""), quietMoment()
	must(t, os.CopyFS(v.place+".old", os.DirFS(v.place)))
	s.admit(5, 10)
	v.backUp(s).succeeds(upToDate)
	must(t, os.RemoveAll(v.place))
	must(t, os.Rename(v.place+".old", v.place))
	v.backUp(s).succeeds("has gone back to an older state")

	stranger := v
	stranger.key = v.place + "/key"
	stranger.backUp(s).fails("the key file is inside")
	stranger.key = v.key + ".other"
	stranger.backUp(s).fails("there is no key file")
	must(t, os.WriteFile(stranger.key, bytes.Repeat([]byte("a"), 64), 0o600))
	stranger.backUp(s).fails("another key")
	stranger.restore(s).fails("another key")

	s.loseAllData()
	files, _ := v.files()
	for path, contents := range files {
		if bytes.Contains(contents, []byte(secret)) || bytes.Contains(contents, []byte("patient/")) {
			t.Fatalf("%s shows a record", path)
		}
		isPack, damaged := strings.Contains(path, "/packs/"), slices.Clone(contents)
		damaged[len(damaged)-20] ^= 1
		must(t, os.WriteFile(path, damaged, 0o600))
		if v.verify().fails(path + " is not what was written"); isPack {
			v.restore(s).fails(path + " is not what was written")
		}
		must(t, os.Remove(path))
		v.verify().fails(path + " is missing")
		v.restore(s).fails(path + " is missing")
		must(t, os.WriteFile(path, contents, 0o600))
	}
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	if _, err := s.client.Get(ctx, "patient/7/0"); err == nil {
		t.Fatal("a client was answered in the middle of a restore")
	}
	v.restore(s, "--at", at).succeeds("Removing the unfinished restore")
	requireSame(t, s.records(""), right, true)
}

func TestASecondWriterIsRefusedAndAStalledOneShowsAsStale(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	awaitStatus := func(text string, stale float64) {
		await(t, func() error {
			output, _ := s.Command("status")
			metric, err := s.Keepers()[0].Metric("backup_stale")
			if err != nil || metric != stale || !strings.Contains(output, text) {
				return fmt.Errorf("backup_stale is %v (%v), and status says:\n%s", metric, err, output)
			}
			return nil
		})
	}
	s.admit(0, 2)
	first := v.backUp(s, "--follow")
	first.says("Following")
	awaitStatus("The backup reaches", 0)
	// The second gives way, unless the first happens to be starved for seconds.
	survivor, refused := first, v.backUp(s, "--follow")
	select {
	case <-refused.ended.Done():
	case <-survivor.ended.Done():
		survivor, refused = refused, survivor
	case <-time.After(cluster.Patience):
	}
	refused.fails("another `blindlog backup` is writing")
	survivor.says("Following")
	must(t, survivor.Process.Signal(syscall.SIGSTOP))

	s.admit(2, 4)
	v.backUp(s, "--stale-after=1s").succeeds(upToDate)
	awaitStatus("The backup is stale", 1)
	must(t, survivor.Process.Signal(syscall.SIGCONT))
	survivor.fails("another `blindlog backup` is writing")

	last := v.backUp(s, "--follow")
	last.says("Following")
	s.loseAllData()
	last.fails("another cluster")
	v.verify().succeeds("40 records")
}

func TestABundleIsRestoredAsOneTransaction(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{AsInit: true}), newVault(t)
	v.backUp(s).succeeds(upToDate)
	var puts []clientv3.Op
	for resource := range 10_000 {
		puts = append(puts, put(fmt.Sprint("patient/1/", resource), 150))
	}
	s.do(puts...)
	right := s.records("")
	v.backUp(s).succeeds(upToDate)
	deletedAt := s.do(clientv3.OpDelete("patient/1/", clientv3.WithPrefix()))
	v.restore(s, "--prefix=patient/1/").succeeds("10000 brought back")
	found := s.records("")
	requireSame(t, found, right, false)
	for _, record := range found {
		if record.ModRevision != deletedAt+1 {
			t.Fatalf("%q came back at revision %d, after a delete at %d", record.Key, record.ModRevision, deletedAt)
		}
	}
}

// Long keys make a delete that goes in 700 pieces, one with each batch.
func (s site) putLongKeys() {
	for first := 0; first < 700; first += 35 {
		var puts []clientv3.Op
		for number := range 35 {
			puts = append(puts, put(fmt.Sprintf("long/%030000d", first+number), 1))
		}
		s.do(puts...)
	}
}

func TestATimeInTheMiddleOfALargeDeleteHasAllOfItsRangeOrNone(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{Tuning: map[string]any{"history_bytes": 1 << 30}}), newVault(t)
	s.putLongKeys()
	s.admit(0, 1)
	right, following := s.records("patient/"), v.backUp(s, "--follow")
	following.says("Following")
	nightly := newVault(t)
	nightly.backUp(s).succeeds(upToDate)
	before := time.Now().Format(time.RFC3339Nano)
	ctx, cancel := context.WithCancel(t.Context())
	pieces := s.client.Watch(ctx, "long/", clientv3.WithPrefix(), clientv3.WithRev(right[0].ModRevision))
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if _, err := s.client.Delete(ctx, "long/", clientv3.WithPrefix()); err == nil {
				return
			}
		}
	}()
	var at string
	for deleted := 0; deleted < 700; {
		piece := <-pieces
		must(t, piece.Err())
		if deleted < 350 {
			at = time.Now().Format(time.RFC3339Nano)
		}
		deleted += len(piece.Events)
	}
	cancel()
	following.kill()
	v.backUp(s).succeeds(upToDate)
	nightly.backUp(s).succeeds(upToDate)
	nightly.restore(s, "--prefix=long/", "--at", before).succeeds("700 brought back")

	s.loseAllData()
	t.Log(v.restore(s, "--at", at).succeeds("open to clients"))
	requireSame(t, s.records("patient/"), right, true)
	if left := len(s.records("long/")); left != 0 && left != 700 {
		t.Fatalf("%d of the 700 are back", left)
	}
}
