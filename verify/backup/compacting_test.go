package backup

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// TR5
func TestFrequentCompactsStopNoRestoreOfAPrefix(t *testing.T) { restoreBesideCompacts(t, 150) }

// Open bug TR5. These records fit in one transaction, so it is not split.
func TestFrequentCompactsStopNoAtomicRestoreOfAPrefix(t *testing.T) { restoreBesideCompacts(t, 100) }

// The first restore is the control: it runs beside the same puts, and no Compact.
func restoreBesideCompacts(t *testing.T, patients int) {
	s, v := startSite(t, cluster.Options{AsInit: true}), newVault(t)
	for patient := range patients {
		var puts []clientv3.Op
		for note := range 100 {
			puts = append(puts, put(fmt.Sprintf("patient/%d/%d", patient, note), 500))
		}
		s.do(puts...)
	}
	v.backUp(s).succeeds(upToDate)
	for _, compacts := range []bool{false, true} {
		s.do(clientv3.OpDelete("patient/", clientv3.WithPrefix()))
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if saved, err := s.client.Put(ctx, "other", "x"); err == nil && compacts {
					_, _ = s.client.Compact(ctx, saved.Header.Revision)
				}
			}
		}()
		restore := v.restore(s, "--prefix=patient/")
		<-restore.ended.Done()
		stop()
		if !restore.ProcessState.Success() {
			t.Fatalf("with compacts=%t the restore stopped: %s", compacts, restore.says(""))
		}
		if found := len(s.records("patient/")); found != 100*patients {
			t.Fatalf("%d records are back", found)
		}
	}
}
