package backup

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// A clerk counts up in one patient's two records, and notes when it sent each number.
type clerk struct {
	prefix string
	sent   []time.Time
	done   atomic.Int64
}

func (c *clerk) work(s site, stop *atomic.Bool) {
	for !stop.Load() {
		number := fmt.Sprint(len(c.sent))
		c.sent = append(c.sent, time.Now())
		s.do(clientv3.OpPut(c.prefix+"a", number), clientv3.OpPut(c.prefix+"b", number),
			put(c.prefix+"note-"+number, 500), clientv3.OpDelete(fmt.Sprint(c.prefix, "note-", len(c.sent)-6)))
		c.done.Add(1)
		time.Sleep(5 * time.Millisecond)
	}
}

func TestAllMachinesAreLostAndTheBackupAloneBringsEverythingBack(t *testing.T) {
	t.Parallel()
	v, s := startS3(t), startSite(t, cluster.Options{Shards: 3, PartitionDepth: 2})
	s.admit(0, 120)
	if denied := v; strings.HasPrefix(v.place, "s3:") {
		denied.env = append(slices.Clone(v.env), "AWS_SECRET_ACCESS_KEY=wrong")
		denied.backUp(s).fails("cannot read " + v.place)
	}
	v.backUp(s).succeeds(upToDate)

	var clerks [6]clerk
	var working sync.WaitGroup
	var stop atomic.Bool
	rest := func() { stop.Store(true); working.Wait() }
	defer rest()
	for i := range clerks {
		clerks[i].prefix = fmt.Sprintf("ward/%d/", i)
		working.Add(1)
		go func() { defer working.Done(); clerks[i].work(s, &stop) }()
	}
	// Returns how many writes of each clerk have been acknowledged.
	letThemWork := func() (counts []int64) {
		for i := range clerks {
			counts = append(counts, clerks[i].done.Load()+10)
		}
		await(t, func() error {
			for i := range clerks {
				if clerks[i].done.Load() < counts[i] {
					return fmt.Errorf("clerk %d is stuck", i)
				}
			}
			return nil
		})
		return counts
	}
	letThemWork()
	following := v.backUp(s, "--follow", "--full", "--keep=0s")
	following.says("Following")
	for i, keeper := range s.Keepers() {
		cluster.Nodes{keeper}.Kill()
		if letThemWork(); i == 0 {
			following.kill()
			following = v.backUp(s, "--follow")
			following.says("Following")
		}
		must(t, cluster.Nodes{keeper}.Start())
		must(t, s.AwaitHealthy())
	}
	acknowledged, busyAt := letThemWork(), quietMoment()
	letThemWork()
	rest()
	right, end := s.records(""), quietMoment()
	await(t, func() error {
		probe := v.restore(s, "--prefix=ward/", "--at", end)
		if <-probe.ended.Done(); !probe.ProcessState.Success() {
			return fmt.Errorf("%s\n%s", probe.says(""), following.says(""))
		}
		return nil
	})

	following.kill()
	s.Stop()
	must(t, os.RemoveAll(s.Dir))
	v.verify().succeeds(fmt.Sprint(len(right), " records"))
	s = startSite(t, cluster.Options{Shards: 2, PartitionDepth: 2})
	v.restore(s).succeeds("open to clients")
	requireSame(t, s.records(""), right, true)
	next := s.do(put("patient/0/0", 10))
	for _, record := range right {
		if record.ModRevision >= next {
			t.Fatalf("revision %d follows %d", next, record.ModRevision)
		}
	}
	v.backUp(s).fails("another cluster")

	v.restore(s, "--prefix=ward/").fails("from another cluster")
	v.restore(s, "--prefix=ward/", "--at", busyAt, "--yes").succeeds("Restored")
	limit, _ := time.Parse(time.RFC3339Nano, busyAt)
	for i := range clerks {
		found := s.records(clerks[i].prefix)
		number, _ := strconv.ParseInt(string(found[0].Value), 10, 64)
		isWhole := len(found) == 7 && string(found[0].Value) == string(found[1].Value)
		if !isWhole || number+1 < acknowledged[i] || clerks[i].sent[number].After(limit) {
			t.Fatalf("as of %v, clerk %d has %d records and the numbers %d and %s, after %d writes",
				limit, i, len(found), number, found[1].Value, acknowledged[i])
		}
	}
}
