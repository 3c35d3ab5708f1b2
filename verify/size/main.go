// Size loads a local cluster with many small records, and times what must not grow with their number.
//
//	TMPDIR=/dev/shm go run ./size -records 2000000
//
// Every count is checked. A record takes about 1 KB of the folder, over all ten nodes.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	v3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

// Each revision of the load inserts this many records, at random places.
const perRevision = 128

// And each of a later step overwrites this many.
const perOverwrite = 16

const deletedPrefix = "patient/000"

const quickPage = 100 * time.Millisecond

var checked = regexp.MustCompile(`counted the live values.*the index`)

var errWrongCount = errors.New("wrong count")

var (
	records = flag.Int("records", 1_000_000, "how many to load")
	pass    = flag.Bool("pass", true, "also time a pass over the headers")
)

type trial struct {
	cluster *cluster.Cluster
	client  *v3.Client
	// The revision after the load. Each later one inserts one record, and one deletes some.
	loaded int64
	// That one, and how many.
	deletedAt, deleted int64
	// The last revisions only overwrite.
	overwrites int64
}

func main() {
	flag.Parse()
	c, err := cluster.Start(cluster.Options{Tuning: map[string]any{
		"history_bytes":           "4GiB",
		"redeal_bytes_per_second": "1GiB",
	}})
	if err != nil {
		log.Fatal(err)
	}
	err = run(c)
	c.Stop()
	if err := errors.Join(err, os.RemoveAll(c.Dir)); err != nil {
		log.Fatal(err)
	}
}

