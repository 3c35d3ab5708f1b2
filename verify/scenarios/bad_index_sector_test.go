package scenarios

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// A sector in the middle of a table cannot be read. The keeper meets it as it starts, or else while
// it runs, in a read or a merge. It must refill its store, and not stop.
func TestABadSectorInATableOfTheIndexIsRepaired(t *testing.T) {
	library := badSectorLibrary(t)
	for _, when := range []string{"start", "read", "merge"} {
		t.Run(when, func(t *testing.T) {
			c, keeper, saved := harmedIndexFill(t)
			victim, trigger := cluster.Nodes{keeper}, filepath.Join(t.TempDir(), "sector")
			victim.Kill()
			keeper.Env = append(keeper.Env, "LD_PRELOAD="+library, "BAD_SECTOR="+trigger)
			if when != "start" {
				must(t, errors.Join(victim.Start(), c.AwaitHealthy()))
			}
			// While it is open, no other file gets its inode.
			table, err := os.Open(indexTables(keeper)[0])
			must(t, err)
			defer table.Close()
			var stat syscall.Stat_t
			must(t, syscall.Fstat(int(table.Fd()), &stat))
			must(t, errors.Join(os.WriteFile(trigger+".new", fmt.Append(nil, stat.Ino, stat.Size/2), 0o600), os.Rename(trigger+".new", trigger)))

			switch when {
			case "start":
				must(t, victim.Start())
			case "merge":
				client := connect(t, c, c.Keepers().Except(keeper)[0])
				for deadline := time.Now().Add(cluster.Patience); stat.Nlink > 0 && !keeper.Quit() && time.Now().Before(deadline); {
					indexSave(t, client, "other/", 0, 100, 900)
					must(t, syscall.Fstat(int(table.Fd()), &stat))
				}
			}
			harmedIndexCheck(t, c, saved)
			if keeper.Quit() {
				t.Errorf("%v has stopped: %s", keeper, crowdedLastLine(keeper))
			}
		})
	}
}

func badSectorLibrary(t *testing.T) string {
	library := filepath.Join(t.TempDir(), "bad_sector.so")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-pthread", "-o", library, "testdata/bad_sector.c").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, output)
	}
	return library
}
