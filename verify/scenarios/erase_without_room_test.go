package scenarios

import (
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// TE2. No disk has a part of this reserve free.
func TestEraseSaysThatItWaitsForRoom(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.edit(func(text string) string {
		return strings.Replace(text, "\n[tuning]\n", "\n[tuning]\nreserve_bytes = '1PB'\n", 1)
	})
	d.must("apply", "--yes")
	for name := range d.machines {
		d.kill(name)
		d.install(name, name)
		d.start(name)
	}
	var said string
	patience := 3 * time.Second
	if !d.within(cluster.Patience, func() bool {
		patience *= 2
		said, _ = d.programWithin(patience, "erase", "--prefix", "patient/7/", "--yes", "--no-wait", "--config", d.config())
		return strings.Contains(said, "shard 0: low on space")
	}) {
		t.Fatalf("erase does not say what it waits for: %q", said)
	}
}
