package compat

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	v3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// Watches that are asked for together share a confirmed revision. None that is asked for later may.
func TestAWatchBehindOthersIsCreatedAfterEveryWriteBeforeIt(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[2])
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(bounded(t))
	must(t, err)
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("quiet")}}}
	var written []int64
	for range 20 {
		put, err := client.Put(bounded(t), "k", "")
		must(t, err)
		for range 50 {
			must(t, stream.Send(create))
			written = append(written, put.Header.Revision)
		}
	}
	for id, revision := range written {
		created, err := stream.Recv()
		must(t, err)
		if !created.Created || created.Canceled || created.WatchId != int64(id) || created.Header.Revision < revision {
			t.Fatalf("watch %d, which was asked for after revision %d, got %v", id, revision, created)
		}
	}
}

// Nothing ahead of it changes, so only its own key can wake it.
func TestALockWaiterIsToldWhenItsLeaseEnds(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	grantAll(t, client, 1, 2)
	succeeds(t, begin(t, bounded(t), client, lock+"Lock", "ward", 1))
	waiter := begin(t, bounded(t), client, lock+"Lock", "ward", 2)
	awaitCount(t, client, "ward/", 2)
	time.Sleep(3 * time.Second)
	_, err := client.Revoke(bounded(t), v3.LeaseID(2))
	must(t, err)
	if answer := waiter(); !strings.Contains(answer, "session is expired") {
		t.Fatal(answer)
	}
}
