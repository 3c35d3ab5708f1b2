// A sound segment of another log lands in a keeper's folder.

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// The file is another cluster's, as after a slip with the backups. Nothing of the keeper's own is
// overwritten, and the file lies before the last checkpoint, where a start reads nothing.
func TestStraySegmentLosesNoRecord(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{
		"segment_bytes": "512KiB", "log_bytes_floor": "64MiB", "history_bytes": "256KiB"}})
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	victim, others := c.Keepers()[:1], c.Keepers()[1:]
	saved := 0
	for ; saved < 6000; saved += 100 {
		indexSave(t, client, "record/", saved, 100, 1100)
	}
	must(t, c.AwaitHealthy())
	victim.Kill()

	// A serial number that is in use would give it away.
	own, serial := strayNewestSegment(victim[0])
	name, content := straySegmentAfter(t, serial)
	must(t, os.WriteFile(filepath.Join(filepath.Dir(own), name), content, 0o600))

	others.Kill()
	must(t, errors.Join(victim.Start(), c.AwaitInService(c.Nodes.Except(others...)), others.Start(), c.AwaitHealthy()))
	details, err := c.Details()
	must(t, err)
	for goal := details[victim[0].Name].Committed; details[victim[0].Name].Trim <= goal; {
		for range 20 {
			indexSave(t, client, "other/", 0, 100, 900)
		}
		details, err = c.Details()
		must(t, err)
	}

	must(t, errors.Join(c.Keepers().Wipe(), c.Keepers().Start(), c.AwaitHealthy()))
	if found := indexCount(t, c, victim[0]); found != saved {
		t.Errorf("rebuilt from the acceptors, %s has %d of %d records", victim[0], found, saved)
	}
}

// straySegmentAfter fills a segment with each slot of a new cluster, until one has a higher serial number.
func straySegmentAfter(t *testing.T, serial int) (name string, content []byte) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"segment_bytes": "256KiB"}})
	defer c.Nodes.Kill()
	leader, err := c.Leader()
	must(t, err)
	client := connect(t, c, leader)
	for first := 0; ; first += 100 {
		indexSave(t, client, "stray/", first, 100, 900)
		time.Sleep(20 * time.Millisecond)
		if path, newest := strayNewestSegment(leader); newest > serial+2 {
			content, err := os.ReadFile(path)
			must(t, err)
			return filepath.Base(path), content
		}
	}
}

// strayNewestSegment leaves out the open one.
func strayNewestSegment(keeper *cluster.Node) (path string, serial int) {
	for _, file := range keeper.Files() {
		var first, end, number int
		_, err := fmt.Sscanf(filepath.Base(file.Path), "%d-%d.%d.", &first, &end, &number)
		if err == nil && filepath.Ext(file.Path) == ".segment" && number >= serial {
			path, serial = file.Path, number
		}
	}
	return path, serial
}
