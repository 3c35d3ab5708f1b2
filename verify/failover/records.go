// The records that are written, and the check of what became of them.

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const (
	prefix     = "record/"
	valueBytes = 8192

	// Well within what a keeper lets one connection have open.
	connectionRecords = 250
	waveConnections   = 4
	waveRecords       = waveConnections * connectionRecords
)

// records are each written once, under a number that decides their bytes.
type records struct {
	sent    int
	senders sync.WaitGroup

	mutex        sync.Mutex
	acknowledged map[int]int64 // the revision of each
}

func key(number int) string { return fmt.Sprintf("%s%09d", prefix, number) }

func value(number int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(number))
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8(seed).Read(value) // never fails
	return value
}

// send returns at once. The writes wait for their answers until the client is closed.
func (r *records) send(client *clientv3.Client) {
	for range connectionRecords {
		number := r.next()
		r.senders.Go(func() { _ = r.put(client.Ctx(), client, number) })
	}
}

func (r *records) next() int {
	r.sent++
	return r.sent
}

func (r *records) put(ctx context.Context, client *clientv3.Client, number int) error {
	answer, err := client.Put(ctx, key(number), string(value(number)))
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.acknowledged[number] = answer.Header.Revision
	}
	return err
}

// readBack returns the revision of every record, once no sender is left. Each write made one
// revision, so a gap or a repeat would mean that slots were dropped, or two leaders' slots mixed.
func (r *records) readBack(client *clientv3.Client) map[int]int64 {
	found, taken := map[int]int64{}, map[int64]bool{}
	var latest int64
	for from, more := prefix, true; more; {
		ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
		page := checked(client.Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(2000)))
		cancel()
		for _, kv := range page.Kvs {
			var number int
			checked(fmt.Sscanf(string(kv.Key), prefix+"%d", &number))
			require(bytes.Equal(kv.Value, value(number)) && kv.Version == 1, "record %d is corrupt, or was written twice", number)
			require(!taken[kv.ModRevision], "two records have revision %d", kv.ModRevision)
			found[number], taken[kv.ModRevision] = kv.ModRevision, true
			from = string(kv.Key) + "\x00"
		}
		latest, more = page.Header.Revision, page.More
	}
	require(int(latest) == 1+len(found), "%d records at revision %d", len(found), latest)
	for number, revision := range r.acknowledged {
		require(found[number] == revision, "record %d was acknowledged at revision %d, but is at %d", number, revision, found[number])
	}
	return found
}
