// A cluster that has lived. Commands that pass on a new one have failed on such a one.

package upgrade

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// In a cluster with shards, these hold the second one's last three shares.
var newcomers = []string{"acceptor-8", "acceptor-9", "acceptor-10"}

type lived struct {
	*trial
	// Without these the last shard has no quorum, and any other keeps its own.
	lastQuorum []string
}

// eachLived begins with the folders of 0.1.0, with and without shards. They are upgraded, written to, erased
// in, cleaned and trimmed, and every keeper has been killed.
func eachLived(t *testing.T, test func(*lived)) {
	t.Parallel()
	for _, fixture := range []string{"stopped", "shards"} {
		t.Run(fixture, func(t *testing.T) {
			c := &lived{unpack(t, "testdata/a8e91248/"+fixture+".tar.xz"), Acceptors[4:]}
			t.Cleanup(func() { c.End(syscall.SIGKILL, newcomers...) })
			c.serve(Nodes...)
			c.without([]string{"acceptor-4"}, func() { c.refuses("speaks protocol", "acceptor-4 does not say", "upgrade") })
			c.says("speaks protocol", "upgrade")
			c.serve()
			c.write()
			c.eachOther(func(client *clientv3.Client, key string) { c.do(client, clientv3.OpPut(key, key)) })
			c.eraseSome()
			c.must(c.Administer("redeal"))
			for _, keeper := range Keepers {
				c.without([]string{keeper}, func() { c.serve() })
			}
			if fixture == "shards" {
				c.moveSecondShard()
			}
			c.write()
			test(c)
			c.check(Keepers[0])
			c.checkOthers()
		})
	}
}

func (c *lived) checkOthers() {
	c.eachOther(func(client *clientv3.Client, key string) {
		if found := c.do(client, clientv3.OpGet(key)).Get().Kvs; len(found) != 1 || string(found[0].Value) != key {
			c.Errorf("%s holds %v", key, found)
		}
	})
}

// moveSecondShard also sees that `rebalance` waits for the last of the newcomers.
func (c *lived) moveSecondShard() {
	text, err := os.ReadFile(c.Config())
	c.must(err)
	const former = `"acceptor-5", "acceptor-6", "acceptor-7"`
	at := strings.LastIndex(string(text), former)
	edited := fmt.Sprintf(`%s"%s"%s`, text[:at], strings.Join(newcomers, `", "`), text[at+len(former):])
	for i, zone := range []string{"provider-b", "provider-b", "provider-c"} {
		const table = "\n[[node]]\nname = %q\nrole = \"acceptor\"\nzone = %q\naddress = \"127.0.8.%d:7002\"\nshare = %d\n"
		edited += fmt.Sprintf(table, newcomers[i], zone, 35+i, 5+i)
	}
	c.must(os.WriteFile(c.Config(), []byte(edited), 0o644))
	c.must(c.Administer("apply", "--yes"))
	c.must(c.Administer(append([]string{"cert", "issue"}, newcomers...)...))
	c.must(c.HandOut(newcomers...))
	c.must(c.Start(newcomers[:2]...))
	rebalance := c.begin("rebalance", "--yes")
	rebalance.holdsBack("spread evenly", "shard 1: ", func() { c.must(c.Start(newcomers[2])) })
	c.serve()
	c.lastQuorum = newcomers
}

// eachOther visits keys of so many partitions that each shard has some. The ledger's all lie in the first.
func (c *lived) eachOther(visit func(client *clientv3.Client, key string)) {
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	for partition := range 16 {
		visit(client, fmt.Sprintf("other/%d/note", partition))
	}
}

// eraseSome erases new records in every shard.
func (c *lived) eraseSome() {
	c.eachOther(func(client *clientv3.Client, key string) { c.do(client, clientv3.OpPut("erased-"+key, key)) })
	c.says("Erased 16 records", "erase", "--yes", "--no-wait", "--prefix", "erased-other/")
}

func (c *lived) without(nodes []string, meanwhile func()) {
	c.End(syscall.SIGKILL, nodes...)
	meanwhile()
	c.serve(nodes...)
}

func (c *lived) run(arguments ...string) (string, error) {
	return c.Site.Run(slices.Concat(arguments, []string{"--config", c.Config()})...)
}

func (c *lived) says(claim string, arguments ...string) string {
	c.Helper()
	said, err := c.run(arguments...)
	if err != nil || !strings.Contains(said, claim) {
		c.Fatalf("%v does not say %q (%v): %s", arguments, claim, err, said)
	}
	return said
}

// refuses requires a failure that names `cause`, and no `claim`.
func (c *lived) refuses(claim, cause string, arguments ...string) {
	c.Helper()
	if said, err := c.run(arguments...); err == nil || strings.Contains(said, claim) || !strings.Contains(said, cause) {
		c.Fatalf("%v should fail with %q, and not say %q (%v): %s", arguments, cause, claim, err, said)
	}
}

// A running command, whose output can be read.
type running struct {
	*lived
	name string
}

func (c *lived) begin(arguments ...string) running {
	name := "command-" + arguments[0]
	c.must(c.launch(name, slices.Concat(arguments, []string{"--config", c.Config()})...))
	c.Cleanup(func() { c.End(syscall.SIGKILL, name) })
	return running{c, name}
}

// awaitMore waits until it says `words` once more, or has ended.
func (r running) awaitMore(words string) {
	count := strings.Count(r.Log(r.name), words)
	r.await(func() bool { return strings.Count(r.Log(r.name), words) > count })
}

func (r running) await(isOver func() bool) {
	for deadline := time.Now().Add(cluster.Patience); r.Running(r.name) && !isOver(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("%s does not get on:\n%s", r.name, r.Log(r.name))
		}
	}
}

// holdsBack requires a report of `progress` and no `claim`, and then success once `release` has run.
func (r running) holdsBack(claim, progress string, release func()) {
	r.Helper()
	r.awaitMore(progress)
	if said := r.Log(r.name); !r.Running(r.name) || strings.Contains(said, claim) {
		r.Fatalf("%s did not wait before it said %q:\n%s", r.name, claim, said)
	}
	release()
	r.await(func() bool { return false })
	if said := r.Log(r.name); !r.processes[r.name].ProcessState.Success() || !strings.Contains(said, claim) {
		r.Fatalf("%s did not end with %q:\n%s", r.name, claim, said)
	}
	r.End(syscall.SIGKILL, r.name)
}
