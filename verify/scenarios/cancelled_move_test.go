package scenarios

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// Each machine that is to gain a shard has room for a part of it.
func TestACancelledMoveGivesItsSpaceBack(t *testing.T) {
	const part, slack = 2 << 20, 1 << 20
	save := func(t *testing.T, client *clientv3.Client, partitions []string) {
		for _, partition := range partitions {
			for number := range 20 {
				indexSave(t, client, partition, number, 1, 1<<20)
			}
		}
	}
	// A keeper also leaves room for one message.
	for role, room := range map[string]int64{"keeper": 9 << 20, "acceptor": 4 << 20} {
		t.Run(role, func(t *testing.T) {
			c := cluster.ForTest(t, crowdedOptions(cluster.Options{SpareKeeper: role == "keeper", Spares: role == "acceptor"}))
			staying, drained := c.Acceptors(), c.Named("keeper-spare")
			if role == "acceptor" {
				c.Spares = c.Spares.Except(c.Spares.Keepers()...)
				must(t, c.Enlarge())
				staying, drained = staying[:1], c.Twin(staying[0])
			} else {
				staying = c.Keepers().Except(drained)
			}
			must(t, c.Operate("rebalance"))
			client, partitions := crowdedFillBy(t, c, staying, save)
			before := map[*cluster.Node]int64{}
			for _, n := range staying {
				before[n] = n.DiskBytes()
				size := before[n] + crowdedReserve*5/4 + room
				must(t, syscall.Mount("small", n.Data(), "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", size)))
			}
			await := func(what string, holds func(gained int64) bool) {
				fails := func(n *cluster.Node) bool { return !holds(n.DiskBytes() - before[n]) }
				for deadline := time.Now().Add(cluster.Patience); len(staying.Where(fails)) > 0; time.Sleep(50 * time.Millisecond) {
					if time.Now().After(deadline) {
						status, _ := c.Command("status")
						t.Fatalf("%v did not %s:\n%s", staying.Where(fails), what, strings.TrimSpace(status))
					}
				}
			}

			must(t, c.BeginOperating("rebalance", "--drain", drained.Name, "--ignore-room"))
			await("take in a part of a shard", func(gained int64) bool { return gained > part })
			if !c.Operator.Running() {
				t.Fatal("the move has ended, so this tests nothing")
			}
			cluster.Nodes{c.Operator}.Kill()
			must(t, c.Operate("rebalance", "--cancel"))
			await("give the space back", func(gained int64) bool { return gained < slack })
			crowdedExpectService(t, client, partitions)
		})
	}
}
