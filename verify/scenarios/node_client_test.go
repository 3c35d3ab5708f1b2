// What Node's etcd3 needs of a keeper. A Go client stands in for it.

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"blindlog/verify/cluster"
)

// After a refusal, Node's etcd3 asks for no other watch until its call ends.
func TestARefusedNodeWatchHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2, PartitionDepth: 2})
	_, err := connect(t, c, c.Keepers()[0]).Get(patiently(t), "a")
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	call := callAs(t, nodeAgent, identity, c.Keepers()[0])
	if told, err := createWatch(call, prefixWatch("patient/")); !told.GetCanceled() {
		t.Fatalf("a watch over all shards was told %v, %v", told, err)
	}
	ended := make(chan error, 1)
	go func() { _, err := call.Recv(); ended <- err }()
	select {
	case <-ended:
	case <-time.After(10 * time.Second):
		t.Error("the call goes on, so the client's other watches wait for ever")
	}
}

// The client resumes its watches in a new call, and at once asks for one more that is refused.
func TestOneRefusalAfterAnotherStarvesNoNodeWatch(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	put, err := connect(t, c, leader).Put(patiently(t), "a", "x")
	must(t, err)
	resumed := &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: put.Header.Revision}
	empty := &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}
	for range 5 {
		call := callAs(t, nodeAgent, identity, leader)
		for _, watch := range []*pb.WatchCreateRequest{resumed, empty} {
			must(t, call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}}))
		}
		for told, err := call.Recv(); err == nil; told, err = call.Recv() {
			if len(told.Events) > 0 {
				return
			}
		}
	}
	t.Error("five calls ended before the resumed watch had its event")
}

// lastHeader decodes as protobufjs does: a field that comes twice replaces the first.
type lastHeader struct{}

func (lastHeader) Name() string                  { return "proto" }
func (lastHeader) Marshal(v any) ([]byte, error) { return v.(*pb.PutRequest).Marshal() }
func (lastHeader) Unmarshal(data []byte, v any) (err error) {
	for len(data) > 0 {
		field, _, length := protowire.ConsumeField(data)
		if field == 1 {
			header, _ := protowire.ConsumeBytes(data[1:])
			v.(*pb.ResponseHeader).Reset()
			err = v.(*pb.ResponseHeader).Unmarshal(header)
		}
		data = data[length:]
	}
	return err
}

func TestAHeaderIsWholeWithoutMerging(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	client := connect(t, c, leader)
	var header pb.ResponseHeader
	put := &pb.PutRequest{Key: []byte("a")}
	must(t, client.ActiveConnection().Invoke(patiently(t), "/etcdserverpb.KV/Put", put, &header, grpc.ForceCodec(lastHeader{})))
	if header.ClusterId == 0 || header.MemberId == 0 || header.RaftTerm == 0 || header.Revision == 0 {
		t.Errorf("Node's client sees %v", &header)
	}
}

func TestANodeWriteThatTimesOutIsAppliedOnce(t *testing.T) {
	putAsNode(t, func(*cluster.Node) {})
}

func TestANodeWriteWhoseKeeperDiesIsAppliedOnce(t *testing.T) {
	putAsNode(t, func(standby *cluster.Node) { cluster.Nodes{standby}.Kill() })
}

// putAsNode sends a put to a standby while no acceptor answers. As that library does, it sends it
// again after certain codes.
func putAsNode(t *testing.T, meanwhile func(standby *cluster.Node)) {
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	identity, err := c.TLS("client")
	must(t, err)
	standby := c.Keepers().Except(leader)[0]
	connection, err := grpc.NewClient(standby.Client, grpc.WithUserAgent(nodeAgent), grpc.WithTransportCredentials(credentials.NewTLS(identity)))
	must(t, err)
	defer connection.Close()
	put := func(key string) error {
		_, err := pb.NewKVClient(connection).Put(patiently(t), &pb.PutRequest{Key: []byte(key)})
		return err
	}
	admin := connect(t, c, leader)
	_, err = connect(t, c, standby).Get(patiently(t), "a")
	must(t, err)
	must(t, put("a"))

	c.Acceptors().Freeze()
	outcome := make(chan error, 1)
	go func() { outcome <- put("k") }()
	time.Sleep(200 * time.Millisecond)
	meanwhile(standby)
	err = <-outcome
	t.Logf("the put ended with %v", err)
	c.Acceptors().Thaw()
	_, readErr := admin.Get(patiently(t), "k")
	must(t, readErr)
	switch status.Code(err) {
	case codes.Canceled, codes.Unknown, codes.DeadlineExceeded, codes.ResourceExhausted, codes.Aborted, codes.Internal, codes.Unavailable:
		_, err = admin.Put(patiently(t), "k", "")
		must(t, err)
	}
	got, err := admin.Get(patiently(t), "k")
	must(t, err)
	if len(got.Kvs) == 1 && got.Kvs[0].Version > 1 {
		t.Error("the put was applied twice")
	}
}
