package scenarios

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"blindlog/verify/cluster"
)

// AD1.
func TestAKeyringThatCannotBeReadIsLeftAlone(t *testing.T) {
	startWithAnUnreadable(t, "*.keyring")
}

func TestADirectoryThatCannotBeReadIsLeftAlone(t *testing.T) {
	startWithAnUnreadable(t, "directory")
}

func startWithAnUnreadable(t *testing.T, pattern string) {
	t.Parallel()
	const keeper = "keeper-1"
	d := deploy(t, deploymentOptions{})
	var files []string
	d.within(cluster.Patience, func() bool {
		files, _ = filepath.Glob(d.folder(keeper, "data", keeper, pattern))
		return len(files) > 0
	})
	d.kill(keeper)
	before, err := os.ReadFile(files[0])
	d.check(err)
	var stat syscall.Stat_t
	d.check(syscall.Stat(files[0], &stat))
	trigger := filepath.Join(t.TempDir(), "sector")
	d.check(os.WriteFile(trigger, fmt.Append(nil, stat.Ino, 0), 0o600))

	d.environment = []string{"LD_PRELOAD=" + badSectorLibrary(t), "BAD_SECTOR=" + trigger}
	d.start(keeper)
	isReplaced := func() bool {
		after, err := os.ReadFile(files[0])
		return err != nil || !bytes.Equal(after, before)
	}
	d.within(cluster.Patience, func() bool { return !d.isRunning(keeper) || isReplaced() })
	if isReplaced() {
		t.Fatal("the file was replaced")
	}
	if said := d.lastWords(keeper, 5); !strings.Contains(said, "Input/output error") {
		t.Fatalf("it said: %s", said)
	}
	d.environment = nil
	d.start(keeper)
	d.awaitHealthy()
}
