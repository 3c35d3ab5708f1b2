package applications

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func TestOnlyTheNamedPrefixesAreSpreadAndNoAnswerDependsOnTheHash(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	put := func(key string) clientv3.Op { return clientv3.OpPut(key, "") }

	home := do(t, client, together(put("/registry/pods/a/1"), put("/registry/nodes/b"), put("/c"), put("zone"))).Txn().Header
	told := <-client.Watch(bounded(t), "/", clientv3.WithPrefix(), clientv3.WithRev(home.Revision))
	if count(t, client, "/") != 3 || len(told.Events) != 3 {
		t.Fatalf("a tree that is not spread has %d records and %d events", count(t, client, "/"), len(told.Events))
	}
	_, err := client.Compact(bounded(t), home.Revision)
	must(t, err)
	if _, err := client.Get(bounded(t), "/c", clientv3.WithRev(home.Revision-1)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Fatalf("a read from before a Compact got %v", err)
	}

	patients := map[uint64][]string{}
	for patient := range 48 {
		shard := do(t, client, bundle(patient, 0, 2, 10)).Txn().Header.ClusterId - home.ClusterId
		patients[shard] = append(patients[shard], resource(patient, 0))
		for _, other := range []string{"index/name", resource(patient+1, 0)} {
			if _, err := client.Do(bounded(t), together(put(resource(patient, 0)), put(other))); !strings.Contains(fmt.Sprint(err), "spans shards") {
				t.Fatalf("patient %d and %s in one transaction got %v", patient, other, err)
			}
		}
	}
	inShard1 := metadata.AppendToOutgoingContext(bounded(t), "blindlog-shard", "1")
	_, err = client.Do(inShard1, together(put(patients[1][0]), put(patients[1][1])))
	must(t, err)
	if _, err := client.Do(inShard1, together(put(patients[1][0]), put(patients[0][0]))); err == nil {
		t.Fatal("a shard took a key of another")
	}
	if files := c.Acceptors().FilesHolding([]byte("patient/")); len(files) > 0 {
		t.Fatalf("the prefix can be read in %v", files)
	}
}

// AP4
func TestARequestThatNamesAShardActsOnlyThere(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2})
	client := connect(t, c, c.Keepers()...)
	const key = "patient/7/allergy"
	first := do(t, client, clientv3.OpGet("unspread")).Get().Header.ClusterId
	home := do(t, client, clientv3.OpPut(key, "nuts")).Put().Header.ClusterId - first
	in := func(ctx context.Context, shard uint64) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "blindlog-shard", fmt.Sprint(shard))
	}
	for shard, wanted := range map[uint64]int64{home: 1, 1 - home: 0} {
		for _, prefix := range []string{"patient/7/", "patient/"} {
			var found clientv3.OpResponse
			await(t, func(ctx context.Context) (err error) {
				found, err = client.Do(in(ctx, shard), together(clientv3.OpGet(prefix, clientv3.WithPrefix())))
				return err
			})
			if count := found.Txn().Responses[0].GetResponseRange().Count; count != wanted {
				t.Fatalf("a transaction counted %d under %s in shard %d", count, prefix, shard)
			}
		}
	}
	put := clientv3.OpPut(key, "none")
	for _, write := range []clientv3.Op{put, together(put), clientv3.OpDelete(key)} {
		if _, err := client.Do(in(bounded(t), 1-home), write); !strings.Contains(fmt.Sprint(err), "a key of another shard") {
			t.Fatalf("a write for the other shard got %v", err)
		}
	}
	if kept := do(t, client, clientv3.OpGet(key)).Get().Kvs; len(kept) != 1 || kept[0].Version != 1 {
		t.Fatalf("the record is %v", kept)
	}
}

// TB10
func TestStatusAndAlarmHaveTheRevisionThatCompactGoesBy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: 2, SpareKeeper: true})
	client, outsider := connect(t, c, c.Keepers()[0]), c.Keepers()[3]
	text, err := os.ReadFile(c.Config())
	must(t, err)
	seat := regexp.MustCompile(`(?s)(.*keepers = \[[^]]*)keeper-a2`)
	must(t, os.WriteFile(c.Config(), seat.ReplaceAll(text, []byte("${1}"+outsider.Name)), 0o644))
	must(t, c.Operate("apply", "--yes"))
	await(t, func(context.Context) error {
		if shards, err := c.Shards(); err != nil || shards[0].Seats(outsider) || !shards[1].Seats(outsider) || shards[1].Moving != nil {
			return fmt.Errorf("the shards are %v, %v", shards, err)
		}
		return nil
	})
	wanted := do(t, client, clientv3.OpPut("unspread", "")).Put().Header
	asker := connect(t, c, outsider)
	await(t, func(ctx context.Context) error {
		status, statusErr := asker.Status(ctx, asker.Endpoints()[0])
		alarms, alarmErr := asker.AlarmList(ctx)
		if err := errors.Join(statusErr, alarmErr); err != nil || alarms.Header.Revision == 0 {
			return fmt.Errorf("no revision was confirmed: %v", err)
		}
		if status.Header.Revision != wanted.Revision || alarms.Header.Revision != wanted.Revision || status.Header.ClusterId != wanted.ClusterId {
			t.Fatalf("shard 0 is at %v; Status has %v, and Alarm %v", wanted, status.Header, alarms.Header)
		}
		return nil
	})
}

func TestStatusWithoutALeaderNamesNoRevision(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()[0])
	do(t, client, clientv3.OpPut("k", ""))
	c.Acceptors().Kill()
	cluster.OutlastReadLeases()
	// The stock client would ask again until its deadline.
	status, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(bounded(t), &pb.StatusRequest{})
	if !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
		t.Errorf("without a quorum, Status gave %v, %v", status, err)
	}
}
