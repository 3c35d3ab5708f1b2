// The same requests go to blindlog and to etcd, and the answers must be the same.

package compat

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"testing"

	"blindlog/verify/cluster"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
)

var seeds = flag.Uint64("seeds", 6, "how many sequences of random requests to compare")
var isLater = flag.Bool("etcd-3.7", false, "allow for where the etcd on the PATH differs from 3.4: in which fault of a transaction it names, and in leaving leases out of keys_only")

const requestsPerSeed = 500

type message interface{ String() string }

type response interface {
	message
	GetHeader() *pb.ResponseHeader
}

// pair is an etcd and a blindlog that have been sent the same requests.
type pair struct {
	etcd     *clientv3.Client
	keepers  []*clientv3.Client
	sent     int
	revision int64
	errors   map[string]int // how often each was the answer

	etcdWatch     pb.WatchClient
	keeperWatches []pb.WatchClient
}

func startPair(t *testing.T) *pair {
	etcd := startEtcd(t)
	p := &pair{etcd: etcd, errors: map[string]int{}}
	p.etcdWatch = pb.NewWatchClient(etcd.ActiveConnection())
	c := cluster.ForTest(t, cluster.Options{})
	for _, keeper := range c.Keepers() {
		client := connect(t, c, keeper)
		p.keepers = append(p.keepers, client)
		p.keeperWatches = append(p.keeperWatches, pb.NewWatchClient(client.ActiveConnection()))
	}
	return p
}

// send asks etcd and the next keeper in turn.
func (p *pair) send(t *testing.T, request message) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	defer cancel()
	p.sent++
	want, revision, err := ask(ctx, p.etcd, request)
	got, _, ours := ask(ctx, p.keepers[p.sent%len(p.keepers)], request)
	_, isTxn := request.(*pb.TxnRequest)
	if got != want && !(*isLater && isTxn && err != nil && ours != nil) {
		t.Fatalf("request %d: %T %.3000s\n    etcd: %.3000s\nblindlog: %.3000s", p.sent, request, request, want, got)
	}
	p.revision = max(p.revision, revision)
	p.errors[status.Convert(err).Message()]++
}

// ask returns the whole answer as text, except for what names the server.
func ask(ctx context.Context, client *clientv3.Client, request message) (answer string, revision int64, err error) {
	kv := clientv3.RetryKVClient(client)
	var response response
	switch r := request.(type) {
	case *pb.RangeRequest:
		response, err = kv.Range(ctx, r, patient...)
	case *pb.PutRequest:
		response, err = kv.Put(ctx, r, patient...)
	case *pb.DeleteRangeRequest:
		response, err = kv.DeleteRange(ctx, r, patient...)
	case *pb.TxnRequest:
		response, err = kv.Txn(ctx, r, patient...)
	case *pb.CompactionRequest:
		response, err = kv.Compact(ctx, r, patient...)
	default:
		response, err = askOfLeases(ctx, clientv3.RetryLeaseClient(client), request)
	}
	if err != nil {
		return err.Error(), 0, err
	}
	header := response.GetHeader()
	*header = pb.ResponseHeader{Revision: header.Revision}
	return response.String(), header.Revision, nil
}

var everything = []byte{0}

func TestRandomRequestsGetEtcdsAnswers(t *testing.T) {
	p := startPair(t)
	for seed := range *seeds {
		t.Log("seed", seed)
		g := newGenerator(seed, []int{stableSortMax, 4, 150}[seed%3])
		for range requestsPerSeed {
			g.revision = p.revision
			p.send(t, g.request())
		}
		// The next seed has other keys, and must not sort these with them, even in the past.
		p.send(t, &pb.DeleteRangeRequest{Key: everything, RangeEnd: everything, PrevKv: true})
		p.send(t, &pb.CompactionRequest{Revision: p.revision})
	}
	for text, count := range p.errors {
		t.Logf("%6d %s", count, text)
	}
	if p.errors[""] < p.sent/2 || len(p.errors) < 9 {
		t.Error("the requests should mostly succeed, and meet each of etcd's eight errors")
	}
}

func TestLimitsAreEtcds(t *testing.T) {
	p := startPair(t)
	key := []byte("k")
	put := func(key []byte, size int) *pb.PutRequest {
		return &pb.PutRequest{Key: key, Value: bytes.Repeat([]byte("v"), size)}
	}
	puts := func(prefix string, count, size int) (ops []*pb.RequestOp) {
		for i := range count {
			request := put(fmt.Append(nil, prefix, i), size)
			ops = append(ops, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
		}
		return ops
	}
	nest := func(outer, inner []*pb.RequestOp) *pb.TxnRequest {
		nested := &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: inner}}
		return &pb.TxnRequest{Success: append(outer, &pb.RequestOp{Request: nested})}
	}
	longKey := bytes.Repeat(key, 1_600_000)
	for _, request := range []message{
		&pb.CompactionRequest{Revision: 0},
		&pb.CompactionRequest{Revision: 0},
		put(key, 1536<<10-100),
		put(key, 1536<<10),
		put(key, 2<<20),
		put(key, 40<<20),
		put(longKey[:32<<10], 1),
		put(longKey, 1),
		&pb.RangeRequest{Key: longKey},
		&pb.RangeRequest{Key: key, RangeEnd: longKey},
		&pb.RangeRequest{Key: longKey, RangeEnd: everything},
		&pb.DeleteRangeRequest{Key: longKey[:100_000]},
		&pb.DeleteRangeRequest{Key: longKey},
		&pb.TxnRequest{},
		&pb.TxnRequest{Success: puts("a", 128, 11_000)},
		&pb.TxnRequest{Success: puts("b", 128, 11_000)},
		&pb.TxnRequest{Success: puts("c", 128, 11_000)},
		&pb.TxnRequest{Success: puts("d", 128, 13_000)},
		&pb.TxnRequest{Failure: puts("e", 129, 1)},
		nest(puts("f", 63, 1), puts("g", 64, 1)),
		nest(puts("h", 63, 1), puts("i", 65, 1)),
		&pb.RangeRequest{Key: everything, RangeEnd: everything},
		&pb.DeleteRangeRequest{Key: everything, RangeEnd: everything, PrevKv: true},
	} {
		p.send(t, request)
	}
}
