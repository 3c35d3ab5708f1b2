// Uses the features that came with format v9.

package main

import (
	"context"
	"fmt"
	"log"
	"regexp"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/upgrade"
)

func (m *maker) useFeatures() {
	ctx, client := context.Background(), checked(m.Client("client", upgrade.Keepers...))
	defer client.Close()
	checked(clientv3.RetryLeaseClient(client).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(upgrade.LeaseID), TTL: upgrade.LeaseSeconds}))
	for _, key := range upgrade.LeasedKeys() {
		checked(client.Put(ctx, key, "leased", clientv3.WithLease(upgrade.LeaseID)))
	}
	checked(client.Put(ctx, upgrade.ErasedPrefix+"small", "erased"))
	checked(client.Put(ctx, upgrade.ErasedPrefix+"large", strings.Repeat("erased", 500)))
	backUp := func() { must(m.Administer(append([]string{"backup"}, m.Backup("--to")...)...)) }
	backUp()
	must(m.Administer("erase", "--prefix", upgrade.ErasedPrefix, "--yes"))
	checked(client.Put(ctx, upgrade.LaterKey, "later"))
	m.write(20)

	now := time.Now().UnixMilli()
	features := &upgrade.Features{UUID: fmt.Sprintf("%08x-%04x-7000-8000-000000000001", now>>16, now&0xffff)}
	features.IDRevisions = checked(upgrade.PutsWithIDs(ctx, client, features.UUID))
	trail := checked(m.Run("audit", "--prefix", upgrade.LaterKey, "--config", m.Config()))
	features.Trail = strings.Join(regexp.MustCompile(`(?m)^\{.*\n`).FindAllString(trail, -1), "")
	verdict := checked(m.Run("audit", "--verify", "--config", m.Config()))
	_, features.Seal, _ = strings.Cut(strings.TrimSpace(verdict), "--seal ")
	if features.Seal == "" || features.Trail == "" {
		log.Panic(trail, verdict)
	}
	backUp()
	m.read()
	m.ledger.Features = features
}

// killInALargeDelete ends every node once a watcher has seen the first piece.
func (m *maker) killInALargeDelete() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	client := checked(m.Client("client", upgrade.Keepers...))
	defer client.Close()
	var puts []clientv3.Op
	for number := range upgrade.DeletedCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(upgrade.DeletedPrefix, number), ""))
	}
	revision := checked(client.Txn(ctx).Then(puts...).Commit()).Header.Revision
	m.read()
	events := client.Watch(ctx, upgrade.DeletedPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	go func() {
		if _, err := client.Delete(ctx, upgrade.DeletedPrefix, clientv3.WithPrefix()); err == nil {
			log.Panic("the delete has ended")
		}
	}()
	<-events
	m.End(syscall.SIGKILL, upgrade.Nodes...)
}
