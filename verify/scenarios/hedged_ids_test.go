package scenarios

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// A hedgedWrite replaces a record, and asks for it as it was before and after.
type hedgedWrite struct {
	id, key string
	request *pb.TxnRequest
	answer  string
}

// send tries one keeper until it has an answer, which it spells out whole.
func (w *hedgedWrite) send(kv pb.KVClient) (string, error) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		// Some tries are given up at once, and may still be applied.
		patience := []time.Duration{time.Millisecond, 5 * time.Millisecond, 2 * time.Second}[rand.IntN(3)]
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "blindlog-request-id", w.id), patience)
		answer, err := kv.Txn(ctx, w.request)
		cancel()
		switch status.Code(err) {
		case codes.OK:
			return fmt.Sprint(answer.Header.Revision, answer.Succeeded, answer.Responses), nil
		case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.ResourceExhausted:
			if time.Since(began) < cluster.Patience {
				continue
			}
		}
		return "", err
	}
}

// Every write goes to all three keepers at once, and again at the end, while keepers die, freeze and lose their disks.
func TestAWriteSentToAllKeepersAtOnceIsAppliedOnce(t *testing.T) {
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) { hedgeWrites(t, shards) })
	}
}

func hedgeWrites(t *testing.T, shards int) {
	c := cluster.ForTest(t, cluster.Options{Shards: shards, Tuning: map[string]any{"history_bytes": "1GiB"}})
	var keepers []pb.KVClient
	for _, keeper := range c.Keepers() {
		keepers = append(keepers, pb.NewKVClient(connect(t, c, keeper).ActiveConnection()))
	}
	var lock sync.Mutex
	var writes []*hedgedWrite
	var writers, tries sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	for writer := range 8 {
		writers.Go(func() {
			for n := 0; running.Err() == nil; n++ {
				// New partitions keep coming, and each has a few hot records.
				w := &hedgedWrite{id: fmt.Sprint(writer, "-", n), key: fmt.Sprint("p/", n/50, "/", rand.IntN(3))}
				key, value := []byte(w.key), w.id+strings.Repeat(".", []int{0, 900, 3000}[rand.IntN(3)])
				read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
				put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte(value), PrevKv: true}}}
				w.request = &pb.TxnRequest{Success: []*pb.RequestOp{put, read}}
				answered := make(chan struct{}, len(keepers))
				for _, kv := range keepers {
					tries.Go(func() {
						answer, err := w.send(kv)
						lock.Lock()
						defer lock.Unlock()
						if err != nil || w.answer != "" && w.answer != answer {
							t.Errorf("%s got %.200s, and then %.200s (%v)", w.id, w.answer, answer, err)
						}
						w.answer = answer
						answered <- struct{}{}
					})
				}
				<-answered
				lock.Lock()
				writes = append(writes, w)
				lock.Unlock()
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	restart := func(nodes cluster.Nodes) { nodes.Kill(); must(t, nodes.Start()) }
	wipe := func(nodes cluster.Nodes) { nodes.Kill(); must(t, errors.Join(nodes.Wipe(), nodes.Start())) }
	freeze := func(nodes cluster.Nodes) { nodes.Freeze(); time.Sleep(2 * time.Second); nodes.Thaw() }
	for _, fault := range []func(cluster.Nodes){restart, freeze, wipe} {
		for _, all := range []bool{false, true} {
			time.Sleep(time.Second)
			leader, err := c.Leader()
			must(t, err)
			fault(c.Keepers().Where(func(n *cluster.Node) bool { return all || n == leader }))
			must(t, c.AwaitHealthy())
		}
	}
	stop()
	writers.Wait()
	tries.Wait()

	versions, turns := map[string]int64{}, make(chan struct{}, 32)
	for i, w := range writes {
		versions[w.key]++
		turns <- struct{}{}
		tries.Go(func() {
			if answer, err := w.send(keepers[i%len(keepers)]); answer != w.answer {
				t.Errorf("%s got %.200s, and at the end %.200s (%v)", w.id, w.answer, answer, err)
			}
			<-turns
		})
	}
	tries.Wait()
	for key, written := range versions {
		found, err := keepers[0].Range(patiently(t), &pb.RangeRequest{Key: []byte(key)})
		must(t, err)
		if len(found.Kvs) != 1 || found.Kvs[0].Version != written {
			t.Errorf("%s was written %d times, and is %.100s", key, written, fmt.Sprint(found.Kvs))
		}
	}
	t.Logf("%d writes", len(writes))
}
