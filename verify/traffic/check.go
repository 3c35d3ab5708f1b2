// Judges the record of a run. Revisions give its order, so there is nothing to search: the answers
// are linearizable if revisions follow real time, and each read saw the last change before its own.

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"blindlog/verify/history"
)

type record struct {
	// Operation i writes values with the id firstWriter + i. Other ids are from earlier runs.
	firstWriter uint64
	operations  []operation
	sightings   []sighting
	watches     map[uint64]*watch // by the patient's position
	wrong       []string
}

// sighting is an intact value in a read's answer or in an event.
type sighting struct {
	key       key
	writer    uint64
	writtenAt int64
	reader    int
}

type watch struct {
	events []sighting
	broken bool
}

// fact says what a key held at a revision, because it was changed then or read then.
type fact struct {
	at, writtenAt int64 // writtenAt is 0 for no value
	writer        uint64
	wasRead       bool
}

// check adds what is wrong to r.wrong.
func (r *record) check() {
	operations := make([]history.Operation, len(r.operations))
	for i, o := range r.operations {
		operations[i] = history.Operation{Sent: o.sent, Returned: o.returned}
		operations[i].Answer = history.Answer{Outcome: o.outcome, Shard: o.shard, Revision: o.revision}
		operations[i].Puts[0] = history.Value(o.puts())
	}
	if err := history.RevisionsFollowTime(operations); err != nil {
		r.accuse("%v", err)
	}
	facts, deletesInDoubt := r.facts()
	for k, facts := range facts {
		r.checkKey(k, facts, deletesInDoubt[k])
	}
	r.checkWatches()
}

func (r *record) facts() (facts map[key][]fact, deletesInDoubt map[key]int) {
	facts, deletesInDoubt = map[key][]fact{}, map[key]int{}
	for i, o := range r.operations {
		for step := range o.puts() {
			put, deleted := o.key.next(step), o.key.next(step+2)
			if o.outcome == history.Answered {
				facts[put] = append(facts[put], fact{at: o.revision, writtenAt: o.revision, writer: r.firstWriter + uint64(i)})
			}
			if o.kind == replace && o.outcome == history.Answered {
				facts[deleted] = append(facts[deleted], fact{at: o.revision})
			} else if o.kind == replace && o.outcome == history.Unknown {
				deletesInDoubt[deleted]++
			}
		}
	}
	returned := make([][]key, len(r.operations))
	for _, s := range r.sightings {
		facts[s.key] = append(facts[s.key], fact{r.operations[s.reader].revision, s.writtenAt, s.writer, true})
		returned[s.reader] = append(returned[s.reader], s.key)
	}

	// A read also says that the other keys in its range were absent.
	order := func(a, b key) int { return cmp.Or(cmp.Compare(a.position, b.position), a.record-b.record) }
	known := slices.SortedFunc(maps.Keys(facts), order)
	for i, o := range r.operations {
		if o.puts() == 0 && o.outcome == history.Answered {
			from, _ := slices.BinarySearchFunc(known, o.key, order)
			for ; from < len(known) && known[from].before(o.end); from++ {
				if _, found := slices.BinarySearchFunc(returned[i], known[from], order); !found {
					facts[known[from]] = append(facts[known[from]], fact{at: o.revision, wasRead: true})
				}
			}
		}
	}
	return facts, deletesInDoubt
}

func (r *record) checkKey(k key, facts []fact, deletesInDoubt int) {
	// Changes were added first, and so stay ahead of the reads at their revision.
	slices.SortStableFunc(facts, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	var last *fact
	for i := range facts {
		f := &facts[i]
		switch writer := r.operationOf(f.writer); {
		case !f.wasRead:
			if writer != nil && writer.kind == cas && last != nil && last.writtenAt > writer.expected {
				r.accuse("%v: a compare with revision %d passed after %+v", k, writer.expected, last)
			}
		case f.writtenAt > f.at:
			r.accuse("%v: at revision %d it held a value from %d", k, f.at, f.writtenAt)
		case last == nil && writer == nil: // as an earlier run left it
		case last != nil && last.writtenAt == f.writtenAt && last.writer == f.writer:
		case writer != nil && writer.outcome == history.Unknown && (last == nil || last.at < f.writtenAt):
		case f.writtenAt == 0 && deletesInDoubt > 0:
			deletesInDoubt--
		default:
			r.accuse("%v: read as %+v, which does not follow from %+v", k, *f, last)
		}
		last = f
	}
}

// checkWatches requires each acknowledged put to be heard of once and in order, and no refused one.
func (r *record) checkWatches() {
	heard := map[sighting]bool{}
	for _, w := range r.watches {
		for i, event := range w.events {
			o := r.operationOf(event.writer)
			happened := o != nil && (o.outcome == history.Unknown || o.revision == event.writtenAt)
			if !happened || heard[event] || i > 0 && event.writtenAt < w.events[i-1].writtenAt {
				r.accuse("%v: the event of revision %d is invented, repeated or out of order", event.key, event.writtenAt)
			}
			heard[event] = true
		}
	}
	for i, o := range r.operations {
		if w := r.watches[o.key.position]; w != nil && !w.broken && o.outcome == history.Answered {
			for step := range o.puts() {
				if !heard[sighting{key: o.key.next(step), writer: r.firstWriter + uint64(i), writtenAt: o.revision}] {
					r.accuse("%v: its watcher never heard of revision %d", o.key.next(step), o.revision)
				}
			}
		}
	}
}

func (r *record) operationOf(writer uint64) *operation {
	if index := writer - r.firstWriter; index < uint64(len(r.operations)) {
		return &r.operations[index]
	}
	return nil
}

func (r *record) accuse(format string, args ...any) {
	r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
}
