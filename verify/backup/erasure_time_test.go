package backup

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// The manual gives "about" 3 s and 15 s for this size. Each may take twice that.
func TestAnErasureOnAnIdleClusterTakesTheStatedTimes(t *testing.T) {
	s := startSite(t, cluster.Options{})
	for visit := range 200 {
		var puts []clientv3.Op
		for note := range 100 {
			puts = append(puts, put(fmt.Sprintf("patient/1/%d-%d", visit, note), 100))
		}
		s.do(puts...)
	}
	began := time.Now()
	erasing := s.run("erase", "--prefix=patient/1/", "--yes")
	erasing.says("No client can read them")
	unreadable := time.Since(began)
	erasing.succeeds("No node's disk can yield")
	purged := time.Since(began) - unreadable
	t.Logf("unreadable after %v, and off the disks %v later", unreadable, purged)
	if unreadable > 6*time.Second || purged > 30*time.Second {
		t.Error("that is over twice the stated time")
	}
}
