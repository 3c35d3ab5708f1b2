// A copy that a keeper has only in memory is gone when it restarts.

package scenarios

import (
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Three machines crash, but the backup is up again before the third, so at most two are down at once.
func TestTheBackupRestartsBetweenTheCrashesOfTheLeaderAndAnAcceptor(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		leader := loneLeadFrom(t, "site-a")
		backup, standbys := t.Zones("site-b").Keepers(), t.Keepers().Except(leader)
		strandOn(t, leader, t.Zones("provider-a"))
		stop := loneFlood(t, leader, 50)
		time.Sleep(45 * time.Millisecond) // its writers are still beginning
		t.Inflict(trial.Kill, backup.And(leader))
		t.Revive(backup)
		t.Inflict(trial.Kill, cluster.Nodes{t.Zones("provider-c")[0]})
		stop()
		t.HealAndReset()
		loneRequireService(t, standbys)
	})
}
