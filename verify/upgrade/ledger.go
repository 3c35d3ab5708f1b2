// What clients can read of a cluster, and the check that it is what they could read before.

package upgrade

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

// Partitions hold every key of these tests. Each lies in one shard.
var Partitions = []string{"p/0/", "p/1/", "p/2/", "p/3/"}

// Change is a record as one revision left it. A deleted one has no version.
type Change struct {
	Revision int64
	Key      string
	Created  int64  `json:",omitempty"`
	Version  int64  `json:",omitempty"`
	Value    string `json:",omitempty"` // its length and digest
}

// History is all that can be read of one partition.
type History struct {
	Oldest, Newest int64    // readable revisions
	Changes        []Change // by revision and key, beginning with the records as of Oldest
}

// Ledger is what a cluster owes its clients.
type Ledger struct {
	Read map[string]History // by partition
	// The puts and deletes since then, without Created and Version. One that got no answer has no
	// Revision either, and may or may not have been saved.
	Written []Change
	// Only a fixture that uses them has these.
	Features *Features `json:",omitempty"`
}

func digest(value []byte) string { return fmt.Sprintf("%d:%.8x", len(value), sha256.Sum256(value)) }

func changeOf(record *mvccpb.KeyValue) Change {
	change := Change{record.ModRevision, string(record.Key), record.CreateRevision, record.Version, ""}
	if record.Version > 0 {
		change.Value = digest(record.Value)
	}
	return change
}

func byRevisionAndKey(a, b Change) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key, b.Key))
}

// Check reads every revision at each of the keepers. All must give what was read before, and beyond
// that only what was written since. The ledger then holds what they gave.
func (l *Ledger) Check(s *Site, keepers ...string) error {
	for _, keeper := range keepers {
		read, err := ReadAll(s, keeper)
		for _, partition := range Partitions {
			if err == nil {
				err = l.explain(partition, read[partition])
			}
		}
		if err != nil {
			return fmt.Errorf("at %s: %w", keeper, err)
		}
		l.Read, l.Written = read, nil
	}
	return nil
}

// CheckSalvaged is Check for a cluster that has just been recovered, and has leapt from the last salvaged
// revision to a new one with the same records. The ledger goes on from there.
func (l *Ledger) CheckSalvaged(s *Site, keeper string) error {
	salvaged, err := readAll(s, keeper, l.Read)
	if err != nil {
		return err
	}
	present, err := ReadAll(s, keeper)
	for _, partition := range Partitions {
		err = errors.Join(err, l.explain(partition, salvaged[partition]))
	}
	l.Read, l.Written = present, nil
	return err
}

func (l *Ledger) explain(partition string, now History) error {
	before := l.Read[partition]
	if now.Oldest != before.Oldest || now.Newest < before.Newest {
		return fmt.Errorf("%s had revisions %d to %d, and has %d to %d", partition, before.Oldest, before.Newest, now.Oldest, now.Newest)
	}
	unseen := slices.DeleteFunc(slices.Clone(l.Written), func(c Change) bool { return !strings.HasPrefix(c.Key, partition) })
	records := map[string]Change{}
	for i, change := range now.Changes {
		last := records[change.Key]
		records[change.Key] = change
		if i < len(before.Changes) {
			if change != before.Changes[i] {
				return fmt.Errorf("%+v stands where %+v stood", change, before.Changes[i])
			}
			continue
		}
		write := slices.Index(unseen, Change{Revision: change.Revision, Key: change.Key, Value: change.Value})
		if write < 0 {
			write = slices.Index(unseen, Change{Key: change.Key, Value: change.Value})
		}
		if write < 0 || change.Revision <= before.Newest {
			return fmt.Errorf("nobody wrote %+v", change)
		}
		unseen = slices.Delete(unseen, write, write+1)
		if change.Version > 0 && (change.Version != last.Version+1 || change.Created != cmp.Or(last.Created, change.Revision)) {
			return fmt.Errorf("%+v cannot follow %+v", change, last)
		}
	}
	if len(now.Changes) < len(before.Changes) {
		return fmt.Errorf("%+v is lost", before.Changes[len(now.Changes)])
	}
	if lost := slices.IndexFunc(unseen, func(c Change) bool { return c.Revision > 0 }); lost >= 0 {
		return fmt.Errorf("%+v was acknowledged, and is lost", unseen[lost])
	}
	return nil
}

// ReadAll reads each partition at each revision, and requires a watch to tell the same story.
func ReadAll(s *Site, keeper string) (map[string]History, error) { return readAll(s, keeper, nil) }

