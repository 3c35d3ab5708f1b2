package upgrade

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
)

// TY1. The grants reach that keeper before any other node can tell it of the upgrade.
func TestAKeeperThatMissedTheUpgradeKeepsTheIDsOfGrants(t *testing.T) {
	c := unpack(t, "testdata/0d697c23/features.tar.xz")
	late, others := Keepers[1], Except(Nodes, Keepers[1])
	c.serve(Nodes...)
	c.End(syscall.SIGTERM, late)
	c.serve()
	c.must(c.Administer("upgrade", "--without", late))
	c.Signal(syscall.SIGSTOP, others...)
	c.must(c.Start(late))
	client, err := c.Client("client", late)
	c.must(err)
	defer client.Close()
	for ctx, link := c.patiently(), client.ActiveConnection(); link.GetState() != connectivity.Ready; c.must(ctx.Err()) {
		link.Connect()
		time.Sleep(10 * time.Millisecond)
	}
	grant := func(number int) (id clientv3.LeaseID) {
		ctx := metadata.AppendToOutgoingContext(c.patiently(), "blindlog-request-id", fmt.Sprint("grant-", number))
		err := Persist(ctx, func() error {
			granted, err := client.Grant(ctx, 600)
			if err == nil {
				id = granted.ID
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
		return id
	}
	var all sync.WaitGroup
	for number := range 20 {
		all.Go(func() {
			if first, again := grant(number), grant(number); first != again {
				t.Errorf("grant %d was applied twice", number)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	c.Signal(syscall.SIGCONT, others...)
	all.Wait()
}
