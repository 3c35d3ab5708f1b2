// Backups and the audit trail on disks that something else has filled.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// withAcceptorsToFill saves one record, and passes the flags of a backup.
func withAcceptorsToFill(t *testing.T, body func(t *trial.Trial, victims cluster.Nodes, backup []string)) {
	disks, folder := mountSmallDisks(t, 3), t.TempDir()
	run(t, trial.Options{Sharing: "shamir", Tuning: littleSpace, Load: load.Light}, func(t *trial.Trial) {
		victims := tooMany["acceptors"](t)
		moveTo(t, disks, victims)
		t.Load.Stop()
		t.Put(t.Leader(), ballastPrefix, "")
		body(t, victims, []string{"backup", "--to", filepath.Join(folder, "vault"), "--key-file", filepath.Join(folder, "key")})
		t.Abandon()
	})
}

func commandSays(t *trial.Trial, words string, arguments ...string) {
	said, err := t.Command(arguments...)
	t.Must(err)
	t.Require(strings.Contains(said, words), "%v said: %s", arguments, said)
}

func awaitNoSpace(t *trial.Trial) {
	t.Insist(func(ctx context.Context) error {
		if _, err := t.ClientOf(t.Leader()).Put(ctx, ballastPrefix+"more", ""); !errors.Is(err, rpctypes.ErrNoSpace) {
			return errors.Join(errors.New("puts are not refused for space"), err)
		}
		return nil
	})
}

// TO5
func TestABackupIsTakenOfAClusterWithNoFreeByte(t *testing.T) {
	t.Parallel()
	withAcceptorsToFill(t, func(t *trial.Trial, victims cluster.Nodes, backup []string) {
		commandSays(t, "up to date", backup...)
		defer hog(t, victims, 0)()
		commandSays(t, "up to date", backup...)
	})
}

// TO5
func TestLeasedRecordsAreBackedUpOfAClusterWithNoFreeByte(t *testing.T) {
	t.Parallel()
	withAcceptorsToFill(t, func(t *trial.Trial, victims cluster.Nodes, backup []string) {
		t.Insist(func(ctx context.Context) error {
			lease, err := t.ClientOf(t.Leader()).Grant(ctx, 3600)
			if err == nil {
				_, err = t.ClientOf(t.Leader()).Put(ctx, ballastPrefix, "", clientv3.WithLease(lease.ID))
			}
			return err
		})
		defer hog(t, victims, 0)()
		// It gives up two notes and a flush, in about 30 s. A call that waits for the log takes two minutes.
		began := time.Now()
		commandSays(t, "up to date", backup...)
		t.Require(time.Since(began) < cluster.Patience, "the backup waits for the log")
	})
}

// Open bug TO5. The read before the disks fill is its control.
func TestABackupOfFullDisksHasTheLatestReads(t *testing.T) {
	t.Parallel()
	restored := cluster.ForTest(t, cluster.Options{})
	withAcceptorsToFill(t, func(t *trial.Trial, victims cluster.Nodes, backup []string) {
		read := func(key string) {
			t.Insist(func(ctx context.Context) error {
				_, err := t.ClientOf(t.Leader()).Get(ctx, key)
				return err
			})
		}
		read("read/early")
		commandSays(t, "read/early", "audit", "--prefix=read/")
		defer hog(t, victims, 0)()
		awaitNoSpace(t)
		read("read/late")
		commandSays(t, "up to date", backup...)
		_, err := restored.Command(append([]string{"restore", "--yes", "--from"}, backup[2:]...)...)
		t.Must(err)
		said, err := restored.Command("audit", "--prefix=read/")
		t.Require(err == nil && strings.Contains(said, "read/early"), "the restored trail is %s (%v)", said, err)
		t.Require(strings.Contains(said, "read/late"), "the backup lacks the read on full disks")
	})
}

// TX1
func TestAKeeperThatIsStoppedOnAFullDiskKeepsItsReads(t *testing.T) {
	stopAKeeperWithoutRoom(t, func(t *trial.Trial) func() { return hog(t, t.Keepers(), 0) })
}

// UB1
func TestAKeeperThatIsStoppedWithoutInodesKeepsItsReads(t *testing.T) {
	stopAKeeperWithoutRoom(t, func(t *trial.Trial) func() {
		stop := hogInodes(t, t.Keepers())
		return func() {
			stop()
			for _, node := range t.Keepers() {
				t.Must(syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, "nr_inodes=2000"))
			}
		}
	})
}

func stopAKeeperWithoutRoom(t *testing.T, fill func(*trial.Trial) (giveBack func())) {
	t.Parallel()
	disks := mountSmallDisks(t, 3)
	run(t, trial.Options{Sharing: "shamir", Tuning: littleSpace, Load: load.Light}, func(t *trial.Trial) {
		moveTo(t, disks, t.Keepers())
		t.Load.Stop()
		commandSays(t, "", "audit", "--client=nobody")
		victim, giveBack := t.Keepers().Except(t.Leader())[0], sync.OnceFunc(fill(t))
		defer giveBack()
		awaitNoSpace(t)
		// More than the rest of a file's last block takes.
		for reader := range 50 {
			t.Insist(func(ctx context.Context) error {
				_, err := t.ClientOf(victim).Get(ctx, fmt.Sprintf("read/%0200d/end", reader))
				return err
			})
		}
		t.Must(victim.Stop(syscall.SIGTERM))
		giveBack()
		t.Must(errors.Join(cluster.Nodes{victim}.Start(), t.AwaitHealthy()))
		t.Put(victim, ballastPrefix, "")
		commandSays(t, "0049/end", "audit", "--prefix=read/")
		t.Abandon()
	})
}

// TO6
func TestTheTrailIsCheckedOnDisksWithNoRoomForASeal(t *testing.T) {
	t.Parallel()
	withAcceptorsToFill(t, func(t *trial.Trial, victims cluster.Nodes, _ []string) {
		commandSays(t, ballastPrefix, "audit")
		defer hog(t, victims, 1<<20)()
		awaitNoSpace(t)
		commandSays(t, "The trail is whole. The disks have no room", "audit", "--verify")
	})
}

func TestAFollowingBackupGetsTheEventsOfDeletesOnLowDisks(t *testing.T) {
	t.Parallel()
	withAcceptorsToFill(t, func(t *trial.Trial, victims cluster.Nodes, backup []string) {
		trailBytes := func() float64 {
			bytes, err := t.Leader().Metric("audit_bytes")
			t.Must(err)
			return bytes
		}
		defer followWithABackup(t, nil, append(backup, "--config", t.Config())...)()
		defer hog(t, victims, 14<<20)()
		awaitNoSpace(t)
		commandSays(t, "", "audit", "--client=nobody")
		before := trailBytes()
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(t.Leader()).Delete(ctx, ballastPrefix)
			return err
		})
		t.Insist(func(context.Context) error {
			if trailBytes() == before {
				return errors.New("the delete's event is in no page")
			}
			return nil
		})
	})
}
