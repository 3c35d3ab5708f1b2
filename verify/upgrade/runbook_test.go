// The recipes of docs/operations/recovery.md, as they are written there.

package upgrade

import (
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// As in the fixture `features`.
const twoShards = "shards = 2\nspread = [\"p/\"]"

// madeAndUpgraded gives the recipe a cluster that `init` has made, and one of 0.2.0 after `upgrade`.
func madeAndUpgraded(t *testing.T, recipe func(*trial)) {
	t.Parallel()
	t.Run("made", func(t *testing.T) {
		t.Parallel()
		c := setUp(t, time.Now())
		c.readAfresh()
		c.write()
		recipe(c)
	})
	t.Run("upgraded", func(t *testing.T) {
		c := unpack(t, "testdata/695f1ae6/features.tar.xz")
		c.serve(Nodes...)
		c.upgrade()
		c.write()
		recipe(c)
	})
}

func setUp(t *testing.T, now time.Time) *trial {
	site, err := host.NewSite(cluster.Binary(), now)
	if err != nil {
		t.Fatal(err)
	}
	c := adopt(t, site, nil)
	c.must(c.Init(twoShards, false))
	c.must(c.HandOut(Nodes...))
	c.serve(Nodes...)
	return c
}

func (c *trial) readAfresh() {
	read, err := ReadAll(c.Site, Keepers[0])
	c.must(err)
	c.ledger = &Ledger{Read: read}
}

// values are the digests of all present records.
func (c *trial) values() map[string]string {
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	values := map[string]string{}
	for _, partition := range Partitions {
		for key, record := range recordsOf(c.do(client, clientv3.OpGet(partition, clientv3.WithPrefix())).Get()) {
			values[key] = record.Value
		}
	}
	return values
}

func (c *trial) requireValues(right map[string]string) {
	c.Helper()
	if found := c.values(); len(right) == 0 || !maps.Equal(found, right) {
		c.Fatalf("the records are %v, and were %v", found, right)
	}
}

func (c *trial) backUp() { c.must(c.Administer(append([]string{"backup"}, c.Backup("--to")...)...)) }

func TestTheRunbookUndoesAMistake(t *testing.T) {
	madeAndUpgraded(t, func(c *trial) {
		c.backUp()
		right := c.values()
		// Only a write that was acknowledged a second before the time is sure to be included.
		time.Sleep(1100 * time.Millisecond)
		before := c.Now().Format(time.RFC3339Nano)
		time.Sleep(10 * time.Millisecond)
		c.write()
		c.backUp()
		c.must(c.Administer(append([]string{"restore", "--prefix=p/", "--at", before, "--yes"}, c.Backup("--from")...)...))
		c.requireValues(right)
	})
}

func TestTheRunbookReplacesAllMachines(t *testing.T) {
	madeAndUpgraded(t, func(old *trial) {
		old.backUp()
		right := old.values()
		old.End(syscall.SIGKILL, Nodes...)
		former, err := old.Site.Run(append([]string{"backup", "--show-config"}, old.Backup("--to")...)...)
		if old.must(err); !strings.Contains(former, `spread = ["p/"]`) || strings.Count(former, "[[shard]]") != 2 {
			old.Fatalf("the backup does not tell the layout:\n%s", former)
		}
		c := setUp(old.T, old.Now())
		c.must(c.Administer(append([]string{"restore"}, old.Backup("--from")...)...))
		c.requireValues(right)
		c.must(c.Administer("audit", "--verify"))
		c.readAfresh()
		c.write()
		c.check(Keepers[0])
		c.backUp()
	})
}

func TestTheRunbookReplacesBothSites(t *testing.T) {
	madeAndUpgraded(t, func(c *trial) {
		c.loseBothSites()
		c.replaceKeepers()
		c.must(c.Administer("apply"))
		c.replaceSitesAcceptors()
	})
}

func TestTheRunbookReplacesBothSitesAndTheAdministratorsFolder(t *testing.T) {
	madeAndUpgraded(t, func(c *trial) {
		c.awaitStoredConfiguration("acceptor-3")
		c.loseBothSites()
		c.must(Shell(`cd "$1" && mv admin lost && mkdir -p admin/pki && cp lost/pki/signing.key lost/pki/shard.key admin/pki &&
			{ echo 'spread = ["p/"]'; cat machines/acceptor-3/cluster.toml; } > admin/cluster.toml`, c.Dir))
		c.must(c.Administer("fetch", "--stored", c.Data("acceptor-3")+"/directory"))
		c.must(c.Administer("cert", "new-authority"))
		c.must(c.Administer("cert", "issue", "--all"))
		c.must(c.HandOut(Acceptors[2:]...))
		c.replaceKeepers()
		c.must(c.Administer("fetch"))
		c.must(c.Administer("apply"))
		c.must(c.Administer("cert", "issue", "client"))
		c.replaceSitesAcceptors()
	})
}

// Acceptors are told the first configuration just after it commits, and no write waits for that.
func (c *trial) awaitStoredConfiguration(acceptor string) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if stored, _ := os.ReadFile(c.Data(acceptor) + "/directory"); strings.Contains(string(stored), "public_key") {
			return
		} else if time.Since(began) > 5*time.Second {
			c.Fatalf("%s has stored no configuration", acceptor)
		}
	}
}

func (c *trial) loseBothSites() {
	lost := append(Acceptors[:2:2], Keepers...)
	c.End(syscall.SIGKILL, lost...)
	for _, node := range lost {
		c.must(os.RemoveAll(c.Machine(node)))
		delete(c.processes, node)
	}
}

// Successors take the old addresses.
func (c *trial) replaceKeepers() {
	for i, keeper := range Keepers {
		host := fmt.Sprint("127.0.8.", i+1)
		c.must(c.Administer("replace", "--node", keeper, "--old-is-dead", "--address", host+":7002", "--client", host+":7001"))
	}
	c.must(c.HandOut(Keepers...))
	c.serve(Keepers...)
}

func (c *trial) replaceSitesAcceptors() {
	for i, acceptor := range Acceptors[:2] {
		c.must(c.Administer("replace", "--node", acceptor, "--old-is-dead", "--address", fmt.Sprintf("127.0.8.1%d:7002", i+1)))
		c.must(c.HandOut(acceptor))
		c.serve(acceptor)
	}
	c.write()
	c.check(Keepers...)
}

// Also "The cluster waits for dead acceptors". Only the refilled ones are left to show that they are full.
func TestTheRunbookRefillsThreeLostDisksAndRecovers(t *testing.T) {
	madeAndUpgraded(t, func(c *trial) {
		lost := []string{"acceptor-3", "acceptor-5", "acceptor-7"}
		c.must(c.Wipe(lost...))
		c.serve(lost...)
		c.check(Keepers[0])
		c.End(syscall.SIGTERM, Nodes...)
		c.recover(lost...)
		c.write()
		c.check(Keepers...)
		c.must(c.Administer("backup", "--to", c.Dir+"/later", "--key-file", c.Dir+"/later.key"))
	})
}
