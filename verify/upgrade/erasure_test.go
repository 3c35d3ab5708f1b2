package upgrade

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// The disks are read, with all their keys, as they are when `erase` returns. The first erasure meets the
// files of 0.1.0, and the second a log that has been trimmed and upgraded. The fixtures have one sharing each.
func TestNoDiskYieldsARecordOnceEraseHasReturned(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{"stopped", "shards"} {
		t.Run(fixture, func(t *testing.T) {
			c := unpack(t, "testdata/a8e91248/"+fixture+".tar.xz")
			for round, prefix := range Partitions[:3] {
				c.serve(Nodes...)
				if round == 2 {
					c.upgrade()
				}
				traces := c.tracesOf(prefix)
				said, err := c.Site.Run("erase", "--prefix", prefix, "--yes", "--config", c.Config())
				// On a crowded machine a node may miss its second to answer.
				for tries := 0; strings.Contains(said, "nodes are away") && tries < 5; tries++ {
					said, err = c.Site.Run("erase", "--status", "--config", c.Config())
				}
				c.must(err)
				c.End(syscall.SIGKILL, Nodes...)
				if files := c.filesHolding(traces); len(files) > 0 {
					c.Fatalf("%s is still in %v", prefix, files)
				}
			}
		})
	}
}

// tracesOf writes one more record. It returns pieces of the values under the prefix, and of acceptors' headers.
func (c *trial) tracesOf(prefix string) (traces [][]byte) {
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	fresh := rand.Text()
	var answer *clientv3.TxnResponse
	c.must(Persist(c.Context(), func() (err error) {
		ops := []clientv3.Op{clientv3.OpPut(prefix+"fresh", fresh), clientv3.OpGet(prefix, clientv3.WithPrefix())}
		answer, err = client.Txn(c.Context()).Then(ops...).Commit()
		return err
	}))
	for _, record := range answer.Responses[1].GetResponseRange().Kvs {
		if len(record.Value) >= len(fresh) {
			traces = append(traces, record.Value[:len(fresh)])
		}
	}
	c.eachFile(Acceptors, func(path string, content []byte) {
		for piece := range slices.Chunk(content, 64) {
			if strings.HasSuffix(path, ".segment") && len(slices.Compact(slices.Sorted(slices.Values(piece)))) > 54 {
				traces = append(traces, piece)
				break
			}
		}
	})
	for tries := 0; len(c.filesHolding([][]byte{[]byte(fresh)})) == 0; tries++ {
		if tries == 100 {
			c.Fatal("even before the erasure, the search finds nothing")
		}
	}
	return traces
}

func (c *trial) filesHolding(traces [][]byte) (paths []string) {
	c.eachFile(Nodes, func(path string, content []byte) {
		if slices.ContainsFunc(traces, func(it []byte) bool { return bytes.Contains(content, it) }) {
			paths = append(paths, path)
		}
	})
	return paths
}

func (c *trial) eachFile(nodes []string, visit func(path string, content []byte)) {
	for _, node := range nodes {
		// A running node may delete a file meanwhile.
		_ = filepath.WalkDir(c.Data(node), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !strings.Contains(path, "ballast") {
				visit(path, cluster.ReadDecrypted(path))
			}
			return nil
		})
	}
}

// UH2: release 0.2.0 stored no slot, and only sending the erasure again gives it one.
func TestCheckingAnOldErasureIsNotAuditedAsOne(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.serve(Nodes...)
	c.upgrade()
	erasures := func() []string {
		trail, err := c.Site.Run("audit", "--prefix", ErasedPrefix, "--config", c.Config())
		c.must(err)
		return slices.DeleteFunc(strings.Split(trail, "\n"), func(line string) bool { return !strings.Contains(line, `"method":"Erase"`) })
	}
	before := erasures()
	said, err := c.Site.Run("erase", "--status", "--config", c.Config())
	for _, line := range erasures() {
		if !slices.Contains(before, line) {
			c.Errorf("the check is in the trail as an erasure: %s", line)
		}
	}
	// On a crowded machine a node may miss its second to answer.
	if !strings.Contains(said, "nodes are away") {
		c.must(err)
	}
}
