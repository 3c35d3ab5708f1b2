package compat

import (
	"context"
	"fmt"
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

// Waiters that arrive or leave together share a listing of the queue.
func TestACrowdOfWaitersGetsALockInTheOrderOfItsKeys(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[1])
	const crowd = 90
	for id := range int64(crowd) {
		grantAll(t, client, id+1)
	}
	succeeds(t, begin(t, bounded(t), client, lock+"Lock", "ward", 1))
	patient, leave := context.WithTimeout(t.Context(), 2*time.Minute)
	defer leave()
	impatient, giveUp := context.WithCancel(patient)
	won := make(chan string, crowd)
	for id := 2; id <= crowd; id++ {
		if id%3 != 1 {
			begin(t, impatient, client, lock+"Lock", "ward", id)
			continue
		}
		answer := begin(t, patient, client, lock+"Lock", "ward", id)
		go func() { won <- answer() }()
	}
	awaitCount(t, client, "ward/", crowd)
	giveUp()
	awaitCount(t, client, "ward/", crowd/3)
	queue, err := client.Get(bounded(t), "ward/", v3.WithPrefix(), v3.WithSort(v3.SortByCreateRevision, v3.SortAscend))
	must(t, err)
	for place, next := range queue.Kvs[1:] {
		deleted, err := client.Delete(bounded(t), string(queue.Kvs[place].Key))
		must(t, err)
		expected := fmt.Sprintf("%sLock: revision %d, %q", lock, deleted.Header.Revision, fields("", string(next.Key))[2:])
		if answer := <-won; answer != expected {
			t.Fatalf("got %s, and not %s", answer, expected)
		}
	}
}
