package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

func (s site) run(arguments ...string) *job {
	return launch(s.t, []string{}, cluster.Binary(), append(arguments, "--config", s.Config())...)
}

// keepWriting overwrites the records of patient 0 until it is told to stop.
func (s site) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	writer.Add(1)
	go func() {
		defer writer.Done()
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			s.admit(0, 1)
		}
	}()
	return func() { cancel(); writer.Wait() }
}

func without(prefix string, records []*mvccpb.KeyValue) []*mvccpb.KeyValue {
	return slices.DeleteFunc(slices.Clone(records), func(it *mvccpb.KeyValue) bool { return bytes.HasPrefix(it.Key, []byte(prefix)) })
}

// pieceOfShare is from the middle of the node's largest segment.
func pieceOfShare(n *cluster.Node) []byte {
	var largest []byte
	for _, file := range n.Files() {
		content, _ := os.ReadFile(file.Path)
		if content = bytes.TrimRight(content, "\x00"); strings.HasSuffix(file.Path, ".segment") && len(content) > len(largest) {
			largest = content
		}
	}
	piece := largest[len(largest)/2:]
	for bytes.Contains(piece[:96], []byte{0}) {
		piece = piece[1:]
	}
	return piece[:96]
}

func TestAnErasureOutlastsFailuresAndLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{Tuning: map[string]any{"segment_bytes": 1 << 20}})
	const name, value = "patient/1/an-unusual-name", "an unusual value"
	s.admit(0, 12)
	s.do(clientv3.OpPut(name, value))
	resend := func(ctx context.Context) (*clientv3.PutResponse, error) {
		ctx = metadata.NewOutgoingContext(ctx, metadata.Pairs("blindlog-request-id", "twice"))
		return s.client.Put(ctx, name, "later", clientv3.WithPrevKV())
	}
	past, before := call(t, resend).Header.Revision, s.records("patient/")
	leader, err := s.Leader()
	must(t, err)
	traces := map[*cluster.Node][][]byte{}
	for _, n := range s.Nodes {
		if traces[n] = [][]byte{[]byte(name), []byte(value)}; !slices.Contains(s.Keepers(), n) {
			traces[n] = [][]byte{pieceOfShare(n)}
		}
	}
	holders := func() cluster.Nodes {
		return s.Nodes.Where(func(n *cluster.Node) bool {
			return slices.ContainsFunc(traces[n], func(it []byte) bool { return cluster.Nodes{n}.FilesHolding(it) != nil })
		})
	}
	await(t, func() error {
		if found := holders(); len(found) < len(s.Nodes) {
			return fmt.Errorf("before the erasure, only %v have a trace", found)
		}
		return nil
	})

	defer s.keepWriting()()
	away := cluster.Nodes{s.Acceptors()[4], leader}
	erasing := s.run("erase", "--prefix=patient/1/", "--yes")
	erasing.says("Erasing")
	away.Kill()
	erasing.kill()
	s.run("erase", "--status").fails(fmt.Sprintf("may still hold what was erased: %s, %s.", away[0].Name, leader.Name))
	if found := holders().Except(away...); len(found) > 0 {
		t.Fatalf("%v still have a trace", found)
	}
	must(t, away.Start())
	must(t, s.AwaitHealthy())
	s.run("erase", "--status").succeeds("No node's disk can yield")
	if found := holders(); len(found) > 0 {
		t.Fatalf("%v still have a trace", found)
	}

	requireSame(t, call(t, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return s.client.Get(ctx, "patient/", clientv3.WithPrefix(), clientv3.WithRev(past))
	}).Kvs, without("patient/1/", before), true)
	await(t, func() error {
		if answer, err := resend(t.Context()); !strings.Contains(fmt.Sprint(err), "already carried out") {
			return fmt.Errorf("a write that was sent again got %v, %v", answer, err)
		}
		return nil
	})
	if left := s.records("patient/1/"); len(left) > 0 {
		t.Fatalf("%d records are left", len(left))
	}
	late := <-s.client.Watch(t.Context(), name, clientv3.WithRev(past))
	if len(late.Events) > 0 || !errors.Is(late.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("a watch from before the erasure got %d events, and %v", len(late.Events), late.Err())
	}
}

func TestNoRestoreUndoesAnErasure(t *testing.T) {
	t.Parallel()
	s, nightly, followed, stale := startSite(t, cluster.Options{Shards: 3}), newVault(t), newVault(t), newVault(t)
	s.admit(0, 12)
	stale.backUp(s).succeeds(upToDate)
	nightly.backUp(s).succeeds(upToDate)
	following := followed.backUp(s, "--follow")
	following.says("Following")
	for visit := range 9 {
		s.do(put(fmt.Sprintf("patient/1/visit/%d/x", visit), 100))
	}
	before, at := s.records(""), quietMoment()

	s.run("erase", "--status").succeeds("Nothing has been erased")
	s.run("erase", "--prefix=", "--yes").ends(2, "a prefix has 1 to")
	s.run("erase", "--prefix=patient/1", "--yes").fails(`Did you mean "patient/1/"?`)
	s.run("erase", "--prefix=patient/1/").fails("would erase 19 records")
	requireSame(t, s.records(""), before, true)
	s.run("erase", "--prefix=patient/1/", "--yes", "--no-wait").succeeds("Erased 19 records")
	s.run("erase", "--prefix=patient/1", "--yes").fails(`Did you mean "patient/1/"?`)
	nightly.backUp(s).succeeds(upToDate)
	stale.restore(s, "--prefix=patient/1/", "--yes").fails("Leaving out what was erased")
	requireSame(t, s.records(""), without("patient/1/", before), true)

	s.do(put("patient/1/0", 100))
	after := s.records("")
	nightly.backUp(s).succeeds(upToDate)
	must(t, following.Process.Signal(os.Interrupt))
	following.succeeds(upToDate)
	s.Nodes.Kill()
	s = startSite(t, cluster.Options{})
	followed.restore(s, "--at", at).succeeds("Restored")
	requireSame(t, s.records(""), without("patient/1/", before), true)
	s.loseAllData()
	nightly.restore(s).succeeds("Restored")
	requireSame(t, s.records(""), after, true)
}
