package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// K163. The place has had a backup with this key, so its name is no slip.
func TestAFollowerWaitsForAPlaceThatIsAwayAtItsStart(t *testing.T) {
	t.Parallel()
	s, v, disk := startSite(t, cluster.Options{}), newVault(t), t.TempDir()
	must(t, os.Symlink(disk, v.place))
	s.admit(0, 1)
	v.backUp(s).succeeds(upToDate)

	must(t, os.Rename(disk, disk+".away"))
	follower := v.backUp(s, "--follow")
	follower.says(v.place)
	must(t, os.Rename(disk+".away", disk))
	await(t, func() error {
		if follower.ended.Err() != nil {
			t.Fatalf("the follower did not wait for its place: %s", follower.says(""))
		}
		if !strings.Contains(follower.says(""), "Following") {
			return errors.New("the backup is not following")
		}
		return nil
	})
}

// K163. The name of such a place may be a slip.
func TestAFollowerDoesNotWaitForAPlaceThatItHasNeverHad(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	must(t, os.Symlink(v.place+".away", v.place))
	v.backUp(s, "--follow").fails("cannot create")
}

// K163
func TestAFollowerThatIsStoppedInALaterCopyCatchesUp(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.admit(0, 100)
	v.backUp(s).succeeds(upToDate)
	entries := func() int { found, _ := filepath.Glob(v.place + "/entries/*/*"); return len(found) }
	// It has five seconds to catch up. If a crowded machine takes them, it must say so, and the whole
	// case is staged again.
	for patient := 100; patient < 104; patient++ {
		s.admit(patient, patient+1)
		before, follower := entries(), v.backUp(s, "--follow", "--full")
		for entries() == before && follower.ended.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		signalled := time.Now()
		must(t, follower.Process.Signal(syscall.SIGTERM))
		<-follower.ended.Done()
		if follower.ProcessState.Success() || time.Since(signalled) < 5*time.Second {
			follower.succeeds(upToDate)
			v.verify().succeeds(fmt.Sprint(10*(patient+1), " records"))
			return
		}
		follower.fails("interrupted before the backup was up to date")
		v.backUp(s).succeeds(upToDate)
	}
	t.Fatal("the follower never caught up")
}
