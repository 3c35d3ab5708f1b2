package scenarios

import (
	"os"
	"testing"

	"blindlog/verify/cluster"
)

// The folder holds nothing of theirs.
func TestKeepersOutliveTheirWorkingDirectory(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"segment_bytes": "512KiB", "log_bytes_floor": "4MiB", "history_bytes": "256KiB"}})
	c.Keepers().Kill()
	folder := t.TempDir()
	for _, keeper := range c.Keepers() {
		keeper.WorkingDirectory = folder
	}
	must(t, c.Keepers().Start())
	must(t, c.AwaitHealthy())
	must(t, os.Remove(folder))

	// Enough small records for a pass, after which the index makes a new tree.
	client := connect(t, c, c.Keepers()[0])
	for range 300 {
		indexSave(t, client, "record/", 0, 100, 800)
	}
	if quit := c.Keepers().Where((*cluster.Node).Quit); len(quit) > 0 {
		t.Error(quit, "have stopped")
	}
}
