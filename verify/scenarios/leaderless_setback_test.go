package scenarios

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// A record is written and deleted while the clock is a year ahead. The clock is put right, and then
// the keepers are paused for longer than history_age.
func TestTimeWithoutALeaderCountsAfterTheClockWasSetBack(t *testing.T) {
	outageAfterASetback(t, 365*24*time.Hour, func(d *deployment, keepers []string) func() {
		d.signal(syscall.SIGSTOP, keepers...)
		return func() { d.signal(syscall.SIGCONT, keepers...) }
	})
}

// OP11: as above, but only the uptime of their machine shows the outage.
func TestAnUnseenOutageCountsAfterTheClockWasSetBack(t *testing.T) {
	outageAfterASetback(t, 365*24*time.Hour, killKeepers)
}

// The wall clock alone reads like one that fell behind and was put right.
func TestAnOutageAsLongAsTheClocksErrorCounts(t *testing.T) {
	outageAfterASetback(t, setbackAge+4*time.Second, killKeepers)
}

// The standbys wake to heartbeats that the leader sent before it died.
func TestAnOutageCountsThoughTheStandbysSleptThroughIt(t *testing.T) {
	outageAfterASetback(t, 365*24*time.Hour, func(d *deployment, keepers []string) func() {
		var leader string
		d.within(cluster.Patience, func() bool {
			if shards := d.status().Shards; len(shards) > 0 {
				leader = shards[0].Leader
			}
			return leader != ""
		})
		standbys := slices.DeleteFunc(keepers, func(name string) bool { return name == leader })
		d.signal(syscall.SIGSTOP, standbys...)
		time.Sleep(300 * time.Millisecond)
		d.kill(leader)
		return func() {
			d.signal(syscall.SIGCONT, standbys...)
			client := d.client(d.admin)
			d.within(cluster.Patience, func() bool { return d.put(client, "patient/8/allergy", "none") == nil })
			d.start(leader)
		}
	})
}

// The clock is put right by more than history_age, just after a record was overwritten.
func TestWhatIsWrittenWhileTheClockIsBehindKeepsItsHistory(t *testing.T) {
	t.Parallel()
	d, shift := deployWithAClock(t, time.Hour)
	client := d.client(d.admin)
	first, err := client.Put(patiently(t), "patient/8/allergy", "none")
	d.check(err)
	_, err = client.Compact(patiently(t), first.Header.Revision)
	d.check(err)
	shift(-2 * time.Hour)
	saved, err := client.Put(patiently(t), "patient/7/allergy", "penicillin")
	d.check(err)
	d.check(d.put(client, "patient/7/allergy", "none"))
	shift(0)
	d.check(d.put(client, "patient/8/allergy", "none"))
	time.Sleep(2 * time.Second) // for the sweep
	_, err = client.Get(patiently(t), "patient/7/allergy", clientv3.WithRev(saved.Header.Revision))
	d.check(err)
}

func killKeepers(d *deployment, keepers []string) (end func()) {
	d.kill(keepers...)
	return func() { d.start(keepers...) }
}

const setbackAge = 16 * time.Second

func deployWithAClock(t *testing.T, age time.Duration) (*deployment, func(shift time.Duration)) {
	d := deploy(t, deploymentOptions{tuning: `history_age = "` + age.String() + `"`, noStart: true})
	library, clock := filepath.Join(d.root, "clock.so"), filepath.Join(d.root, "clock")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/shifted_clock.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatal(string(output))
	}
	file, err := os.Create(clock)
	d.check(err)
	t.Cleanup(func() { file.Close() })
	shift := func(by time.Duration) {
		_, err := file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(by/time.Second)), 0)
		d.check(err)
	}
	shift(0)
	d.environment = []string{"LD_PRELOAD=" + library, "SHIFTED_CLOCK_FILE=" + clock}
	d.startAll()
	return d, shift
}

func outageAfterASetback(t *testing.T, ahead time.Duration, outage func(*deployment, []string) (end func())) {
	t.Parallel()
	const age = setbackAge
	d, shift := deployWithAClock(t, age)
	client := d.client(d.admin)
	d.check(d.put(client, "patient/8/allergy", "none"))
	shift(ahead)
	saved, err := client.Put(patiently(t), "patient/7/allergy", "penicillin")
	d.check(err)
	_, err = client.Delete(patiently(t), "patient/7/allergy")
	d.check(err)
	deleted := time.Now()
	shift(0)
	d.check(d.put(client, "patient/8/allergy", "none"))

	end := outage(d, []string{"keeper-1", "keeper-2", "keeper-3"})
	time.Sleep(age + 2*time.Second)
	end()
	d.awaitHealthy()
	client = d.client(d.admin)
	if !d.within(age/2, func() bool {
		_, err = client.Get(patiently(t), "patient/7/allergy", clientv3.WithRev(saved.Header.Revision))
		return errors.Is(err, rpctypes.ErrCompacted)
	}) {
		d.check(err)
		t.Errorf("a record can still be read %v after it was deleted, with a history_age of %v", time.Since(deleted).Round(time.Second), age)
	}
}
