package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// Slow reads stand in for a slow core, on which the largest deletes take as long.
func TestACostlyWriteThatIsRehearsedForOverAQuarterOfTheTimeoutIsDone(t *testing.T) {
	t.Parallel()
	const timeout, records, read = 16 * time.Second, 48, 100 * time.Millisecond
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": timeout.String()}})
	keeper := c.Keepers()[:1]
	client := connect(t, c, keeper[0])
	// These make it costly before it has read anything from the disk.
	checks := slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.Version("small/"), ">", 0).WithPrefix()}, 70)
	for first := 0; first < 500; first += 100 {
		indexSave(t, client, "small/", first, 100, 1)
	}
	for number := range records {
		key := fmt.Sprint("scan/", number)
		must(t, putPatiently(t, client, key, strings.Repeat("v", 2<<10)))
		checks = append(checks, clientv3.Compare(clientv3.Value(key), "!=", strings.Repeat("w", 2<<10)))
	}
	library, trigger := compileSlowDisk(t), filepath.Join(c.Dir, "slow")
	c.Keepers().Kill()
	// It is alone, or it would give way for its slow disk.
	keeper[0].Env = []string{"LD_PRELOAD=" + library, "SLOW_DISK_WHILE=" + trigger}
	must(t, keeper.Start())
	must(t, c.AwaitInService(c.Acceptors().And(keeper...)))
	must(t, putPatiently(t, client, "other", ""))
	must(t, os.WriteFile(trigger+".new", fmt.Append(nil, read.Milliseconds(), 0, 0), 0o600))
	must(t, os.Rename(trigger+".new", trigger))
	began := time.Now()
	_, err := client.Txn(patiently(t)).If(checks...).Then(clientv3.OpPut("summary", "")).Commit()
	t.Logf("it took %v", time.Since(began))
	must(t, err)
	if time.Since(began) < timeout/4 {
		t.Error("the records were not read from the disk, so this tests nothing")
	}
}
