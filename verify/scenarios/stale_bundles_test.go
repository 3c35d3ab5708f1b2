package scenarios

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoCommandSucceedsAndLeavesABundleStale(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	read := func(path ...string) string {
		text, err := os.ReadFile(filepath.Join(path...))
		d.check(err)
		return string(text)
	}
	backup := filepath.Join(d.root, "backup")
	d.copy(d.admin, backup)

	stray, before := filepath.Join(d.admin, "bundles", "acceptor-7", "pki", "mine.key"), read(d.config())
	d.check(os.WriteFile(stray, []byte(strings.Repeat("ab", 32)), 0o600))
	replace := []string{"replace", "--node", "acceptor-7", "--address", d.peerAddress(47)}
	if output, err := d.try(replace...); err == nil || !strings.Contains(output, "mine.key") || read(d.config()) != before {
		t.Errorf("the command did not refuse before it acted:\n%s", output)
	}
	d.check(os.Remove(stray))
	d.must(replace...)

	d.admin = backup
	d.must("fetch")
	if !strings.Contains(read(backup, "bundles", "keeper-1", "cluster.toml"), d.peerAddress(47)) {
		t.Error("fetch left a bundle as it was")
	}
}

func TestAFileThatAKilledCommandLeftStopsNoOther(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{noStart: true})
	d.check(os.WriteFile(filepath.Join(d.admin, "pki", "issued", "keeper-2", ".tmpAAAAAA"), nil, 0o600))
	d.must("cert", "issue", "keeper-2")
}

// With several shards, it may be the only holder of its share number in one of them.
func TestACancelledAcceptorIsToBeKeptRunning(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.must("replace", "--node", "acceptor-7", "--address", d.peerAddress(37))
	if said := d.must("replace", "--node", "acceptor-7", "--cancel"); !strings.Contains(said, "Keep its replacement running") {
		t.Error(said)
	}
}