func run(c *cluster.Cluster) error {
	client, err := c.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	t := &trial{cluster: c, client: client, loaded: 1 + int64(*records/perRevision)}
	for _, step := range []func() error{t.load, t.pagesBesideWrites, t.deletes, t.passOverHeaders, t.restart, t.overwritesBesideCheck, t.rebuild} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func key(n int) string { return fmt.Sprintf("patient/%016x/record", uint64(n)*0x9e3779b97f4a7c15) }

func (t *trial) insert(first, count int) error {
	var puts []v3.Op
	for n := first; n < first+count; n++ {
		puts = append(puts, v3.OpPut(key(n), "sixteen bytes..."))
	}
	for {
		_, err := t.client.Txn(context.Background()).Then(puts...).Commit()
		if !errors.Is(err, rpctypes.ErrTooManyRequests) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (t *trial) load() error {
	var group errgroup.Group
	group.SetLimit(64)
	began := time.Now()
	for revision := range int(t.loaded - 1) {
		group.Go(func() error { return t.insert(revision*perRevision, perRevision) })
	}
	err := group.Wait()
	fmt.Printf("%d records loaded, %.0f a second\n", *records, float64(*records)/time.Since(began).Seconds())
	return err
}

// page asks for ten records of all, or of those from a random key on.
func (t *trial) page(from string, revision int64, options ...v3.OpOption) error {
	return t.pageWithin(context.Background(), from, revision, options...)
}

func (t *trial) pageWithin(ctx context.Context, from string, revision int64, options ...v3.OpOption) error {
	options = append([]v3.OpOption{v3.WithRange("patient0"), v3.WithLimit(10), v3.WithRev(revision)}, options...)
	page, err := t.client.Get(ctx, from, options...)
	if err != nil {
		return err
	}
	if revision == 0 {
		revision = page.Header.Revision
	}
	want := (min(revision, t.loaded)-1)*perRevision + max(revision-t.loaded, 0) - t.overwrites
	if t.deletedAt > 0 && revision >= t.deletedAt {
		want -= 1 + t.deleted
	}
	if page.Count > want || from == "patient/" && page.Count != want {
		return fmt.Errorf("%w: revision %d has %d records, and the count from %s is %d", errWrongCount, revision, want, from, page.Count)
	}
	return nil
}

// sample runs a read 200 times, or for two seconds.
func sample(name string, read func() error) error {
	var times []time.Duration
	for began := time.Now(); len(times) < 200 && time.Since(began) < 2*time.Second; {
		sent := time.Now()
		if err := read(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		times = append(times, time.Since(sent))
	}
	slices.Sort(times)
	fmt.Printf("  %-22s median %.1f ms, most %.1f\n", name, times[len(times)/2].Seconds()*1e3, slices.Max(times).Seconds()*1e3)
	return nil
}

func (t *trial) pagesBesideWrites() error {
	writing, stop := context.WithCancel(context.Background())
	var writers errgroup.Group
	for writer := range 16 {
		writers.Go(func() error {
			for n := *records + writer; writing.Err() == nil; n += 16 {
				if err := t.insert(n, 1); err != nil {
					return err
				}
			}
			return nil
		})
	}
	past := func() int64 { return 1 + rand.Int64N(t.loaded) }
	return errors.Join(
		sample("the first page", func() error { return t.page("patient/", 0) }),
		sample("any page", func() error { return t.page(key(rand.Int()), 0) }),
		sample("the last page", func() error { return t.page("patient/", 0, v3.WithSort(v3.SortByKey, v3.SortDescend)) }),
		sample("count only, past", func() error { return t.page("patient/", past(), v3.WithCountOnly()) }),
		sample("any page, past", func() error { return t.page(key(rand.Int()), past()) }),
		func() error { stop(); return writers.Wait() }())
}

func (t *trial) restart() error {
	t.cluster.Keepers().Kill()
	began := time.Now()
	if err := errors.Join(t.cluster.Keepers().Start(), t.cluster.AwaitHealthy()); err != nil {
		return err
	}
	fmt.Printf("all keepers killed, and in service after %.1f s\n", time.Since(began).Seconds())
	return sample("the first page", func() error { return t.page("patient/", 0) })
}

// overwritesBesideCheck compares the most that clients can write while keepers check their indexes with
// what they can write afterwards. It follows a restart. The records are uniformly chosen, and none is new.
func (t *trial) overwritesBesideCheck() error {
	isChecked := func() bool {
		return !slices.ContainsFunc(t.cluster.Keepers(), func(keeper *cluster.Node) bool {
			text, _ := os.ReadFile(keeper.Log())
			return !checked.Match(text[bytes.LastIndex(text, []byte("is starting on"))+1:])
		})
	}
	during, took, err := t.overwriteUntil(isChecked)
	if err != nil {
		return err
	}
	end := time.Now().Add(took)
	after, _, err := t.overwriteUntil(func() bool { return time.Now().After(end) })
	fmt.Printf("overwrites a second: %.0f in the %.1f s of the check, and %.0f after it\n", during, took.Seconds(), after)
	return err
}

func (t *trial) overwriteUntil(isDone func() bool) (perSecond float64, took time.Duration, err error) {
	writing, stop := context.WithCancel(context.Background())
	var writers errgroup.Group
	var written atomic.Int64
	began := time.Now()
	for range 64 {
		writers.Go(func() error {
			for writing.Err() == nil {
				// Keys are hashes, so neighbouring numbers lie far apart.
				var puts []v3.Op
				for n := rand.IntN(*records/perRevision*perRevision - perRevision); len(puts) < perOverwrite; n++ {
					if !strings.HasPrefix(key(n), deletedPrefix) {
						puts = append(puts, v3.OpPut(key(n), "sixteen others.."))
					}
				}
				if _, err := t.client.Txn(context.Background()).Then(puts...).Commit(); err == nil {
					written.Add(perOverwrite)
				} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
					return err
				}
			}
			return nil
		})
	}
	for !isDone() && time.Since(began) < time.Hour {
		time.Sleep(quickPage)
	}
	took, perSecond = time.Since(began), float64(written.Load())/time.Since(began).Seconds()
	stop()
	err = writers.Wait()
	t.overwrites += written.Load() / perOverwrite
	return perSecond, took, err
}

// rebuild empties every keeper. Each then has to count the records again, and scans them for a page meanwhile.
func (t *trial) rebuild() error {
	keepers := t.cluster.Keepers()
	keepers.Kill()
	if err := keepers.Wipe(); err != nil {
		return err
	}
	began := time.Now()
	if err := keepers.Start(); err != nil {
		return err
	}
	var group errgroup.Group
	for _, keeper := range keepers {
		group.Go(func() error { return t.awaitQuickPages(keeper, began) })
	}
	return group.Wait()
}

func (t trial) awaitQuickPages(keeper *cluster.Node, began time.Time) (err error) {
	if t.client, err = t.cluster.Client(keeper); err != nil {
		return err
	}
	defer t.client.Close()
	await := func(read func(context.Context) error) (float64, error) {
		for ; time.Since(began) < time.Hour; time.Sleep(quickPage) {
			ctx, cancel := context.WithTimeout(context.Background(), quickPage)
			err := read(ctx)
			cancel()
			if err == nil || errors.Is(err, errWrongCount) {
				return time.Since(began).Seconds(), err
			}
		}
		return 0, fmt.Errorf("%s gave no quick answer", keeper)
	}
	record, recordErr := await(func(ctx context.Context) error { _, err := t.client.Get(ctx, key(1)); return err })
	page, pageErr := await(func(ctx context.Context) error { return t.pageWithin(ctx, "patient/", 0) })
	fmt.Printf("all keepers emptied: %s gave a record after %.1f s, and a quick page after %.1f\n", keeper.Name, record, page)
	return errors.Join(recordErr, pageErr)
}

// liveBytes is the leader's figure.
func (t *trial) liveBytes() (bytes int64, err error) {
	var report struct {
		Nodes []struct {
			State   string
			Details struct {
				LiveBytes int64 `json:"live_bytes"`
			}
		}
	}
	output, _ := exec.Command(cluster.Binary(), "status", "--config", t.cluster.Config(), "--json").Output()
	err = json.Unmarshal(output, &report)
	for _, node := range report.Nodes {
		if node.State == "leader" {
			return node.Details.LiveBytes, err
		}
	}
	return 0, errors.Join(err, errors.New("there is no leader"))
}

func (t *trial) deletes() error {
	before, err := t.liveBytes()
	if err != nil {
		return err
	}
	deleted, err := t.client.Delete(context.Background(), deletedPrefix, v3.WithPrefix())
	if err != nil {
		return err
	}
	t.deletedAt, t.deleted = deleted.Header.Revision, deleted.Deleted
	began := time.Now()
	_, err = t.client.Compact(context.Background(), deleted.Header.Revision)
	// A record's rows take over 100 bytes.
	for now := before; err == nil && now > before-100*deleted.Deleted; time.Sleep(20 * time.Millisecond) {
		now, err = t.liveBytes()
	}
	fmt.Printf("%d records deleted, and their bytes freed %.1f s after Compact\n", deleted.Deleted, time.Since(began).Seconds())
	return err
}

// The records lie in their headers, so dealing them afresh is a pass over those.
func (t *trial) passOverHeaders() error {
	if !*pass {
		return nil
	}
	leader, err := t.cluster.Leader()
	if err != nil {
		return err
	}
	busy := regexp.QuoteMeta(`busy_seconds_total{shard="0",stage="executor"}`)
	before, beforeErr := leader.Metric(busy)
	began := time.Now()
	if output, err := exec.Command(cluster.Binary(), "redeal", "--config", t.cluster.Config()).CombinedOutput(); err != nil {
		return fmt.Errorf("redeal: %w: %s", err, output)
	}
	took := time.Since(began).Seconds()
	after, afterErr := leader.Metric(busy)
	fmt.Printf("a pass over the headers took %.1f s, %.0f records a second, and %.1f s of the executor\n", took, float64(*records)/took, after-before)
	return errors.Join(beforeErr, afterErr)
}