// Given what was read of a `lost` cluster, it reads what `recover` has salvaged, which cannot be watched.
func readAll(s *Site, keeper string, lost map[string]History) (map[string]History, error) {
	client, err := s.Client("client", keeper)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*cluster.Patience)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	histories := make([]History, len(Partitions))
	for i, partition := range Partitions {
		group.Go(func() (err error) {
			if histories[i], err = readHistory(ctx, client, partition, lost[partition].Newest); err == nil && lost == nil {
				err = histories[i].watch(ctx, client, partition)
			} else if err == nil {
				if told := <-client.Watch(ctx, partition, clientv3.WithPrefix(), clientv3.WithRev(histories[i].Newest)); told.CompactRevision == 0 {
					err = fmt.Errorf("a watch from a salvaged revision was told %+v", told)
				}
			}
			if err != nil {
				err = fmt.Errorf("%s: %w", partition, err)
			}
			return err
		})
	}
	err = group.Wait()
	read := map[string]History{}
	for i, partition := range Partitions {
		read[partition] = histories[i]
	}
	return read, err
}

// Unless `kept` is zero, it ends before the first leap after that revision.
func readHistory(ctx context.Context, client *clientv3.Client, partition string, kept int64) (h History, err error) {
	at := func(revision int64, options ...clientv3.OpOption) (response *clientv3.GetResponse, err error) {
		err = Persist(ctx, func() error {
			response, err = client.Get(ctx, partition, append(options, clientv3.WithPrefix(), clientv3.WithRev(revision))...)
			return err
		})
		return response, err
	}
	present, err := at(0)
	if err != nil {
		return h, err
	}
	h.Newest = present.Header.Revision
	if kept > 0 {
		h.Newest = kept + int64(sort.Search(1<<30, func(i int) bool {
			_, err := at(kept+int64(i)+1, clientv3.WithCountOnly())
			return errors.Is(err, rpctypes.ErrCompacted)
		}))
	}
	h.Oldest = 1 + int64(sort.Search(int(h.Newest), func(i int) bool {
		_, err := at(int64(i)+1, clientv3.WithCountOnly())
		return !errors.Is(err, rpctypes.ErrCompacted)
	}))
	records := map[string]Change{}
	for revision := h.Oldest; revision <= h.Newest; revision++ {
		// A keeper answers a serializable read from its own store, with no round of the acceptors.
		response, err := at(revision, clientv3.WithSerializable())
		if err != nil {
			return h, fmt.Errorf("revision %d: %w", revision, err)
		}
		if response.More || response.Count != int64(len(response.Kvs)) {
			return h, fmt.Errorf("revision %d: %d records, but a count of %d", revision, len(response.Kvs), response.Count)
		}
		gone := records
		records = recordsOf(response)
		for key, record := range records {
			if record != gone[key] {
				if record.Revision > revision || record.Revision < revision && revision > h.Oldest {
					return h, fmt.Errorf("%+v first appears at revision %d", record, revision)
				}
				h.Changes = append(h.Changes, record)
			}
			delete(gone, key)
		}
		for key := range gone {
			h.Changes = append(h.Changes, Change{Revision: revision, Key: key})
		}
	}
	slices.SortFunc(h.Changes, byRevisionAndKey)
	if !maps.Equal(records, recordsOf(present)) {
		return h, fmt.Errorf("revision %d differs from the present", h.Newest)
	}
	return h, nil
}

func recordsOf(response *clientv3.GetResponse) map[string]Change {
	records := map[string]Change{}
	for _, record := range response.Kvs {
		records[string(record.Key)] = changeOf(record)
	}
	return records
}

func (h History) watch(ctx context.Context, client *clientv3.Client, partition string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wanted := slices.DeleteFunc(slices.Clone(h.Changes), func(c Change) bool { return c.Revision <= h.Oldest })
	var events []Change
	responses := client.Watch(ctx, partition, clientv3.WithPrefix(), clientv3.WithRev(h.Oldest+1))
	for len(events) < len(wanted) {
		response, ok := <-responses
		if !ok || response.Err() != nil {
			return fmt.Errorf("the watch ended after %d of %d events: %v", len(events), len(wanted), response.Err())
		}
		for _, event := range response.Events {
			events = append(events, changeOf(event.Kv))
		}
	}
	slices.SortFunc(events, byRevisionAndKey)
	for i, want := range wanted {
		if events[i] != want {
			return fmt.Errorf("a watch gives %+v, and a range %+v", events[i], want)
		}
	}
	return nil
}
