package importing

import (
	"context"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

// No signal can be timed between two shards' last steps, so the test takes the first one itself.
func TestAnImportThatOpenedOnlyOneShardIsCompleted(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{Shards: 2})
	fill(t, from.Client, 100)
	run := from.importInto(t, c, "--follow")
	run.awaitText(ready)
	run.end(syscall.SIGKILL)

	const state, runOfState, runOfRequest, finish = 4, 3, 2, 9 // as in load.proto
	found, _ := protowire.ConsumeBytes(field(loadStep(t, ours, nil), state))
	step := append(protowire.AppendTag(nil, runOfRequest, protowire.VarintType), field(found, runOfState)...)
	loadStep(t, ours, append(protowire.AppendTag(step, finish, protowire.VarintType), 1))

	from.importInto(t, c).awaitEnd(true, opened)
	requireSameRange(t, from.Client, ours, "", clientv3.WithSerializable())
}

func loadStep(t *testing.T, client *clientv3.Client, encoded []byte) []byte {
	var request, response emptypb.Empty
	request.ProtoReflect().SetUnknown(encoded)
	persist(t, func(ctx context.Context) error {
		return client.ActiveConnection().Invoke(ctx, "/etcdserverpb.Loader/Load", &request, &response)
	})
	return response.ProtoReflect().GetUnknown()
}

// field is still encoded, without its tag.
func field(message []byte, wanted protowire.Number) []byte {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if number == wanted {
			return message[protowire.SizeTag(number):length]
		}
		message = message[length:]
	}
	return nil
}
