package applications

import (
	"context"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

// AP14
func TestAWriteIsTheSameRequestInAnyEncoding(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()...)
	field := func(number protowire.Number, text string) []byte {
		return protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), text)
	}
	isDifferent := func(fields ...[]byte) (isDifferent bool) {
		var put emptypb.Empty
		put.ProtoReflect().SetUnknown(slices.Concat(fields...))
		await(t, func(ctx context.Context) error {
			ctx = metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", "one")
			err := client.ActiveConnection().Invoke(ctx, "/etcdserverpb.KV/Put", &put, &emptypb.Empty{})
			if isDifferent = err != nil && strings.Contains(err.Error(), "a different request"); isDifferent {
				return nil
			}
			return err
		})
		return isDifferent
	}
	key, value := field(1, "dose"), field(2, "20 mg")
	if isDifferent(value, key) || isDifferent(key, value) || isDifferent(key, key, value) {
		t.Fatal("another encoding of a put was called a different request")
	}
	if !isDifferent(field(2, "40 mg"), key) {
		t.Fatal("another put was taken for the same")
	}
	if kept := do(t, client, clientv3.OpGet("dose")).Get().Kvs; len(kept) != 1 || kept[0].Version != 1 {
		t.Fatalf("the record is %v", kept)
	}
}
