// Package stream checks RangeStream with etcd's stock client of 3.7, and times an export.
package stream

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	v3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"blindlog/verify/cluster"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t testing.TB, c *cluster.Cluster, keeper *cluster.Node) *v3.Client {
	client, err := c.Client(keeper)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// Twenty records share a partition, and are written together. The partitions are in no order.
const perPatient = 20

func key(n int) string {
	return fmt.Sprintf("p%08x/%02d", uint32(n/perPatient)*2654435761, n%perPatient)
}

func load(t testing.TB, client *v3.Client, records int, value func(n int) string) {
	var group errgroup.Group
	group.SetLimit(32)
	for first := 0; first < records; first += perPatient {
		group.Go(func() error {
			var puts []v3.Op
			for n := first; n < first+perPatient; n++ {
				puts = append(puts, v3.OpPut(key(n), value(n)))
			}
			for {
				_, err := client.Txn(t.Context()).Then(puts...).Commit()
				if !errors.Is(err, rpctypes.ErrTooManyRequests) {
					return err
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	must(t, group.Wait())
}

// Some are empty, some lie in headers and most are values: 8 KB on average.
func mixed(n int) string { return strings.Repeat(fmt.Sprintf("%07d.", n), n%9*n%2048) }

// whole merges what is left of a stream, and fails if any chunk but the last has more than records.
func whole(t *testing.T, chunks v3.GetStreamChan) (*pb.RangeResponse, error) {
	merged := &pb.RangeResponse{}
	for chunk := range chunks {
		if chunk.Err() != nil {
			return nil, chunk.Err()
		}
		if merged.Header != nil || chunk.Header == nil && (chunk.More || chunk.Count != 0 || len(chunk.Kvs) == 0) {
			t.Fatal("a chunk before the last has a header or a count, or no records")
		}
		if proto.Size(chunk.RangeResponse) > 4<<20 {
			t.Fatal("a chunk is larger than gRPC's default limit")
		}
		proto.Merge(merged, chunk.RangeResponse)
	}
	return merged, nil
}

func open(t testing.TB, client *v3.Client, key string, options ...v3.OpOption) v3.GetStreamChan {
	chunks, err := client.GetStream(t.Context(), key, options...)
	must(t, err)
	return chunks
}

// sameAsRange requires all but `raft_term` to agree at once. That changes with an election, and is 0 while
// the keeper hears no leader. So if it differs the same two calls are made again, until it agrees too.
func sameAsRange(t *testing.T, client *v3.Client, key string, options ...v3.OpOption) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		want, wantErr := client.Get(t.Context(), key, options...)
		got, err := whole(t, open(t, client, key, options...))
		if fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Fatalf("from %q the stream gave %v, and Range %v", key, err, wantErr)
		} else if err != nil {
			return
		}
		term := want.Header.RaftTerm
		want.Header.RaftTerm = got.Header.GetRaftTerm()
		if !proto.Equal(got, (*pb.RangeResponse)(want)) {
			t.Fatalf("from %q the stream gave %d of %d records under %v, and Range %d of %d under %v",
				key, len(got.Kvs), got.Count, got.Header, len(want.Kvs), want.Count, want.Header)
		} else if term == got.Header.RaftTerm {
			return
		} else if time.Since(began) > cluster.Patience {
			t.Fatalf("from %q the stream keeps giving the term %d, and Range %d", key, got.Header.RaftTerm, term)
		}
	}
}

func TestAStreamGivesWhatRangeDoes(t *testing.T) {
	const records = 3000
	for name, options := range map[string]cluster.Options{
		"one shard":   {SpareKeeper: true},
		"four shards": {Shards: 4, SpareKeeper: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.ForTest(t, options)
			member, stranger := connect(t, c, c.Keepers()[0]), connect(t, c, c.Keepers()[3])
			load(t, member, records, mixed)
			load(t, member, records/10, func(int) string { return "newer" })
			_, err := member.Delete(t.Context(), key(0)[:10], v3.WithPrefix())
			must(t, err)
			_, err = member.Put(t.Context(), key(50), strings.Repeat("large", 300_000))
			must(t, err)
			random := rand.New(rand.NewPCG(1, 1))
			for round := range 80 {
				from := key(random.IntN(records))
				asked := []v3.OpOption{v3.WithFromKey(), v3.WithLimit([]int64{0, 1, 20, 1000, records}[random.IntN(5)])}
				for _, option := range []v3.OpOption{
					v3.WithKeysOnly(), v3.WithCountOnly(), v3.WithRev(random.Int64N(200)),
					v3.WithRange(key(random.IntN(records))), v3.WithRange(from[:9] + "0"), v3.WithRange(""),
				} {
					if random.IntN(7) == 0 {
						asked = append(asked, option)
					}
				}
				if random.IntN(5) > 0 {
					asked = append(asked, v3.WithSerializable())
				}
				sameAsRange(t, []*v3.Client{member, stranger}[round%2], from, asked...)
			}
			sameAsRange(t, member, "")
		})
	}
}

func TestAStreamThatIsReadSlowly(t *testing.T) {
	const records = 8000
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	client := connect(t, c, c.Keepers()[0])
	load(t, client, records, mixed)
	// Some ten megabytes are under way before the keeper must wait for the client.
	begin := func(client *v3.Client) (v3.GetStreamChan, int) {
		chunks := open(t, client, "p", v3.WithPrefix())
		first := <-chunks
		must(t, first.Err())
		return chunks, len(first.Kvs)
	}

	t.Run("shows no later write", func(t *testing.T) {
		before, err := client.Get(t.Context(), "p", v3.WithPrefix())
		must(t, err)
		chunks, seen := begin(client)
		_, err = client.Txn(t.Context()).Then(v3.OpDelete("pe", v3.WithPrefix()), v3.OpPut("pff", "new"),
			v3.OpPut(string(before.Kvs[records-1].Key), "newer")).Commit()
		must(t, err)
		rest, err := whole(t, chunks)
		must(t, err)
		before.Header.RaftTerm = rest.Header.GetRaftTerm() // it may change meanwhile; sameAsRange judges it
		if !proto.Equal(rest, &pb.RangeResponse{Header: before.Header, Kvs: before.Kvs[seen:], Count: records}) {
			t.Fatal("the stream is not of one revision")
		}
	})
	t.Run("ends when its revision is compacted", func(t *testing.T) {
		chunks, _ := begin(connect(t, c, c.Keepers()[0]))
		put, err := client.Put(t.Context(), "other", "")
		must(t, err)
		_, err = client.Compact(t.Context(), put.Header.Revision)
		must(t, err)
		if _, err := whole(t, chunks); !errors.Is(err, rpctypes.ErrCompacted) {
			t.Fatalf("got %v", err)
		}
	})
	t.Run("is refused what etcd refuses", func(t *testing.T) {
		for _, option := range []v3.OpOption{v3.WithSort(v3.SortByKey, v3.SortDescend), v3.WithMinModRev(2)} {
			if _, err := whole(t, open(t, client, "p", v3.WithPrefix(), option)); status.Code(err) != codes.Unimplemented {
				t.Fatalf("got %v", err)
			}
		}
	})
	t.Run("ends when its right is taken away", func(t *testing.T) {
		chunks, _ := begin(connect(t, c, c.Keepers()[0]))
		allowReading(t, c, "p0")
		for _, chunks := range []v3.GetStreamChan{open(t, client, "p", v3.WithPrefix()), chunks} {
			if _, err := whole(t, chunks); !errors.Is(err, rpctypes.ErrPermissionDenied) {
				t.Fatalf("got %v", err)
			}
		}
		sameAsRange(t, client, "p0", v3.WithPrefix())
	})
}

// Such a keeper hears of no erasure and no revocation.
func TestAStreamEndsAtAKeeperThatIsCutOff(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	load(t, client, 8000, mixed)
	chunks := open(t, client, "p", v3.WithPrefix())
	first := <-chunks
	must(t, first.Err())
	c.Isolate(c.Keepers()[:1])
	if _, err := whole(t, chunks); err == nil {
		t.Fatal("it sent all of the stream")
	}
}

func allowReading(t *testing.T, c *cluster.Cluster, prefix string) {
	var config map[string]any
	text, err := os.ReadFile(c.Config())
	must(t, errors.Join(err, toml.Unmarshal(text, &config)))
	config["client"] = []map[string]any{{"name": "client", "read": []string{prefix}, "admin": true}}
	text, err = toml.Marshal(config)
	must(t, errors.Join(err, os.WriteFile(c.Config(), text, 0o644)))
	if output, err := exec.Command(cluster.Binary(), "apply", "--config", c.Config()).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// One stream of 8 KiB records, each of which is checked: go test -run - -bench Export -benchtime 3x
func BenchmarkExport(b *testing.B) {
	value := func(n int) string { return key(n) + strings.Repeat(".", 8192-len(key(n))) }
	for _, records := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			c := cluster.ForTest(b, cluster.Options{})
			client := connect(b, c, c.Keepers()[0])
			load(b, client, records, value)
			b.SetBytes(int64(records) * 8192)
			for b.Loop() {
				seen, last := 0, ""
				for chunk := range open(b, client, "p", v3.WithPrefix()) {
					must(b, chunk.Err())
					for _, kv := range chunk.Kvs {
						if string(kv.Key) <= last || len(kv.Value) != 8192 || string(kv.Value[:len(kv.Key)]) != string(kv.Key) {
							b.Fatalf("%s is out of order, or has another's value", kv.Key)
						}
						seen, last = seen+1, string(kv.Key)
					}
				}
				if seen != records {
					b.Fatalf("got %d records", seen)
				}
			}
		})
	}
}
