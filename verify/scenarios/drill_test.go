package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

// It follows "All machines are lost" in docs/operations/recovery.md.
func TestANewOperatorNeedsOnlyTheBackupAndItsKey(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, "_shards"), func(t *testing.T) {
			t.Parallel()
			vault, old := t.TempDir(), deploy(t, deploymentOptions{shards: shards})
			place, key := filepath.Join(vault, "backup"), "--key-file="+filepath.Join(vault, "backup.key")
			records, pharmacy := old.ledger(20), filepath.Join("bundles", "pharmacy")
			client := old.client(filepath.Join(old.admin, pharmacy))
			old.check(records.writeAll(client, cluster.Patience))
			old.must("backup", "--to", place+"-stale", key)
			old.must("backup", "--to", place, key)

			const ward = "\n[[client]]\nname = \"ward\"\nread = [\"patient/\"]\n"
			old.edit(func(text string) string { return text + ward })
			old.must("apply")
			old.must("erase", "--prefix=patient/7/", "--yes", "--no-wait")
			records.allowed[7] = []int{0}
			old.check(records.readAll(client, cluster.Patience))
			calls := old.calls("pharmacy")
			old.must("backup", "--to", place, key, "--full", "--keep=0s")
			for name := range old.machines {
				old.kill(name)
			}
			old.check(os.RemoveAll(old.root))

			d := deploy(t, deploymentOptions{shards: min(shards, 2)})
			if former, err := d.program("backup", "--show-config", "--to", place, key); err != nil || !strings.Contains(former, `name = "ward"`) {
				t.Fatalf("the backup lacks the last cluster.toml (%v):\n%s", err, former)
			}
			if said := d.must("restore", "--from", place, key); !strings.Contains(said, "lacks 1 client of the old one: ward") {
				t.Fatalf("the missing client is not named:\n%s", said)
			}
			if found := d.calls("pharmacy"); len(calls) < 40 || !slices.Equal(found, calls) {
				t.Fatalf("the audit trail has %d calls, and had %d", len(found), len(calls))
			}
			d.must("audit", "--verify")
			d.must("restore", "--from", place+"-stale", key, "--prefix=patient/", "--yes")
			client = d.client(filepath.Join(d.admin, pharmacy))
			d.check(records.readAll(client, cluster.Patience))
			d.check(records.writeAll(client, cluster.Patience))
			d.must("backup", "--to", place+"-new", key)
		})
	}
}

// calls are a client's lines in the audit trail, sorted, once every keeper has stored its own.
func (d *deployment) calls(client string) []string {
	var said string
	d.within(cluster.Patience, func() bool {
		said = d.must("audit", "--client", client)
		return !strings.Contains(said, "may be missing")
	})
	return slices.Sorted(strings.Lines(said))
}
