// A write with a blindlog-request-id is applied once, and every try gets the first answer.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

func withID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id)
}

// answerTo gives what a transaction was told, without the fields that name the keeper.
func answerTo(ctx context.Context, kv clientv3.KV, id string, op clientv3.Op) (string, error) {
	response, err := kv.Do(withID(ctx, id), op)
	if err != nil {
		return "", err
	}
	var message interface {
		GetHeader() *pb.ResponseHeader
		String() string
	}
	switch {
	case op.IsPut():
		message = (*pb.PutResponse)(response.Put())
	case op.IsDelete():
		message = (*pb.DeleteRangeResponse)(response.Del())
	default:
		message = (*pb.TxnResponse)(response.Txn())
	}
	message.GetHeader().MemberId, message.GetHeader().RaftTerm = 0, 0
	return message.String(), nil
}

func writesOfEachKind(folder string) []clientv3.Op {
	a, b, chart := folder+"a", folder+"b", strings.Repeat("chart", 20_000)
	create := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(b), "=", 0)},
		[]clientv3.Op{clientv3.OpPut(b, chart), clientv3.OpGet(folder, clientv3.WithPrefix())},
		[]clientv3.Op{clientv3.OpGet(b)})
	return []clientv3.Op{
		clientv3.OpPut(a, chart),
		clientv3.OpPut(a, "short", clientv3.WithPrevKV()),
		create,
		create, // Its comparison fails this time.
		clientv3.OpDelete(folder, clientv3.WithPrefix(), clientv3.WithPrevKV()),
		clientv3.OpDelete(a), // There is nothing to delete yet.
		clientv3.OpPut(a, "last"),
	}
}

func TestAWriteWithAnIDGetsItsFirstAnswerAtAnyKeeperAfterAnyFault(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]cluster.Options{"one log": {}, "shards": {Shards: 4, SpareKeeper: true}} {
		t.Run(name, func(t *testing.T) {
			c := cluster.ForTest(t, options)
			var writes []clientv3.Op
			for patient := range 6 {
				writes = append(writes, writesOfEachKind(fmt.Sprintf("patient/%d/", patient))...)
			}
			send := func(keeper *cluster.Node) (answers []string) {
				client, ctx := connect(t, c, keeper), patiently(t)
				for id := 0; id < len(writes); {
					answer, err := answerTo(ctx, client, fmt.Sprint(id), writes[id])
					if err == nil {
						answers, id = append(answers, answer), id+1
					} else if ctx.Err() != nil || !strings.HasPrefix(err.Error(), "etcdserver: ") {
						t.Fatalf("write %d at %v: %v", id, keeper, err)
					}
				}
				got, err := client.Get(ctx, "patient/5/", clientv3.WithPrefix())
				must(t, err)
				return append(answers, fmt.Sprint(got.Kvs, got.Header.Revision))
			}
			first := send(c.Keepers()[0])
			repeat := func(after string, keepers cluster.Nodes) {
				for _, keeper := range keepers {
					if !reflect.DeepEqual(send(keeper), first) {
						t.Fatalf("after %s, %v gives other answers", after, keeper)
					}
				}
			}
			repeat("nothing", c.Keepers())

			leader, err := c.Leader()
			must(t, err)
			cluster.Nodes{leader}.Kill()
			repeat("a failover", c.Keepers().Except(leader))

			c.Nodes.Kill()
			must(t, errors.Join(c.Nodes.Start(), c.AwaitHealthy()))
			repeat("a restart", c.Keepers())

			c.Keepers().Kill()
			must(t, errors.Join(c.Keepers().Wipe(), c.Keepers().Start(), c.AwaitHealthy()))
			repeat("a rebuild from shares", c.Keepers())
		})
	}
}

func TestAnIDThatCannotBeHonouredIsToldWhy(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, ctx := connect(t, c, c.Keepers()[0]), patiently(t)
	expect := func(ctx context.Context, id string, op clientv3.Op, code codes.Code, text string) {
		t.Helper()
		if _, err := answerTo(ctx, client, id, op); status.Code(err) != code || !strings.Contains(fmt.Sprint(err), text) {
			t.Errorf("id %q: %v", id, err)
		}
	}
	put, remove := clientv3.OpPut("a", "secret"), clientv3.OpDelete("a", clientv3.WithPrevKV())
	longest := strings.Repeat("x", 64)
	expect(ctx, longest, put, codes.OK, "")
	expect(ctx, longest, clientv3.OpPut("a", "other"), codes.InvalidArgument, "already used for a different request")
	expect(ctx, longest+"x", put, codes.InvalidArgument, "1 to 64 bytes")
	expect(ctx, "", put, codes.InvalidArgument, "1 to 64 bytes")
	expect(withID(ctx, "one"), "two", put, codes.InvalidArgument, "may have one")
	const madeIn2096 = "03a00000-0000-7000-8000-000000000000"
	expect(ctx, madeIn2096, put, codes.FailedPrecondition, "ahead of the leader's clock")
	expect(ctx, "remove", remove, codes.OK, "")
	_, err := client.Compact(ctx, 3)
	must(t, err)
	expect(ctx, "remove", remove, codes.AlreadyExists, "carried out (revision 3, succeeded true)")
	// A read may carry any id.
	got, err := client.Get(withID(ctx, longest), "a")
	must(t, err)
	if got.Header.Revision != 3 {
		t.Errorf("the revision is %d", got.Header.Revision)
	}
}

func TestIDsBelongToANameAndItsRightsStillApply(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		admin := firstAdministrator(t)
		admin.edit(t, func(config table) {
			for _, name := range []string{"ward", "pharmacy"} {
				config["client"] = append(config["client"].([]any), table{"name": name, "read": []string{""}, "write": []string{""}})
			}
		})
		t.Must(errors.Join(admin.run("apply"), admin.run("cert", "issue", "ward"), admin.run("cert", "issue", "pharmacy")))
		send := func(name, id string, op clientv3.Op) (string, error) {
			identity, err := t.TLS(name)
			t.Must(err)
			client, err := cluster.Connect(identity, "https://"+t.Leader().Client)
			t.Must(err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
			defer cancel()
			return answerTo(ctx, client, id, op)
		}
		put, swap := clientv3.OpPut("chart", "entry"), clientv3.OpPut("chart", "entry", clientv3.WithPrevKV())
		pharmacys, err := send("pharmacy", "1", put)
		t.Must(err)
		wards, err := send("ward", "1", put)
		t.Must(err)
		t.Require(wards != pharmacys, "the ward got the pharmacy's answer")

		t.Must(admin.run("cert", "issue", "ward"))
		again, err := send("ward", "1", put)
		t.Must(err)
		t.Require(again == wards, "a new certificate does not find its name's ids")

		_, err = send("ward", "2", swap)
		t.Must(err)
		admin.edit(t, func(config table) { entry(config, "client", "ward")["read"] = []string{"elsewhere/"} })
		t.Must(admin.run("apply"))
		_, err = send("ward", "2", swap)
		t.Require(strings.Contains(fmt.Sprint(err), "permission denied"), "an answer outlasts the right to read it")
	})
}
