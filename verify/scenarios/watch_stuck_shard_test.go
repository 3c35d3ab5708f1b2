// What else a Watch call may meet while shard 0 has no quorum and shard 1 has.

package scenarios

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// stuckShardSilencesNoWatch freezes three acceptors of the first shard.
func stuckShardSilencesNoWatch(t *testing.T, r *trial.Trial, from cluster.Nodes) {
	r.Must(r.AwaitHealthy())
	shards, err := r.Shards()
	r.Must(err)
	identity, err := r.TLS("client")
	r.Must(err)
	keeper, rogue := r.Keepers()[0], rogueEnrol(t, r.Cluster, true, false)
	alert := func(shard int) *pb.WatchCreateRequest {
		return &pb.WatchCreateRequest{Key: []byte(r.Partitions[shard] + "quiet")}
	}
	// The watch on shard 1 keeps this call open.
	asking := callAs(t, "", identity, keeper)
	for shard := range 2 {
		_, err := createWatch(asking, alert(shard))
		r.Must(err)
	}
	r.Inflict(trial.Freeze, r.Pick(3, from.Where(shards[0].Seats)))
	cluster.OutlastReadLeases()
	r.Must(asking.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))

	if told, err := createWatch(callAs(t, pythonAgent, identity, keeper), alert(0)); status.Code(err) != codes.Unavailable {
		t.Errorf("Python's watch from now on was told %v, %v", told, err)
	}
	// If this ended the call, Go's client would ask for it first on the next, and never get to its other watches.
	r.Probe(cluster.Nodes{keeper}, 1)
	if told, err := createWatch(callAs(t, "", rogue, keeper), alert(1)); !strings.Contains(told.GetCancelReason(), "permission denied") {
		t.Errorf("a watch without the right was told %v, %v", told, err)
	}
	r.Restore()
	// Both watches answer, unless the call ends because the shard is back at another keeper first.
	for range 2 {
		if told, err := asking.Recv(); err != nil && status.Code(err) != codes.Unavailable || told.GetCanceled() {
			t.Errorf("a progress request from during the outage was told %v, %v", told, err)
		}
	}
}
