package backup

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// enrol has clerks put an index entry and then its record, until the result is called.
func (s site) enrol(enrolled *atomic.Int64) (stop func()) {
	var stopped atomic.Bool
	var clerks sync.WaitGroup
	for clerk := range 8 {
		clerks.Add(1)
		go func() {
			defer clerks.Done()
			for number := 0; !stopped.Load(); number++ {
				s.do(put(fmt.Sprintf("index/%d-%d/x", clerk, number), 10))
				s.do(put(fmt.Sprintf("patient/%d-%d/x", clerk, number), 10))
				enrolled.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		}()
	}
	return func() { stopped.Store(true); clerks.Wait() }
}

// indexedPatients counts the patients, and fails if one has no index entry.
func (s site) indexedPatients() int64 {
	s.t.Helper()
	entries := map[string]bool{}
	for _, it := range s.records("index/") {
		entries[strings.TrimPrefix(string(it.Key), "index/")] = true
	}
	patients := s.records("patient/")
	for _, it := range patients {
		if !entries[strings.TrimPrefix(string(it.Key), "patient/")] {
			s.t.Fatalf("%s was restored without its index entry", it.Key)
		}
	}
	return int64(len(patients))
}

func TestNoRecordIsRestoredWithoutItsIndexEntryInAnotherShard(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{Shards: 3, PartitionDepth: 2})
	followed, nightly := newVault(t), newVault(t)
	following := followed.backUp(s, "--follow")
	following.says("Following")
	var enrolled atomic.Int64
	stop := s.enrol(&enrolled)
	defer stop()
	time.Sleep(time.Second)
	acknowledged, reached := enrolled.Load(), quietMoment()
	await(t, func() error {
		probe := followed.restore(s, "--prefix=nobody/", "--at", reached)
		if <-probe.ended.Done(); !strings.Contains(probe.says(""), "no record under") {
			return errors.New(probe.says(""))
		}
		return nil
	})
	following.kill()
	beforeNightly := enrolled.Load()
	nightly.backUp(s).succeeds(upToDate)
	stop()
	s.Stop()

	s = startSite(t, cluster.Options{})
	said := followed.restore(s).succeeds("open to clients")
	t.Log(said)
	if found := s.indexedPatients(); found < acknowledged {
		t.Fatalf("%d patients were restored, of %d that the backup had reached", found, acknowledged)
	}
	common := len(s.records(""))
	var leftOut int
	if _, rest, ok := strings.Cut(said, "That leaves out "); ok {
		fmt.Sscan(rest, &leftOut)
	}
	s.loseAllData()
	followed.restore(s, "--all-writes").succeeds("open to clients")
	// A put that the client sent again is a change, and no further record.
	if all := len(s.records("")); all < common || all > common+leftOut {
		t.Fatalf("--all-writes gave %d records, after %d without it, which said:\n%s", all, common, said)
	}

	s.loseAllData()
	nightly.restore(s).succeeds("open to clients")
	if found := s.indexedPatients(); found < beforeNightly {
		t.Fatalf("%d patients were restored, of %d from before the backup began", found, beforeNightly)
	}
}
