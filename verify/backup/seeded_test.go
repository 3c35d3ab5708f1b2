package backup

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

var seeds = flag.Uint64("seeds", 1, "how many orders of an operator's commands to try")

// withClock gives the vault's commands a clock that is so far ahead.
func (v vault) withClock(ahead time.Duration) vault {
	library, file := filepath.Join(v.t.TempDir(), "clock.so"), filepath.Join(v.t.TempDir(), "clock")
	must(v.t, exec.Command("cc", "-shared", "-fPIC", "-o", library, "../scenarios/testdata/shifted_clock.c", "-ldl").Run())
	must(v.t, os.WriteFile(file, binary.NativeEndian.AppendUint64(nil, uint64(ahead/time.Second)), 0o600))
	v.env = []string{"LD_PRELOAD=" + library, "SHIFTED_CLOCK_FILE=" + file}
	return v
}

type record struct {
	value string
	lease int64
}

type model map[string]record

func (m model) remove(prefix string) {
	maps.DeleteFunc(m, func(key string, _ record) bool { return strings.HasPrefix(key, prefix) })
}

// A career is a cluster and its successors, with what they should hold now and at earlier times.
type career struct {
	site
	*rand.Rand
	vault   vault
	present model
	past    []snapshot
}

type snapshot struct {
	at       string
	records  model
	isPruned bool
}

func TestCommandsInAnyOrderLeaveWhatTheModelHas(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			c := &career{Rand: rand.New(rand.NewPCG(seed, 0)), present: model{}}
			c.t = t
			c.moveTo(c.emptySite())
			steps := []func(){c.erase, c.erase, c.deleteMany, c.prune, c.restorePrefix, c.restorePrefix, c.restoreAll, c.importAll}
			for _, step := range c.Perm(len(steps)) {
				c.write()
				c.backUp()
				t.Log("step", step)
				steps[step]()
				c.compare()
			}
			c.backUp()
			c.restoreAll()
			c.compare()
		})
	}
}

// harass may first kill a try of the command, or pause one until the next has ended.
func (c *career) harass(start func() *job) *job {
	if fault := c.IntN(3); fault > 0 {
		first := start()
		time.Sleep(time.Duration(c.IntN(300)) * time.Millisecond)
		if fault == 1 {
			first.kill()
		}
		_ = first.Process.Signal(syscall.SIGSTOP)
		defer func() {
			_ = first.Process.Signal(syscall.SIGCONT)
			<-first.ended.Done()
		}()
	}
	last := start()
	<-last.ended.Done()
	return last
}

func (c *career) emptySite() site {
	return startSite(c.t, cluster.Options{Shards: 2 + c.IntN(2), Tuning: map[string]any{"history_bytes": 1 << 30}})
}

func (c *career) moveTo(next site) {
	if c.Cluster != nil {
		c.Stop()
	}
	c.site, c.vault, c.past = next, newVault(c.t), nil
	c.vault.backUp(c.site).succeeds(upToDate)
}

func (c *career) compare() {
	found := model{}
	for _, it := range c.records("") {
		found[string(it.Key)] = record{string(it.Value), it.Lease}
	}
	if !maps.Equal(found, c.present) {
		c.t.Fatalf("the cluster has\n%.40v\nand should have\n%.40v", found, c.present)
	}
}

func (c *career) write() {
	lease := call(c.t, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) { return c.client.Grant(ctx, 3600) }).ID
	for patient := range 12 {
		key := fmt.Sprintf("patient/%d/visit/%d/note", patient%4, c.IntN(6))
		it := record{fmt.Sprint(c.Uint32()), int64(lease) * c.Int64N(2)}
		c.do(clientv3.OpPut(key, it.value, clientv3.WithLease(clientv3.LeaseID(it.lease))))
		c.present[key] = it
	}
}

func (c *career) backUp() {
	c.past = append(c.past, snapshot{at: quietMoment(), records: maps.Clone(c.present)})
	v := c.vault.withClock([]time.Duration{-12, 0, 48}[c.IntN(3)] * time.Hour)
	flags := []string{"--keep=1day", "--full"}[:1+c.IntN(2)]
	c.harass(func() *job { return v.backUp(c.site, flags...) }).succeeds(upToDate)
}

func (c *career) prune() {
	c.harass(func() *job { return c.vault.backUp(c.site, "--full", "--keep=0s") }).succeeds(upToDate)
	for i := range c.past {
		c.past[i].isPruned = true
	}
}

// Patient 0 is never erased, so each time has a record to restore.
func (c *career) erase() {
	prefix := fmt.Sprintf("patient/%d/", 1+c.IntN(3))
	c.harass(func() *job { return c.run("erase", "--prefix", prefix, "--yes", "--no-wait") }).succeeds("Erased")
	c.present.remove(prefix)
	for _, it := range c.past {
		it.records.remove(prefix)
	}
}

func (c *career) deleteMany() {
	c.putLongKeys()
	c.vault.backUp(c.site).succeeds(upToDate)
	call(c.t, func(ctx context.Context) (*clientv3.DeleteResponse, error) {
		return c.client.Delete(ctx, "long/", clientv3.WithPrefix())
	})
}

// anyTime is one that the backup has. If it first picks one that was pruned, that must be refused.
func (c *career) anyTime() snapshot {
	then := c.past[c.IntN(len(c.past))]
	if then.isPruned {
		c.vault.restore(c.site, "--prefix=patient/", "--yes", "--at", then.at).fails("cannot restore")
		return c.past[len(c.past)-1]
	}
	return then
}

func (c *career) restorePrefix() {
	then := c.anyTime()
	c.write()
	c.harass(func() *job { return c.vault.restore(c.site, "--prefix=patient/", "--yes", "--at", then.at) }).
		succeedsOnceRepeated("run it again", "Restored")
	c.present = maps.Clone(then.records)
}

func (c *career) restoreAll() {
	then, next := c.anyTime(), c.emptySite()
	c.fill(next, func() *job { return c.vault.restore(next, "--at", then.at) })
	c.present = then.records
}

func (c *career) importAll() {
	next := c.emptySite()
	c.fill(next, func() *job {
		return next.run("import", "--yes", "--endpoints", strings.Join(c.client.Endpoints(), ","),
			"--cacert", c.PKI("ca.pem"), "--cert", c.PKI("client.pem"), "--key", c.PKI("client-key.pem"))
	})
}

// The try that was killed or paused may have finished.
func (c *career) fill(next site, start func() *job) {
	if last := c.harass(start); !strings.Contains(last.says(""), "has filled it") {
		last.succeedsOnceRepeated("taken over", "")
	}
	c.moveTo(next)
}

// succeedsOnceRepeated lets the command fail for a call of an earlier try that arrived late.
func (j *job) succeedsOnceRepeated(reason, text string) {
	j.t.Helper()
	if strings.Contains(j.says(""), reason) {
		j = launch(j.t, j.Env, j.Path, j.Args[1:]...)
	}
	j.succeeds(text)
}
