package scenarios

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// Shard 1 is lost, so each keeper waits three seconds before it opens its client port. One of them
// leads shard 0 by then.
func TestAKeeperThatIsStoppedBeforeItsPortOpensHandsOver(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	time.Sleep(time.Second) // Keepers note ten times a second that a shard has begun.
	c.Nodes.Kill()
	for _, n := range c.Nodes {
		must(t, os.RemoveAll(filepath.Join(n.Data(), "shard-1")))
		must(t, os.Truncate(n.Log(), 0))
	}
	must(t, c.Nodes.Start())
	// Shard 1's store is the last to open, and then it dials.
	isOpen := func(n *cluster.Node) bool { return hasLogged(n, 1, "connected") }
	var leaders cluster.Nodes
	for began := time.Now(); len(leaders) == 0 || len(c.Keepers().Where(isOpen)) < 3; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > cluster.Patience {
			t.Fatal("nobody leads shard 0")
		}
		leaders = c.Keepers().Where(func(n *cluster.Node) bool { return hasLogged(n, 0, "leading") })
	}
	time.Sleep(500 * time.Millisecond) // It must hear of a successor.
	must(t, leaders[0].Stop(syscall.SIGTERM))
	// It may have lost the lead by itself.
	if !hasLogged(leaders[0], 0, "transferring leadership") && !hasLogged(leaders[0], 0, "stepping down") {
		log, _ := os.ReadFile(leaders[0].Log())
		t.Errorf("%s left without handing over:\n%s", leaders[0], log)
	}
}

// The files of shard 1's index are pipes with no writer, so no keeper gets that store open.
func TestAKeeperThatIsStoppedWhileItOpensAStoreHandsOver(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	c.Keepers().Kill()
	for _, n := range c.Keepers() {
		must(t, filepath.WalkDir(filepath.Join(n.Data(), "shard-1", "index"), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600))
		}))
		must(t, os.Truncate(n.Log(), 0))
	}
	must(t, c.Keepers().Start())
	var leaders cluster.Nodes
	for began := time.Now(); len(leaders) == 0 || len(c.Keepers().Where(func(n *cluster.Node) bool { return hasLogged(n, 0, "connected") })) < 3; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > cluster.Patience {
			t.Fatal("nobody leads shard 0")
		}
		leaders = c.Keepers().Where(func(n *cluster.Node) bool { return hasLogged(n, 0, "leading") })
	}
	time.Sleep(500 * time.Millisecond) // It must hear of a successor.
	leader, asked := leaders[0], time.Now()
	must(t, leader.Stop(syscall.SIGTERM))
	log, _ := os.ReadFile(leader.Log())
	switch took := time.Since(asked); {
	case hasLogged(leader, 1, "connected"):
		t.Errorf("%s opened shard 1, so this test shows nothing:\n%s", leader, log)
	case !hasLogged(leader, 0, "transferring leadership") && !hasLogged(leader, 0, "stepping down"):
		t.Errorf("%s left without handing over:\n%s", leader, log)
	case took > 5*time.Second:
		t.Errorf("%s took %v to stop", leader, took)
	}
}

func hasLogged(n *cluster.Node, shard int, message string) bool {
	log, _ := os.ReadFile(n.Log())
	return regexp.MustCompile(fmt.Sprintf(`\{shard=%d\}: \S+ %s`, shard, message)).Match(log)
}
