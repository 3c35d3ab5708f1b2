// Backups and the audit trail on disks that something else has filled.

package scenarios

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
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

// Open bug TO5. The test above is its control.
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
		ctx, cancel := context.WithTimeout(context.Background(), 45*time.Second)
		defer cancel()
		said, err := exec.CommandContext(ctx, cluster.Binary(), append(backup, "--config", t.Config())...).CombinedOutput()
		t.Require(ctx.Err() == nil, "the backup waits for the log: %s", said)
		t.Must(err)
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
