package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// The commits whose fixtures are in testdata/. They wrote data formats v8, v9 and v10.
var releases = []string{"a8e91248", "695f1ae6", "0d697c23"}

var host *Host

func TestMain(m *testing.M) {
	var err error
	if host, err = NewHost(); err != nil {
		log.Fatal(err)
	}
	defer host.Close()
	m.Run()
}

// Every node opens its folder, and keeps what is in it.
func TestOldFoldersOpen(t *testing.T) {
	eachFixture(t, func(c *trial) {
		c.serve(Nodes...)
		c.check(Keepers...)
		c.checkRights()
		c.write()
		c.End(syscall.SIGKILL, Nodes...) // with old and new files side by side
		c.serve(Nodes...)
		c.check(Keepers...)
		c.must(c.Administer("redeal"))
		c.upgrade()
		c.write()
		c.End(syscall.SIGTERM, Nodes...)
		c.serve(Nodes...)
		c.check(Keepers...)
		c.checkNothingWasDiscarded(Nodes...)
		c.must(c.Wipe(Keepers...))
		c.serve(Keepers...)
		c.check(Keepers[0])
	})
}

func TestEmptyKeepersRebuildFromOldShares(t *testing.T) {
	eachFixture(t, func(c *trial) {
		c.must(c.Wipe(Keepers...))
		c.serve(Nodes...)
		c.write()
		c.check(Keepers...)
		c.checkNothingWasDiscarded(Acceptors...)
	})
}

func TestRecoverReadsOldFolders(t *testing.T) {
	eachFixture(t, func(c *trial) {
		c.recover(Acceptors...)
		c.write()
		c.check(Keepers...)
	})
}

// What keepers deal from their old folders must fit the shares that the old release dealt.
func TestRefilledSharesCombineWithOldOnes(t *testing.T) {
	eachFixture(t, func(c *trial) {
		c.serve(Nodes...)
		c.must(c.Wipe("acceptor-2", "acceptor-7"))
		c.serve(Nodes...)
		c.write()
		c.check(Keepers[0])
		c.serve(Nodes...)
		time.Sleep(time.Second) // for the last slots to reach the acceptors outside their quorum
		c.End(syscall.SIGTERM, Nodes...)
		c.checkNothingWasDiscarded(Nodes...)
		c.recover("acceptor-2", "acceptor-4", "acceptor-7")
		c.check(Keepers[0])
	})
}

// Each node is killed at its first change to the disk, then at the second of its next start, and so on.
func TestKillsDuringTheFirstStart(t *testing.T) {
	eachFixture(t, func(c *trial) {
		kills := 0
		for change := 1; change <= 48; change += 1 + change/16 {
			c.Env = []string{fmt.Sprint("SHIM_KILL_AT=", change)}
			c.must(c.Start(Nodes...))
			deadline := time.Now().Add(300 * time.Millisecond)
			for _, node := range Nodes {
				for c.Running(node) && time.Now().Before(deadline) {
					time.Sleep(5 * time.Millisecond)
				}
				if !c.Running(node) {
					if state := c.processes[node].ProcessState; state.Exited() {
						c.Fatalf("%s ended by itself (%v):\n%s", node, state, c.Log(node))
					}
					kills++
				}
			}
			c.End(syscall.SIGKILL, Nodes...)
		}
		if kills < len(Nodes) {
			c.Errorf("the shim killed only %d processes", kills)
		}
		c.Env = nil
		c.serve(Nodes...)
		c.write()
		c.check(Keepers...)
		c.checkNothingWasDiscarded(Nodes...)
	})
}

// The steps of CHANGELOG.md for 0.2.0 that follow the start: a file of format 3, and new certificates.
func TestTheChangelogsStepsWork(t *testing.T) {
	c := unpack(t, "testdata/a8e91248/odd-settings.tar.xz")
	c.serve(Nodes...)
	if c.Administer("plan") == nil {
		t.Error("`plan` did not point out the odd settings")
	}
	c.must(Shell(`sed -i -E -e 's/^format = 2/format = 3/; s/index_cache_bytes/cache_bytes/; s/6000m/100h/; s|, "p/\*/"||' \
		-e 's/^name = "(provider-.)"$/&\nprovider = "\1"/' "$1"`, c.Config()))
	c.must(c.Administer("plan"))
	c.must(c.Administer("apply"))
	c.must(c.Administer(append([]string{"cert", "issue"}, Nodes...)...))
	c.must(c.HandOut(Nodes...))
	time.Sleep(2 * time.Second) // a node takes new files within a second
	c.must(c.Administer(append([]string{"cert", "revoke", "--earlier"}, Nodes...)...))
	c.write()
	c.End(syscall.SIGTERM, Nodes...)
	c.serve(Nodes...)
	c.check(Keepers...)
	c.checkRights()
	c.checkNothingWasDiscarded(Nodes...)
}

