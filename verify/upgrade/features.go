// What a fixture holds beside plain records: leases, request ids, an erasure, the audit trail and a backup.

package upgrade

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

// All of these lie outside the ledger's partitions.
const (
	LeaseID, LeaseSeconds = clientv3.LeaseID(77), 86400
	ErasedPrefix          = "p/erased/"
	// Written after the erasure, so it stays.
	LaterKey = ErasedPrefix + "later"
	// In the fixture `large-delete`, a delete of this prefix has begun.
	DeletedPrefix, DeletedCount = "p/deleted/", 1500
)

// LeasedKeys lie in every shard, and are in order.
func LeasedKeys() []string {
	keys := []string{"leased"}
	for patient := range 8 {
		keys = append(keys, fmt.Sprintf("p/leased-%d/a", patient))
	}
	return keys
}

// PutsWithIDs sends the same puts each time, with ids of both kinds, and returns their revisions.
func PutsWithIDs(ctx context.Context, client *clientv3.Client, uuid string) (revisions []int64, err error) {
	for _, id := range []string{"plain-id", uuid} {
		if err := Persist(ctx, func() error {
			response, err := client.Put(metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id), "p/ids/"+id, "once")
			if err == nil {
				revisions = append(revisions, response.Header.Revision)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return revisions, nil
}

// Features is what the release answered.
type Features struct {
	UUID        string
	IDRevisions []int64
	Seal        string
	Trail       string // the lines about LaterKey
}

// Backup gives the flags for the site's backup. `direction` is --to or --from.
func (s *Site) Backup(direction string) []string {
	return []string{direction, s.Admin() + "/backup", "--key-file", s.Admin() + "/backup.key"}
}
