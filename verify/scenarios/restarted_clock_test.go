package scenarios

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// A standby comes back with its clock two hours ahead while nobody has a quorum, and then leads.
func TestAKeeperThatRestartsWithItsClockAheadErasesNoHistory(t *testing.T) {
	t.Parallel()
	library, clock := filepath.Join(t.TempDir(), "clock.so"), filepath.Join(t.TempDir(), "clock")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/shifted_clock.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatal(string(output))
	}
	run(t, trial.Options{Load: load.Light, Tuning: map[string]any{"history_age": "1h"}}, func(t *trial.Trial) {
		t.Load.Stop()
		standby, key := t.Keepers().Except(t.Leader())[:1], t.Partitions[0]+"chart"
		var first int64
		t.Insist(func(ctx context.Context) error {
			saved, err := t.ClientOf(standby[0]).Put(ctx, key, "first")
			if err == nil {
				first = saved.Header.Revision
			}
			return err
		})
		t.Put(standby[0], key, "second")
		time.Sleep(time.Second) // for the leader to be heard steadily

		t.Inflict(trial.Kill, standby.And(t.Acceptors()[:3]...))
		t.Sever(t.Keepers().Except(standby...), t.Acceptors())
		time.Sleep(3 * time.Second) // for the leader to give up
		t.Must(os.WriteFile(clock, binary.NativeEndian.AppendUint64(nil, 2*3600), 0o600))
		standby[0].Env = []string{"LD_PRELOAD=" + library, "SHIFTED_CLOCK_FILE=" + clock}
		t.Revive(standby)
		time.Sleep(time.Second)
		t.Revive(t.Acceptors()[:3])
		t.Put(standby[0], key, "third")
		time.Sleep(time.Second) // for the sweep
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(standby[0]).Get(ctx, key, clientv3.WithRev(first))
			t.Require(!errors.Is(err, rpctypes.ErrCompacted), "the history is gone")
			return err
		})
		t.Abandon()
	})
}
