package scenarios

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

// K141. The others' clocks are set ahead, since a clock that far back would find no certificate valid.
func TestALeaderWhoseClockIsFarBehindTakesUUIDv7s(t *testing.T) {
	t.Parallel()
	const behind = 200 * 24 * time.Hour
	c, folder := cluster.ForTest(t, cluster.Options{}), t.TempDir()
	library, clock := filepath.Join(folder, "clock.so"), filepath.Join(folder, "clock")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/shifted_clock.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatal(string(output))
	}
	must(t, os.WriteFile(clock, binary.NativeEndian.AppendUint64(nil, uint64(behind/time.Second)), 0o600))
	leader, err := c.Leader()
	must(t, err)
	standbys := c.Keepers().Except(leader)
	standbys.Kill()
	for _, standby := range standbys {
		standby.Env = []string{"LD_PRELOAD=" + library, "SHIFTED_CLOCK_FILE=" + clock}
	}
	must(t, standbys.Start())

	client, made := connect(t, c, leader), time.Now().Add(behind).UnixMilli()
	id := fmt.Sprintf("%08x-%04x-7000-8000-000000000000", made>>16, made&0xffff)
	for ctx := metadata.AppendToOutgoingContext(patiently(t), "blindlog-request-id", id); ; time.Sleep(100 * time.Millisecond) {
		_, refusal := client.Put(ctx, "k", "")
		if refusal == nil {
			return
		} else if ctx.Err() != nil {
			t.Fatal("the id is refused:", err)
		}
		err = refusal
	}
}
