package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"blindlog/verify/cluster"
)

// TG2. Five folders that were read whole have three shares of every acknowledged write. Four may not.
func TestRecoverTakesNoFailedReadForAMissingShare(t *testing.T) {
	library, c := badSectorLibrary(t), cluster.ForTest(t, cluster.Options{})
	indexSave(t, connect(t, c, c.Keepers()[0]), "patient/", 0, 10, 100)
	must(t, c.AwaitHealthy())
	c.Nodes.Kill()
	segments, err := filepath.Glob(filepath.Join(c.Acceptors()[0].Data(), "shard-0", "*.segment"))
	if err != nil || len(segments) == 0 {
		t.Fatalf("there is no segment: %v", err)
	}
	var stat syscall.Stat_t
	sector := filepath.Join(t.TempDir(), "sector")
	must(t, syscall.Stat(segments[0], &stat))
	must(t, os.WriteFile(sector, fmt.Append(nil, stat.Ino, 4096), 0o600))
	for count, words := range map[int]string{5: "acknowledged writes could be missing", 7: "up to revision"} {
		disk, link := t.TempDir(), filepath.Join(t.TempDir(), "new")
		must(t, os.Symlink(disk, link))
		command := exec.Command(cluster.Binary(), "recover", "--config", c.Config(), "--into", link)
		command.Env = append(os.Environ(), "LD_PRELOAD="+library, "BAD_SECTOR="+sector)
		for _, acceptor := range c.Acceptors()[:count] {
			command.Args = append(command.Args, acceptor.Data())
		}
		if said, err := command.CombinedOutput(); (err == nil) != (count == 7) || !strings.Contains(string(said), words) {
			t.Errorf("from %d folders it ended with %v: %s", count, err, said)
		}
		// TL9
		if left, err := os.ReadDir(link); err != nil || (len(left) > 0) != (count == 7) {
			t.Errorf("from %d folders it left %v behind the link: %v", count, left, err)
		}
	}
}
