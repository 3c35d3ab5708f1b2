package backup

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// The erasure's own delete lies outside the watch's range, so nothing at that revision concerns the watch.
func TestAWatchThatResumesPastAHiddenDeleteIsStillCancelled(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{})
	client, err := s.Client(s.Keepers()[0])
	must(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	defer cancel()
	// It has the keeper follow its log all along.
	<-client.Watch(ctx, "ward/3", clientv3.WithCreatedNotify())

	s.do(put("patient/7/notes", 1))
	s.do(put("patient/7/allergy", 1))
	s.do(clientv3.OpDelete("patient/7/allergy"))
	told := call(t, func(ctx context.Context) (*clientv3.PutResponse, error) { return client.Put(ctx, "patient/6/a", "") })
	s.run("erase", "--prefix=patient/7/", "--yes", "--no-wait").succeeds("Erased 1 record")
	s.do(put("patient/6/b", 1))
	next := <-client.Watch(ctx, "patient/6/", clientv3.WithRange("patient/7/n"), clientv3.WithRev(told.Header.Revision+1))
	if next.CompactRevision == 0 {
		t.Fatalf("it went on with %d events, and %v", len(next.Events), next.Err())
	}
}
