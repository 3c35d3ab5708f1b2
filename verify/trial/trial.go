// Package trial is one cluster, under recorded load, put through a script of faults and then
// judged. The scenarios and the campaign are such scripts.
package trial

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/load"
)

// Options describe the cluster and its load.
type Options struct {
	Sharing string
	Tuning  map[string]any // on top of eagerCleaning
	WAN     bool
	Load    load.Options
	Roaming bool   // the load's clients know all keepers, as an application's do, and not one each
	Seed    uint64 // decides the requests and the faults, though not how they interleave

	Shards, PartitionDepth int
	Spares                 bool // their keepers get their part of the load from the start
	SpareKeeper            bool
	ColdStorage            bool
}

// Trial is what a script acts on. Its methods end the script at the first broken promise.
type Trial struct {
	*cluster.Cluster
	Load     *load.Load
	Watchers *load.Watchers
	Random   *rand.Rand
	Sharing  string

	Partitions []string // a prefix in each shard, outside the recorded history

	keepers   cluster.Nodes      // all there ever are, in the order of the history's servers
	clients   []*clientv3.Client // one for each of them
	timeline  []string
	report    Report
	abandoned bool
	verdicts  []func() error

	separatesAll bool // every body is a value
}

// Report counts what a trial did.
type Report struct {
	Requests, Saved, Refused, Unknown int
	AnswerGone                        int // writes with ids that were told only their outcome and revision
	Faults                            int
	Events, Watches, Compacted        int             // a watch that fell behind the history counts as compacted
	Resumptions                       []time.Duration // from a fault within the budget to saved writes
	Meetings                          []Meeting
	Restores, Erasures, Audited       int // the last counts lines of the audit trail
}

// Meeting is a kind of fault that struck during a step of a move.
type Meeting struct{ Step, Fault string }

// Add sums up reports.
func (r *Report) Add(other Report) {
	r.Requests += other.Requests
	r.Saved += other.Saved
	r.Refused += other.Refused
	r.Unknown += other.Unknown
	r.AnswerGone += other.AnswerGone
	r.Faults += other.Faults
	r.Events += other.Events
	r.Watches += other.Watches
	r.Compacted += other.Compacted
	r.Restores += other.Restores
	r.Erasures += other.Erasures
	r.Audited += other.Audited
	r.Resumptions = append(r.Resumptions, other.Resumptions...)
	r.Meetings = append(r.Meetings, other.Meetings...)
}

// FinalChecksFailed opens the part of a verdict that tells of a wrong history, a panic or a leak.
const FinalChecksFailed = "the final checks failed"

// Run plays the script, restores every node, reads everything back from every keeper and checks
// the record. After a failure the cluster's folder is kept, and the error names it.
func Run(options Options, script func(*Trial)) (Report, error) {
	tuning := maps.Clone(eagerCleaning)
	maps.Copy(tuning, options.Tuning)
	c, err := cluster.Start(cluster.Options{Sharing: options.Sharing, WAN: options.WAN, Tuning: tuning,
		Shards: options.Shards, PartitionDepth: options.PartitionDepth, Spares: options.Spares, SpareKeeper: options.SpareKeeper,
		ColdStorage: options.ColdStorage})
	if err != nil {
		return Report{}, err
	}
	t := &Trial{Sharing: options.Sharing, Cluster: c, Random: rand.New(rand.NewPCG(options.Seed, 0)), Partitions: []string{load.KeyMark}}
	t.separatesAll = tuning["separate_value_bytes"] == 1
	var servers []clientv3.KV
	var watchers []clientv3.Watcher
	t.keepers = c.Machines().Keepers()
	for _, keeper := range t.keepers {
		client, err := c.Client(keeper)
		if err != nil {
			c.Stop()
			return Report{}, err
		}
		defer client.Close()
		t.clients, watchers = append(t.clients, client), append(watchers, client)
		if options.Roaming {
			if client, err = c.Client(); err != nil {
				c.Stop()
				return Report{}, err
			}
			defer client.Close()
		}
		servers = append(servers, client)
	}
	options.Load.Seed = options.Seed
	t.Load = load.Start(servers, options.Load)
	t.Watchers = t.Load.Watch(watchers)

	failure := t.play(max(1, options.Shards), script)
	t.Watchers.Stop()
	t.Load.Stop()
	if exits := t.unexpectedExits(); exits != nil && fmt.Sprint(failure) != exits.Error() {
		failure = errors.Join(failure, exits)
	}
	c.Stop()
	found := errors.Join(history.Check(t.Load.History(), c.Dir), t.panics(), t.leaks(),
		history.CheckWatches(t.Load.History(), t.Watchers.History()))
	for _, verdict := range t.verdicts {
		found = errors.Join(found, verdict())
	}
	if found != nil {
		failure = errors.Join(failure, fmt.Errorf("%s: %w", FinalChecksFailed, found))
	}
	t.count()
	if failure == nil {
		return t.report, os.RemoveAll(c.Dir)
	}
	timeline := strings.Join(t.timeline, "\n") + "\n"
	return t.report, errors.Join(failure,
		fmt.Errorf("%s, seed %d; the last steps:\n%s\nlogs, data and timeline.txt are kept in %s", options.Sharing,
			options.Seed, strings.Join(t.timeline[max(0, len(t.timeline)-8):], "\n"), c.Dir),
		os.WriteFile(filepath.Join(c.Dir, "timeline.txt"), []byte(timeline), 0o644))
}

