// Erasures that faults interrupt.

package custody

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const (
	visitsPerPatient = 10
	recordsPerVisit  = 30
)

// A patient's keys lie outside the recorded history.
type patient struct {
	prefix   string
	tracer   string // in each of its values
	records  map[string]string
	revision int64 // by which all were written
}

// Erasure erases a patient at some moment of the fault. Some nodes then get back their disks from
// before it. The patient must be in no answer and in no keeper's file, and its neighbor must be whole.
func Erasure(t *trial.Trial, fault func(*trial.Trial)) {
	name := fmt.Sprint(load.KeyMark, "erasable-", t.Random.Uint32())
	erased, spared := admit(t, name+"/"), admit(t, name+"0/")
	t.Require(t.Keepers().FilesHolding([]byte(erased.tracer)) != nil, "even before the erasure, the search finds nothing")
	old := t.Pick(1+t.Random.IntN(3), t.Keepers()).And(t.Pick(t.Random.IntN(3), t.Acceptors())...)
	t.Prepare(old)

	erase := []string{"erase", "--prefix", erased.prefix, "--yes", "--no-wait"}
	outcome := make(chan error, 1)
	time.AfterFunc(time.Duration(t.Random.Int64N(int64(trial.SeveralElections))), func() {
		_, err := run(t.Cluster, erase...)
		outcome <- err
	})
	fault(t)
	if err := <-outcome; err != nil {
		t.Note("%v", err)
		succeed(t, t.Cluster, erase...)
	}
	erased.records = nil
	for _, isRolledBack := range []bool{false, true} {
		if isRolledBack {
			t.Inflict(trial.RollBack, old)
			t.Release()
		}
		erased.expect(t)
		spared.expect(t)
	}
	t.Restore()
	succeed(t, t.Cluster, "erase", "--status")
	left := t.Nodes.FilesHolding([]byte(erased.tracer))
	t.Require(left == nil, "%s is said to have left every disk, but %s is in %v", erased.prefix, erased.tracer, left)
	t.Count(trial.Report{Erasures: 1})
}

// admit writes mostly small values. Large ones are sealed, so a search of files cannot see them.
func admit(t *trial.Trial, prefix string) patient {
	p := patient{prefix: prefix, tracer: load.ValueMark + rand.Text(), records: map[string]string{}}
	for visit := range visitsPerPatient {
		var puts []clientv3.Op
		for record := range recordsPerVisit {
			key, value := fmt.Sprint(prefix, visit, "-", record), p.tracer+rand.Text()
			if record == 0 {
				value = strings.Repeat(value, 100)
			}
			p.records[key], puts = value, append(puts, clientv3.OpPut(key, value))
		}
		client := t.ClientOf(trial.OneOf(t, t.Keepers()))
		t.Insist(func(ctx context.Context) error {
			answer, err := client.Txn(ctx).Then(puts...).Commit()
			if err == nil {
				p.revision = answer.Header.Revision
			}
			return err
		})
	}
	return p
}

// expect requires just these records of every keeper, now and as far back as its history goes.
func (p patient) expect(t *trial.Trial) {
	for _, keeper := range t.Keepers() {
		for _, revision := range []int64{0, p.revision} {
			t.Insist(func(ctx context.Context) error {
				answer, err := t.ClientOf(keeper).Get(ctx, p.prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
				if revision > 0 && errors.Is(err, rpctypes.ErrCompacted) {
					return nil
				} else if err != nil {
					return err
				}
				found := map[string]string{}
				for _, record := range answer.Kvs {
					found[string(record.Key)] = string(record.Value)
				}
				t.Require(maps.Equal(found, p.records), "at revision %d, the %d records that %s has under %s are not the right %d",
					revision, len(found), keeper, p.prefix, len(p.records))
				return nil
			})
		}
	}
}
