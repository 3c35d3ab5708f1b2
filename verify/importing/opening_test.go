package importing

import (
	"context"
	"io"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

func TestAnImportThatOpenedOnlyOneShardIsCompleted(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	fill(t, from.Client, 100)
	c, ours := openOneShard(t, from, revision(t, from.Client))
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	requireSameRange(t, from.Client, ours, "", clientv3.WithSerializable())
}

// LD2
func TestNoFurtherShardOpensAfterAWriteToAQuietShardOfTheSource(t *testing.T) {
	t.Parallel()
	from := startBlindlog(t, 2)
	for range 10 {
		put(t, from.Client, "counter", "")
	}
	busiest, quiet := get(t, from.Client, "counter").Header, 0
	for get(t, from.Client, partition(quiet)).Header.ClusterId == busiest.ClusterId {
		quiet++
	}
	put(t, from.Client, partition(quiet), "none")
	c, _ := openOneShard(t, from, busiest.Revision)
	put(t, from.Client, partition(quiet), "penicillin")
	for range 2 {
		from.importInto(t, c, "--yes").awaitEnd(false, "has taken writes since")
	}
}

// No signal can be timed between two shards' last steps, so the test takes the first one itself.
func openOneShard(t *testing.T, from source, revision int64) (*cluster.Cluster, *clientv3.Client) {
	c, ours := startTarget(t, cluster.Options{Shards: 2})
	run := from.importInto(t, c, "--follow")
	run.awaitText(ready)
	run.end(syscall.SIGKILL)

	const state, runOfState, shard, runOfRequest, advance, finish = 4, 3, 1, 2, 6, 9 // as in load.proto
	found, _ := protowire.ConsumeBytes(field(loadStep(t, ours, nil), state))
	for _, it := range [][3]uint64{{0, advance, uint64(revision)}, {1, advance, uint64(revision)}, {0, finish, 1}} {
		step := append(protowire.AppendTag(nil, runOfRequest, protowire.VarintType), field(found, runOfState)...)
		step = protowire.AppendVarint(protowire.AppendTag(step, shard, protowire.VarintType), it[0])
		loadStep(t, ours, protowire.AppendVarint(protowire.AppendTag(step, protowire.Number(it[1]), protowire.VarintType), it[2]))
	}
	return c, ours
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

// K111. A source that is idle at night has not been stopped.
func TestWithNobodyToAskTheNewClusterStaysClosed(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	put(t, from.Client, "key", "early")
	c, ours := startTarget(t, cluster.Options{})
	unasked := from.importInto(t, c)
	must(t, unasked.stdin.(io.Closer).Close())
	unasked.awaitEnd(false, "stays closed")
	requireClosed(t, ours)
	put(t, from.Client, "key", "late")
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	requireSameRange(t, from.Client, ours, "")
}