type brokenPromise struct{ error }

func catch(failure *error) {
	switch cause := recover().(type) {
	case nil:
	case brokenPromise:
		*failure = cause.error
	default:
		panic(cause)
	}
}

// SideBySide plays a script several times at once. It may only send requests and judge answers.
func (t *Trial) SideBySide(times int, script func(*Trial)) {
	var plays errgroup.Group
	for range times {
		own := *t
		own.Random = rand.New(rand.NewPCG(t.Random.Uint64(), 0))
		plays.Go(func() (failure error) {
			defer catch(&failure)
			script(&own)
			return nil
		})
	}
	t.Must(plays.Wait())
}

func (t *Trial) play(shards int, script func(*Trial)) (failure error) {
	defer catch(&failure)
	if t.Sharded() {
		t.findPartitions(shards)
	}
	t.Work(t.Keepers())
	script(t)
	if t.abandoned {
		return nil
	}
	t.Restore()
	t.Load.Stop()
	t.Require(t.Load.Unanswered() == 0, "%d writes with ids were left without an outcome", t.Load.Unanswered())
	t.ReadBack(t.Keepers())
	t.Must(t.Watchers.AwaitCaughtUp(cluster.Patience, t.indexes(t.keepers.Except(t.Nodes...))...))
	return nil
}

// Abandon excuses a cluster that is past saving from its return to service and the read-back.
func (t *Trial) Abandon() { t.abandoned = true }

// Finally adds to the final checks, which run once the history is complete.
func (t *Trial) Finally(verdict func() error) { t.verdicts = append(t.verdicts, verdict) }

// Must ends the script if there is an error.
func (t *Trial) Must(err error) {
	if err != nil {
		panic(brokenPromise{err})
	}
}

// Require ends the script unless the condition holds.
func (t *Trial) Require(holds bool, format string, args ...any) {
	if !holds {
		t.Must(fmt.Errorf(format, args...))
	}
}

// Eventually repeats the attempt until it reports no error, or patience runs out.
func (t *Trial) Eventually(attempt func() error) {
	deadline := time.Now().Add(cluster.Patience)
	for err := attempt(); err != nil; err = attempt() {
		t.Require(time.Now().Before(deadline), "after %v: %w", cluster.Patience, err)
		time.Sleep(20 * time.Millisecond)
	}
}

// Note adds a line to the timeline, with the time of the nodes' logs and that of the history.
func (t *Trial) Note(format string, args ...any) {
	t.timeline = append(t.timeline, fmt.Sprintf("%s %8.3fs %s",
		time.Now().UTC().Format("15:04:05.000"), t.Load.Now().Seconds(), fmt.Sprintf(format, args...)))
}

// Met adds to the report's meetings.
func (t *Trial) Met(step, fault string) {
	t.report.Meetings = append(t.report.Meetings, Meeting{step, fault})
}

// Count adds what a script has done by its own means to the report.
func (t *Trial) Count(own Report) { t.report.Add(own) }

// Leader is the one keeper that leads.
func (t *Trial) Leader() *cluster.Node {
	leader, err := t.Cluster.Leader()
	t.Must(err)
	return leader
}

// ClientOf reaches one keeper, outside the recorded history.
func (t *Trial) ClientOf(keeper *cluster.Node) *clientv3.Client {
	return t.clients[slices.Index(t.keepers, keeper)]
}

// Clients are those of all the keepers, spares included.
func (t *Trial) Clients() []*clientv3.Client { return t.clients }

// OneOf draws one of the choices.
func OneOf[T any](t *Trial, choices []T) T { return choices[t.Random.IntN(len(choices))] }

// Pause sleeps for a random time.
func (t *Trial) Pause(longest time.Duration) {
	time.Sleep(time.Duration(t.Random.Int64N(int64(longest))))
}

// Pick draws some of the nodes at random.
func (t *Trial) Pick(count int, from cluster.Nodes) cluster.Nodes {
	from = slices.Clone(from)
	t.Random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:count]
}

