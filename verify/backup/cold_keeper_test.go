package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// startColdKeepers gives every node a folder for a bucket, and fills those with 200 patients.
func startColdKeepers(t *testing.T, options cluster.Options) *coldSite {
	options.ColdStorage = true
	s := startColdSite(t, options)
	s.admit(0, 200)
	s.awaitObjects(s.Nodes)
	s.awaitNodes(s.Nodes, "came to rest", func(n *cluster.Node, _ nodeReport) bool { return localBytes(n) <= 1<<20 })
	return s
}

func (s *coldSite) awaitObjects(nodes cluster.Nodes) {
	s.t.Helper()
	s.awaitNodes(nodes, "moved its values", func(n *cluster.Node, it nodeReport) bool {
		return isInService(it) && it.ColdBytes != nil && *it.ColdBytes > shares[n.Role]*3<<20
	})
}

// unmount takes the nodes' buckets away, until the result is called.
func (s *coldSite) unmount(nodes cluster.Nodes) (mount func()) {
	for _, n := range nodes {
		must(s.t, os.Rename(n.Bucket(), n.Bucket()+".away"))
	}
	s.awaitWarning(nodes, "cold storage is away")
	return func() {
		for _, n := range nodes {
			must(s.t, os.Rename(n.Bucket()+".away", n.Bucket()))
		}
	}
}

// requireAtEachKeeper reads all records, and has a transaction compare the oldest.
func (s *coldSite) requireAtEachKeeper(right []*mvccpb.KeyValue) {
	s.t.Helper()
	for _, keeper := range s.Keepers() {
		client, err := s.Client(keeper)
		must(s.t, err)
		defer client.Close()
		requireSame(s.t, site{s.Cluster, s.t, client}.records("patient/"), right, true)
		isRight := clientv3.Compare(clientv3.Value(string(right[0].Key)), "=", string(right[0].Value))
		if !call(s.t, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).If(isRight).Then(put("visited", 10)).Commit()
		}).Succeeded {
			s.t.Fatalf("a transaction at %s saw another value", keeper)
		}
	}
}

func TestKeepersWhoseColdStorageIsAwayServeReadsAndBackups(t *testing.T) {
	t.Parallel()
	s, v := startColdKeepers(t, cluster.Options{}), newVault(t)
	right := s.records("patient/")
	leader, err := s.Leader()
	must(t, err)

	// One keeper's bucket is left, and the acceptors' are of no help.
	mountMost := s.unmount(s.Nodes.Except(s.Keepers().Except(leader)[0]))
	s.requireAtEachKeeper(right)
	v.backUp(s.site).succeeds(upToDate)
	mountMost()

	// Only the acceptors' are left, across a restart.
	mountKeepers := s.unmount(s.Keepers())
	s.Keepers().Kill()
	must(t, s.Keepers().Start())
	s.requireAtEachKeeper(right)
	for _, keeper := range s.Keepers() {
		if log, _ := os.ReadFile(keeper.Log()); bytes.Contains(log, []byte("will be fetched again")) {
			t.Errorf("%s took values for lost", keeper)
		}
	}
	mountKeepers()

	s.loseAllData()
	v.restore(s.site).succeeds("Restored")
	s.awaitObjects(s.Nodes)
	requireSame(t, s.records("patient/"), right, true)
	s.awaitOneObjectForEachStub(filepath.Dir(leader.Bucket()))
}

func TestWithShamirErasureReachesKeepersColdStorageThroughChangesOfKeys(t *testing.T) {
	t.Parallel()
	s := startColdKeepers(t, cluster.Options{Sharing: "shamir"})
	right, keepers := without("patient/0/", s.records("patient/")), s.Keepers()
	if paths := s.Nodes.FilesHolding([]byte(secret)); paths != nil {
		t.Fatalf("%v show a record", paths)
	}
	// The oldest object begins with the first patient's ten values, or nearly.
	oldest := slices.MinFunc(keepers[0].Objects(), func(a, b cluster.File) int { return bytes.Compare([]byte(a.Path), []byte(b.Path)) })
	key := keepers[0].DecryptObject(oldest)[5*32:][:32]
	for _, n := range keepers {
		if !slices.ContainsFunc(cluster.Nodes{n}.FilesHolding(key), func(it string) bool { return filepath.Ext(it) == ".cold" }) {
			t.Fatalf("even before the erasure, the search finds nothing in the bucket of %s", n)
		}
		for _, object := range n.Objects() {
			if content, _ := os.ReadFile(object.Path); bytes.Contains(content, key) {
				t.Fatalf("%s shows a value's key", object.Path)
			}
		}
	}

	s.run("disk-key", "rotate", "--node", keepers[0].Name).succeeds("")
	mount := s.unmount(keepers[:1])
	erasing := s.run("erase", "--prefix=patient/0/", "--yes")
	erasing.says("No client can read")
	await(t, func() error {
		if paths := keepers[1:].FilesHolding(key); paths != nil {
			return fmt.Errorf("%v still have the key", paths)
		}
		return nil
	})
	if said := erasing.says(""); strings.Contains(said, "No node's disk can yield") {
		t.Fatalf("the erasure has not waited for the bucket:\n%s", said)
	}
	keepers[:1].Kill()
	erasing.kill()
	mount()
	must(t, errors.Join(keepers.Start(), s.AwaitHealthy()))
	s.run("erase", "--status").succeeds("No node's disk can yield")
	if paths := keepers.FilesHolding(key); paths != nil {
		t.Fatalf("%v still have the key", paths)
	}

	s.run("site-key", "add").succeeds("")
	s.requireAtEachKeeper(right)
	s.loseKeepers()
	s.requireAtEachKeeper(right)
}

func TestAKeepersColdStorageIsEmptiedWhenItsShardLeaves(t *testing.T) {
	t.Parallel()
	s := startColdKeepers(t, cluster.Options{Spares: true})
	right, drained := s.records("patient/"), s.Keepers()[:1]
	s.Spares = cluster.Nodes{s.Twin(drained[0])}
	must(t, s.Enlarge())
	mount := s.unmount(drained)
	draining := s.run("rebalance", "--drain", drained[0].Name, "--yes")
	await(t, func() error {
		if log, _ := os.ReadFile(drained[0].Log()); !bytes.Contains(log, []byte("cannot erase a shard")) {
			return fmt.Errorf("%s has not tried to drop its shard:\n%s", drained[0], draining.says(""))
		}
		return nil
	})
	if len(filesBelow(drained[0].Data(), ".cold")) == 0 {
		t.Fatal("it has forgotten its objects, and not deleted them")
	}
	mount()
	await(t, func() error {
		if left := len(drained[0].Objects()) + len(filesBelow(drained[0].Data(), ".cold")); left > 0 {
			return fmt.Errorf("%d objects and stubs are left", left)
		}
		return nil
	})
	s.awaitObjects(cluster.Nodes{s.Twin(drained[0])})
	s.requireAtEachKeeper(right)
}
