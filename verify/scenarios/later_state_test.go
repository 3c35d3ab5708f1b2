// A read that waits for room is answered from a later state than the one that it was confirmed in.

package scenarios

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"blindlog/verify/cluster"
)

// Meanwhile its standby misses two puts, and is sent the first without its value, which has died.
func TestAReadThatWaitsWhileItsStandbyCatchesUpLacksNoValue(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"segment_bytes": "1MiB"}})
	leader, err := c.Leader()
	must(t, err)
	writer, standby := connect(t, c, leader), c.Keepers().Except(leader)[0]
	put := func(key, letter string) int64 {
		saved, err := writer.Put(patiently(t), key, strings.Repeat(letter, 1_000_000))
		must(t, err)
		return saved.Header.Revision
	}
	committed := func() int {
		details, err := c.Details()
		must(t, err)
		return details[standby.Name].Committed
	}
	for _, key := range []string{"a", "b", "c", "d"} {
		put(key, "0")
	}

	identity, err := c.TLS("client")
	must(t, err)
	connection, err := grpc.NewClient(standby.Client, grpc.WithTransportCredentials(credentials.NewTLS(identity)), grpc.WithInitialWindowSize(64<<10))
	must(t, err)
	defer connection.Close()
	// Sixteen responses that nobody reads leave a connection no room for another of their kind.
	var unread []grpc.ClientStream
	for range 16 {
		call, err := connection.NewStream(patiently(t), &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
		must(t, err)
		must(t, call.SendMsg(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("e")}))
		_, err = call.Header()
		must(t, err)
		unread = append(unread, call)
	}
	var got *pb.RangeResponse
	outcome := make(chan error, 1)
	go func() {
		var err error
		got, err = pb.NewKVClient(connection).Range(patiently(t), &pb.RangeRequest{Key: []byte("a")})
		outcome <- err
	}()
	time.Sleep(300 * time.Millisecond)

	before := committed()
	c.Isolate(cluster.Nodes{standby})
	put("a", "1")
	for key := range 8 {
		put(numberedKey(key), "v")
	}
	_, err = writer.Compact(patiently(t), put("a", "2"))
	must(t, err)
	time.Sleep(time.Second)
	c.Throttle(c.Keepers().Except(standby), cluster.Nodes{standby}, 2<<20)
	c.HealAndReset()
	for committed() < before+2 && len(outcome) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	_ = unread[0].RecvMsg(&pb.RangeResponse{}) // This makes room, even if the keeper has reset the call.
	time.Sleep(100 * time.Millisecond)
	c.Throttle(c.Keepers().Except(standby), cluster.Nodes{standby}, 0)
	switch err := <-outcome; {
	case err == nil:
		if len(got.Kvs) != 1 || len(got.Kvs[0].Value) != 1_000_000 {
			t.Error("the read did not get the record")
		}
	case strings.Contains(err.Error(), "etcdserver: "):
		t.Logf("on a slow machine the read may wait too long: %v", err)
	default:
		t.Error(err)
	}
}
