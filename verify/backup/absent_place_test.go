package backup

import (
	"errors"
	"os"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

// K163, open. The place has had a backup with this key, so its name is no slip.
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