// The other tests would pass with nodes that threw their folders away, but for this check.
func TestDiscardedDataIsNoticed(t *testing.T) {
	c := unpack(t, "testdata/a8e91248/stopped.tar.xz")
	harmed := []string{"keeper-2", "acceptor-3"}
	for _, node := range harmed {
		c.must(Shell(`for file in $(find "$1" -name '*.segment'); do
			dd if=/dev/zero of="$file" bs=1 seek=5000 count=2000 conv=notrunc; done`, c.Data(node)))
	}
	c.serve(Nodes...)
	c.check(Keepers...)
	for _, node := range harmed {
		for deadline := time.Now().Add(cluster.Patience); !discarding.MatchString(c.Log(node)); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s was damaged, and its log does not match %v:\n%s", node, discarding, c.Log(node))
			}
		}
	}
}

type trial struct {
	*testing.T
	*Site
	ledger *Ledger
	seed   uint64
}

func eachFixture(t *testing.T, test func(*trial)) { eachFixtureOf(t, releases, test) }

func eachFixtureOf(t *testing.T, releases []string, test func(*trial)) {
	t.Parallel()
	for _, release := range releases {
		archives, _ := filepath.Glob("testdata/" + release + "/*.tar.xz")
		if len(archives) == 0 {
			t.Fatal("no fixtures of", release)
		}
		for _, archive := range archives {
			t.Run(release+"-"+strings.TrimSuffix(filepath.Base(archive), ".tar.xz"), func(t *testing.T) { test(unpack(t, archive)) })
		}
	}
}

func unpack(t *testing.T, archive string) *trial {
	t.Parallel()
	site, ledger, err := host.Unpack(archive, cluster.Binary())
	if err != nil {
		t.Fatal(err)
	}
	return adopt(t, site, ledger)
}

// adopt ends the site with the test.
func adopt(t *testing.T, site *Site, ledger *Ledger) *trial {
	t.Cleanup(func() {
		site.End(syscall.SIGKILL, Nodes...)
		if t.Failed() {
			t.Logf("logs and data are kept in %s", site.Dir)
		} else if err := os.RemoveAll(site.Dir); err != nil {
			t.Error(err)
		}
	})
	return &trial{t, site, ledger, 100}
}

func (c *trial) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *trial) serve(nodes ...string) {
	c.Helper()
	c.must(c.Serve(nodes...))
}

func (c *trial) check(keepers ...string) {
	c.Helper()
	c.must(c.ledger.Check(c.Site, keepers...))
}

func (c *trial) upgrade() {
	c.Helper()
	c.must(c.Administer("upgrade"))
	c.serve()
}

// write overwrites and deletes old records, and adds some.
func (c *trial) write() {
	c.Helper()
	c.seed++
	writer, err := NewWriter(c.Site, c.ledger, c.seed)
	c.must(err)
	defer writer.Close()
	c.must(writer.Write(24))
}

// checkRights uses the old bundles of two clients.
func (c *trial) checkRights() {
	c.Helper()
	get := func(holder, key string, patience time.Duration) error {
		client, err := c.Client(holder, Keepers...)
		c.must(err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		_, err = client.Get(ctx, key)
		return err
	}
	c.must(get("clinic", "p/0/01", cluster.Patience))
	if err := get("clinic", "p/1/01", cluster.Patience); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		c.Errorf("a read beyond the client's rights: %v", err)
	}
	if get("revoked", "p/0/01", time.Second) == nil {
		c.Error("a revoked client was served")
	}
}

var discarding = regexp.MustCompile(`(?m)^.*(only a cache|refilled|damaged|panicked|it is no spare).*$`)

func (c *trial) checkNothingWasDiscarded(nodes ...string) {
	c.Helper()
	for _, node := range nodes {
		if line := discarding.FindString(c.Log(node)); line != "" {
			c.Errorf("%s: %s", node, line)
		}
	}
}

// recover puts the cluster that is salvaged from these folders in the old one's place, and starts it.
func (c *trial) recover(acceptors ...string) {
	c.Helper()
	arguments := []string{"recover", "--into", c.Dir + "/salvaged"}
	for _, acceptor := range acceptors {
		arguments = append(arguments, c.Data(acceptor))
	}
	c.must(c.Administer(arguments...))
	c.must(Shell(`cd "$1" && mkdir lost && mv admin machines lost && mv salvaged admin`, c.Dir))
	c.must(c.Administer("cert", "issue", "--all"))
	c.must(c.HandOut(Nodes...))
	c.must(Shell(`cd "$1/admin/data" && for keeper in *; do mv "$keeper" "$1/machines/$keeper/data"; done`, c.Dir))
	c.serve(Nodes...)
	c.must(c.ledger.CheckSalvaged(c.Site, Keepers[0]))
}
