package scenarios

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

var defaultSizes = flag.Bool("default-sizes", false, "fill disks at the default reserve and segment size, which takes 8 GB of memory and some minutes")

// The tests of spent_reserve_test.go with their limits, and the default reserve and segment size. Data
// that could spend such a reserve would not fit on one machine, so half of it is taken off the disks.
func TestFullDisksAtTheDefaultSizes(t *testing.T) {
	if !*defaultSizes {
		t.Skip("this test needs -default-sizes")
	}
	t.Run("acceptors", func(t *testing.T) { fillAtTheDefaultSizes(t, (*cluster.Cluster).Acceptors, 1224, 45*time.Second) })
	t.Run("keepers", func(t *testing.T) { fillAtTheDefaultSizes(t, (*cluster.Cluster).Keepers, 2048, 4*time.Minute) })
}

func fillAtTheDefaultSizes(t *testing.T, role func(*cluster.Cluster) cluster.Nodes, mebibytes int, retrying time.Duration) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"reserve_bytes": "1GiB", "segment_bytes": "64MiB", "cache_bytes": "64MiB"}})
	nodes := role(c)
	nodes.Kill()
	for _, node := range nodes {
		must(t, mountOver(t, node, mebibytes))
	}
	must(t, errors.Join(nodes.Start(), c.AwaitHealthy()))
	client, err := c.Client()
	must(t, err)
	defer client.Close()

	var next atomic.Int64
	saved := reserveFill(t, client)
	next.Store(saved)
	t.Logf("%d records fitted; %s", saved, reserveFreeSpace(nodes))
	ctx, cancel := context.WithTimeout(t.Context(), retrying)
	defer cancel()
	reserveKeepPutting(ctx, client, &next)
	<-ctx.Done()
	t.Logf("puts were retried for %v; %s", retrying, reserveFreeSpace(nodes))
	reserveRequireRunning(t, c.Nodes)

	for _, node := range nodes {
		must(t, syscall.Mount("small", node.Data(), "tmpfs", syscall.MS_REMOUNT, fmt.Sprintf("size=%dm", mebibytes-520)))
	}
	began := time.Now()
	if deleted, err := reserveDeleteLastHalf(t, client, saved); err != nil {
		t.Errorf("after %d deletes among %d records, none has gone through for a minute: %v", deleted, saved, err)
	}
	t.Logf("deleting took %v; %s", time.Since(began), reserveFreeSpace(nodes))
	reserveRequireRunning(t, c.Nodes)
	reserveRequireReadsAfterAFailover(t, c, client)
}

// mountOver moves the folder of a node that is down onto a disk of its own.
func mountOver(t *testing.T, node *cluster.Node, mebibytes int) error {
	if err := tryMountOver(t, node, mebibytes); err != nil {
		t.Skipf("this test needs to mount a tmpfs: %v", err)
	}
	return nil
}

// tryMountOver leaves the folder as it was if it cannot mount.
func tryMountOver(t *testing.T, node *cluster.Node, mebibytes int) error {
	aside := node.Data() + ".aside"
	must(t, errors.Join(os.Rename(node.Data(), aside), os.Mkdir(node.Data(), 0o700)))
	if err := syscall.Mount("small", node.Data(), "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", mebibytes)); err != nil {
		must(t, errors.Join(os.Remove(node.Data()), os.Rename(aside, node.Data())))
		return err
	}
	t.Cleanup(func() { _ = syscall.Unmount(node.Data(), syscall.MNT_DETACH) })
	must(t, os.CopyFS(node.Data(), os.DirFS(aside)))
	return nil
}
