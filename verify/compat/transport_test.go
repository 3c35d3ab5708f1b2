// Clients that are impatient, broken, stalled or greedy, on bare HTTP/2 where need be.

package compat

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"blindlog/verify/cluster"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
)

// wire is one HTTP/2 connection to a keeper, with no gRPC library to keep it well-behaved.
type wire struct {
	*http.Client
	address string
}

func dial(t *testing.T, c *cluster.Cluster, keeper *cluster.Node) wire {
	identity, err := c.TLS("client")
	must(t, err)
	transport := &http.Transport{TLSClientConfig: identity, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return wire{&http.Client{Transport: transport}, keeper.Client}
}

// open returns as soon as the response's headers are in.
func (w wire) open(t *testing.T, method string, body []byte, headers ...string) *http.Response {
	request, err := http.NewRequestWithContext(bounded(t), "POST",
		"https://"+w.address+"/etcdserverpb."+method, bytes.NewReader(body))
	must(t, err)
	request.Header.Set("content-type", "application/grpc")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := w.Do(request)
	must(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response
}

func expectStatus(t *testing.T, response *http.Response, code codes.Code, text string) {
	t.Helper()
	_, err := io.Copy(io.Discard, response.Body)
	must(t, err)
	field := func(name string) string { return response.Header.Get(name) + response.Trailer.Get(name) }
	got, err := url.PathUnescape(field("grpc-message"))
	must(t, err)
	if field("grpc-status") != fmt.Sprint(uint32(code)) || !strings.HasPrefix(got, text) {
		t.Errorf("got status %s %q, want %d %q", field("grpc-status"), got, code, text)
	}
}

func frame(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func framed(t *testing.T, message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	must(t, err)
	return frame(encoded)
}

// Stock clients resend a write that is answered DEADLINE_EXCEEDED or CANCELLED.
func TestWriteOutlivesItsDeadline(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	w := dial(t, c, leader)
	put := framed(t, &pb.PutRequest{Key: []byte("k")})
	expectStatus(t, w.open(t, "KV/Put", put, "grpc-timeout", "1n"), codes.OK, "")
	c.Acceptors().Freeze()
	expectStatus(t, w.open(t, "KV/Put", put, "grpc-timeout", "10m"), codes.Unavailable, "etcdserver: ")
}

func TestMalformedRequestsChangeNothing(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	w := dial(t, c, c.Keepers()[0])
	put := framed(t, &pb.PutRequest{Key: []byte("k"), Value: []byte("v")})
	deep := &pb.TxnRequest{}
	for range 5000 {
		deep = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: deep}}}}
	}
	for name, call := range map[string]struct {
		method string
		body   []byte
		code   codes.Code
		text   string
	}{
		"no message":     {"KV/Put", nil, codes.Internal, "grpc: "},
		"half a prefix":  {"KV/Put", put[:3], codes.Internal, "grpc: "},
		"half a message": {"KV/Put", put[:8], codes.Internal, "grpc: "},
		"two messages":   {"KV/Put", bytes.Repeat(put, 2), codes.Internal, "grpc: "},
		"not protobuf":   {"KV/Put", frame([]byte("\x0a\xff\xff\xff\x7fk")), codes.Internal, "grpc: error unmarshalling"},
		"deep nesting":   {"KV/Txn", framed(t, deep), codes.Internal, "grpc: error unmarshalling"},
		"4 GiB claimed":  {"KV/Put", []byte("\x00\xff\xff\xff\xff"), codes.ResourceExhausted, "grpc: received message larger"},
		"compressed":     {"KV/Put", append([]byte{1}, put[1:]...), codes.Unimplemented, "blindlog: a request may be compressed only with gzip"},
		"unknown method": {"KV/Shred", put, codes.Unimplemented, "blindlog does not support"},
		"unknown order":  {"KV/Range", framed(t, &pb.RangeRequest{Key: everything, SortOrder: 9}), codes.InvalidArgument, "etcdserver: invalid sort option"},
		"long key":       {"KV/Put", framed(t, &pb.PutRequest{Key: make([]byte, 32<<10+1)}), codes.InvalidArgument, "blindlog: a key may have"},
	} {
		t.Run(name, func(t *testing.T) { expectStatus(t, w.open(t, call.method, call.body), call.code, call.text) })
	}
	all, err := connect(t, c).Get(bounded(t), "", clientv3.WithPrefix())
	must(t, err)
	if all.Header.Revision != 1 {
		t.Errorf("the revision moved to %d", all.Header.Revision)
	}
}

func TestStalledClientsHoldUpNobody(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	for range 200 {
		silent, err := net.Dial("tcp", keeper.Client)
		must(t, err)
		defer silent.Close()
	}

	// Together these are more than one connection may have in flight, so most wait their turn.
	client := connect(t, c, keeper)
	var puts sync.WaitGroup
	for i := range 24 {
		puts.Go(func() {
			if _, err := client.Put(bounded(t), fmt.Sprint("big/", i), strings.Repeat("v", 1<<20)); err != nil {
				t.Error(err)
			}
		})
	}
	puts.Wait()

	greedy := dial(t, c, keeper)
	unread := greedy.open(t, "KV/Range", framed(t, &pb.RangeRequest{Key: everything, RangeEnd: everything}))
	all, err := client.Get(bounded(t), "big/", clientv3.WithPrefix())
	must(t, err)
	if len(all.Kvs) != 24 {
		t.Errorf("read %d records", len(all.Kvs))
	}
	expectStatus(t, unread, codes.OK, "")
}
