// The Lock and Election services. Their messages come only with etcd's server, so they are spelled out here.

package compat

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	v3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

const lock, election = "/v3lockpb.Lock/", "/v3electionpb.Election/"

// fields encodes a message whose fields are numbered from 1.
func fields(values ...any) string {
	var encoded []byte
	for i, value := range values {
		if number, ok := value.(int); ok {
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, protowire.Number(i+1), protowire.VarintType), uint64(number))
		} else {
			encoded = protowire.AppendString(protowire.AppendTag(encoded, protowire.Number(i+1), protowire.BytesType), value.(string))
		}
	}
	return string(encoded)
}

// begin sends a request. The result waits for the next answer, and gives it without what names the server.
func begin(t *testing.T, ctx context.Context, client *v3.Client, method string, request ...any) func() string {
	call, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, patient...)
	must(t, err)
	var message emptypb.Empty
	message.ProtoReflect().SetUnknown([]byte(fields(request...)))
	must(t, call.SendMsg(&message))
	must(t, call.CloseSend())
	return func() string {
		var answer pb.CompactionResponse // all but its header stays encoded
		if err := call.RecvMsg(&answer); err != nil {
			return fmt.Sprint(method, ": ", status.Convert(err).Message())
		}
		return fmt.Sprintf("%s: revision %d, %q", method, answer.Header.Revision, answer.XXX_unrecognized)
	}
}

func playLocksAndElections(t *testing.T, client *v3.Client) (answers []string) {
	note := func(next func() string) { answers = append(answers, next()) }
	call := func(method string, request ...any) func() string {
		return begin(t, bounded(t), client, method, request...)
	}
	awaitKeys := func(count int64) {
		for ctx := bounded(t); ; time.Sleep(5 * time.Millisecond) {
			found, err := client.Get(ctx, "", v3.WithPrefix())
			if must(t, err); found.Count == count {
				return
			}
		}
	}
	for id := range int64(3) {
		_, err := v3.RetryLeaseClient(client).LeaseGrant(bounded(t), &pb.LeaseGrantRequest{ID: 10 + id, TTL: 6000})
		must(t, err)
	}

	note(call(lock+"Lock", "ward", 99))
	note(call(lock+"Lock", "ward", 10))
	impatient, giveUp := context.WithCancel(t.Context())
	begin(t, impatient, client, lock+"Lock", "ward", 11)
	awaitKeys(2)
	third := call(lock+"Lock", "ward", 12)
	awaitKeys(3)
	giveUp()
	awaitKeys(2)
	note(call(lock+"Unlock", "ward/a"))
	note(third)
	note(call(lock+"Unlock", "ward/c"))

	note(call(election+"Leader", "chief"))
	observed := call(election+"Observe", "chief")
	note(call(election+"Campaign", "chief", 10, "ada"))
	note(observed)
	rival := call(election+"Campaign", "chief", 11, "bo")
	awaitKeys(2)
	note(call(election+"Proclaim", fields("chief", "chief/a", 7, 10), "wrong revision"))
	note(call(election+"Proclaim", fields("chief", "chief/a", 8, 10), "ann"))
	note(observed)
	note(call(election + "Resign"))
	note(call(election+"Resign", fields("chief", "chief/a", 8, 10)))
	note(rival)
	note(observed)
	note(call(election+"Leader", "chief"))
	return answers
}

func TestLocksAndElectionsGetEtcdsAnswers(t *testing.T) {
	p := startPair(t)
	theirs, ours := playLocksAndElections(t, p.etcd), playLocksAndElections(t, p.keepers[0])
	for i, answer := range theirs {
		if ours[i] != answer {
			t.Errorf("\n    etcd: %s\nblindlog: %s", answer, ours[i])
		}
	}
}
