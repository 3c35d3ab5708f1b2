package main

import (
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"blindlog/example/keepers"
)

func expect(err error, text string) {
	if !strings.HasSuffix(fmt.Sprint(err), text) {
		panic(err)
	}
}

func main() {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "blindlog-user", "a&b")
	client, err := keepers.Connect()
	expect(err, "<nil>")
	_, err = client.Put(ctx, "k", "v")
	expect(err, "<nil>")
	_, err = client.Get(ctx, "k")
	expect(err, "permission denied")
	_, err = client.Compact(metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", "own"), 1)
	expect(err, "<nil>")
	_, err = client.KeepAliveOnce(ctx, 7)
	expect(err, "<nil>")
	renewals, err := client.KeepAlive(ctx, 7)
	if expect(err, "<nil>"); <-renewals == nil {
		panic("a lease was given up at its first renewal")
	}
	call := func(method string) error {
		return client.ActiveConnection().Invoke(ctx, method, &pb.StatusRequest{}, &pb.LeaseRevokeResponse{})
	}
	expect(call("/v3lockpb.Lock/Lock"), "<nil>")
	expect(call("/v3electionpb.Election/Leader"), "election: no leader")
}