// Work waits until each of the keepers has saved a few dozen more writes, and one in every shard.
func (t *Trial) Work(keepers cluster.Nodes) {
	t.Note("waiting for writes through %v", keepers)
	t.Must(t.Load.AwaitSaves(t.indexes(keepers), 60, cluster.Patience))
	t.probeAll(keepers)
}

// AwaitEveryClient is Work for roaming clients, who must get on even while some keeper is down.
func (t *Trial) AwaitEveryClient() {
	t.Must(t.Load.AwaitSaves(t.indexes(t.keepers), 60, cluster.Patience))
}

// ExpectService requires writes to resume through each of the keepers, and to go on.
func (t *Trial) ExpectService(keepers cluster.Nodes) {
	t.Note("expecting writes to resume through %v", keepers)
	since := time.Now()
	t.Must(t.Load.AwaitSaves(t.indexes(keepers), 1, cluster.Patience))
	t.probeAll(keepers)
	t.report.Resumptions = append(t.report.Resumptions, time.Since(since))
	t.Work(keepers)
}

// ExpectNoSaves lets the load run on, and requires that no write sent from now is acknowledged.
// Reads may be answered; the history decides whether rightly.
func (t *Trial) ExpectNoSaves(span time.Duration) {
	t.Note("expecting only waiting or refusal for %v", span)
	since, before := t.Load.Now(), len(t.Load.History())
	time.Sleep(span)
	for _, o := range t.Load.History()[before:] {
		t.Require(o.Sent <= since || !o.Saved(), "acknowledged without a quorum: %v", o)
	}
}

// Restore ends all faults, and requires every node to return to service.
func (t *Trial) Restore() {
	t.Release()
	t.Must(t.AwaitHealthy())
	t.Work(t.Keepers())
}

// Release heals, thaws and starts everything, without waiting for the result.
func (t *Trial) Release() {
	t.Must(t.unexpectedExits())
	t.Note("heal, thaw and start all")
	if t.Random.IntN(2) == 0 {
		t.Heal()
	} else {
		t.HealAndReset()
	}
	t.reformLiars()
	t.Nodes.Thaw()
	t.Must(t.Nodes.Start())
}

// ReadBack reads all records from each of the keepers, into the history.
func (t *Trial) ReadBack(keepers cluster.Nodes) {
	t.Note("reading everything back from %v", keepers)
	t.Must(t.Load.ReadBack(t.indexes(keepers), cluster.Patience))
}

// Fill saves cold records through the keepers, into the history.
func (t *Trial) Fill(keepers cluster.Nodes, records int) {
	t.Note("saving %d cold records", records)
	t.Must(t.Load.FillThrough(t.indexes(keepers), records, cluster.Patience))
}

func (t *Trial) indexes(keepers cluster.Nodes) (indexes []int) {
	for _, keeper := range keepers {
		indexes = append(indexes, slices.Index(t.keepers, keeper))
	}
	return indexes
}

func (t *Trial) unexpectedExits() error {
	if quit := t.Nodes.Where((*cluster.Node).Quit); len(quit) > 0 {
		return fmt.Errorf("%v stopped without cause", quit)
	}
	return nil
}

func (t *Trial) panics() error {
	if logs := t.Outside(nil).FilesHolding([]byte("panicked at")); len(logs) > 0 {
		return fmt.Errorf("a panic in %v", logs)
	}
	return nil
}

// leaks looks for keys and values in the acceptors' files and in every node's log.
func (t *Trial) leaks() error {
	for _, mark := range []string{load.KeyMark, load.ValueMark} {
		paths := t.Machines().Except(t.keepers...).FilesHolding([]byte(mark))
		for _, keeper := range t.keepers {
			if log, _ := os.ReadFile(keeper.Log()); strings.Contains(string(log), mark) {
				paths = append(paths, keeper.Log())
			}
		}
		if len(paths) > 0 {
			return fmt.Errorf("%q can be read in %v", mark, paths)
		}
	}
	return nil
}

func (t *Trial) count() {
	for _, watch := range t.Watchers.History() {
		t.report.Watches++
		if watch.Compacted {
			t.report.Compacted++
		}
		for _, response := range watch.Responses {
			t.report.Events += len(response.Events)
		}
	}
	for _, o := range t.Load.History() {
		t.report.Requests++
		switch {
		case o.Saved():
			t.report.Saved++
		case o.Outcome == history.Refused && o.Writes():
			t.report.Refused++
		case o.Outcome == history.Unknown && o.Writes():
			t.report.Unknown++
		case o.Outcome == history.Done:
			t.report.AnswerGone++
		}
	}
}
