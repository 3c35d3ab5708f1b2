// A keeper's index is harmed while it runs, or cannot be read.

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// harmedIndexFill saves records until the keeper's index has two tables of them.
func harmedIndexFill(t *testing.T) (c *cluster.Cluster, leader *cluster.Node, saved int) {
	c = cluster.ForTest(t, cluster.Options{Tuning: map[string]any{
		"segment_bytes": "256KiB", "log_bytes_floor": "64MiB", "history_bytes": "256KiB"}})
	leader, err := c.Leader()
	must(t, err)
	client := connect(t, c, leader)
	for ; len(indexTables(leader)) < 2; saved += 100 {
		indexSave(t, client, "record/", saved, 100, 1100)
		time.Sleep(50 * time.Millisecond)
	}
	return c, leader, saved
}

func harmedIndexCheck(t *testing.T, c *cluster.Cluster, saved int) {
	must(t, c.AwaitHealthy())
	for _, keeper := range c.Keepers() {
		if found := indexCount(t, c, keeper); found != saved {
			t.Errorf("%s answers with %d of %d records", keeper, found, saved)
		}
	}
}

// The leader's open file stays as it was, and it is the next merge that meets the wrong one.
func TestIndexHarmedUnderARunningLeader(t *testing.T) {
	t.Parallel()
	c, leader, saved := harmedIndexFill(t)
	tables := indexTables(leader)
	content, err := os.ReadFile(tables[1])
	must(t, err)
	wrong := filepath.Join(filepath.Dir(tables[0]), "..", "wrong")
	must(t, errors.Join(os.WriteFile(wrong, content, 0o600), os.Rename(wrong, tables[0])))

	client, err := c.Client()
	must(t, err)
	defer client.Close()
	for range 80 {
		indexSave(t, client, "other/", 0, 100, 900)
	}
	harmedIndexCheck(t, c, saved)
}

// Reading a process's memory at address 0 fails as a bad sector does.
func TestUnreadableIndexIsRefilled(t *testing.T) {
	t.Parallel()
	c, leader, saved := harmedIndexFill(t)
	current := filepath.Join(filepath.Dir(indexTables(leader)[0]), "..", "current")
	victim := cluster.Nodes{leader}
	victim.Kill()
	must(t, errors.Join(os.Remove(current), os.Symlink("/proc/self/mem", current), victim.Start()))
	harmedIndexCheck(t, c, saved)
}
