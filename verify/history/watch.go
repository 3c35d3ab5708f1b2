// What watchers were told, held against what writers and readers were told.

package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// AllFolders is what a watch on every folder has for its Folder.
const AllFolders = -1

// Watch is all that one watcher was told of one range, on however many servers it was resumed.
type Watch struct {
	Folder    int
	Opened    time.Duration // before it was asked for, to start "now"
	Shard     uint64
	Created   int64 // the revision after which it must be told everything
	Responses []Response
	Compacted bool // it ended because it had fallen behind the history
}

// Response has events, or else says that there are no more up to Progress.
type Response struct {
	Server   int
	Events   []Event
	Progress int64
	Garbled  string
}

// Event is a put of Record, or a delete if that has no Value.
type Event struct {
	Folder, Key int
	Record
	Previous *Record // nil if the server did not say
}

// Through is the revision up to which the watch should have been told everything.
func (w *Watch) Through() int64 {
	if len(w.Responses) == 0 {
		return w.Created
	}
	return w.Responses[len(w.Responses)-1].through()
}

func (r Response) through() int64 {
	if len(r.Events) == 0 {
		return r.Progress
	}
	return r.Events[len(r.Events)-1].Revision
}

func (w *Watch) String() string {
	return fmt.Sprintf("[watch on folder %d, opened at %v, after revision %d]", w.Folder, w.Opened.Round(time.Microsecond), w.Created)
}

// CheckWatches returns the first breach.
func CheckWatches(operations []Operation, watches []*Watch) error {
	byFolder := map[int][]*Operation{}
	for i := range operations {
		o := &operations[i]
		byFolder[o.Folder] = append(byFolder[o.Folder], o)
		byFolder[AllFolders] = append(byFolder[AllFolders], o)
	}
	for _, w := range watches {
		told, err := w.inOrder()
		if err := cmp.Or(err, w.followsOn(), w.hasAll(told, byFolder[w.Folder]), w.hasNoOthers(told, byFolder)); err != nil {
			return fmt.Errorf("%w in %v", err, w)
		}
	}
	return nil
}

// inOrder returns the events by revision. Each revision must come once, whole and in its turn.
func (w *Watch) inOrder() (map[int64][]Event, error) {
	told := map[int64][]Event{}
	// Until its first response, the stock client resumes a watch at the revision of its creation.
	through := w.Created - 1
	for _, r := range w.Responses {
		if r.Garbled != "" {
			return nil, fmt.Errorf("corrupt event: server %d sent %s", r.Server, r.Garbled)
		}
		isSorted := slices.IsSortedFunc(r.Events, func(a, b Event) int { return cmp.Compare(a.Revision, b.Revision) })
		if !isSorted || r.through() < through || len(r.Events) > 0 && r.Events[0].Revision <= through {
			return nil, fmt.Errorf("events out of order, split or repeated: after revision %d came %+v", through, r)
		}
		through = r.through()
		for _, event := range r.Events {
			told[event.Revision] = append(told[event.Revision], event)
		}
	}
	return told, nil
}

// followsOn requires each event to continue its key's last one. That also finds a gap where the
// missing write was never acknowledged or read.
func (w *Watch) followsOn() error {
	last := map[[2]int]Record{}
	for _, r := range w.Responses {
		for _, event := range r.Events {
			key := [2]int{event.Folder, event.Key}
			before, isKnown := last[key]
			last[key] = event.Record
			follows := event.Version == before.Version+1 || event.Value == 0 && before.Value != 0
			if isKnown && (!follows || event.Previous != nil && *event.Previous != before) {
				return fmt.Errorf("an event does not follow on: %+v, replacing %+v, came after %+v", event, event.Previous, before)
			}
		}
	}
	return nil
}

// hasAll requires exactly the events of each acknowledged change, and one for each record read.
func (w *Watch) hasAll(told map[int64][]Event, operations []*Operation) error {
	through := w.Through()
	isDue := func(revision int64) bool { return w.Created < revision && revision <= through }
	for _, o := range operations {
		if o.Outcome != Answered || o.Shard != w.Shard {
			continue
		}
		if o.Returned < w.Opened && o.Revision > w.Created {
			return fmt.Errorf("a watch began in the past: before it came %v", o)
		}
		if o.Revision < w.Created {
			continue
		}
		if events := told[o.Revision]; o.Saved() && (isDue(o.Revision) || events != nil) && !o.explains(events) {
			return fmt.Errorf("events missed or changed: %v was told as %+v", o, events)
		}
		for key, record := range o.Saw {
			isIt := func(event Event) bool { return event.Folder == o.Folder && event.Key == key && event.Record == record }
			if record.Value != 0 && isDue(record.Revision) && !slices.ContainsFunc(told[record.Revision], isIt) {
				return fmt.Errorf("events missed or changed: none brought k%d of %v", key, o)
			}
		}
	}
	return nil
}

// hasNoOthers requires each revision to come from a request that may have been carried out.
func (w *Watch) hasNoOthers(told map[int64][]Event, byFolder map[int][]*Operation) error {
	for revision, events := range told {
		isOrigin := func(o *Operation) bool {
			mayHaveChanged := o.Saved() || o.Outcome == Done && !o.GuardFailed
			return (o.Outcome == Unknown || mayHaveChanged && o.Revision == revision) && o.explains(events)
		}
		folder := events[0].Folder
		if w.Folder != AllFolders && w.Folder != folder || !slices.ContainsFunc(byFolder[folder], isOrigin) {
			return fmt.Errorf("events from nowhere: %+v", events)
		}
	}
	return nil
}

// explains says whether the events are those of this request. Without its answer, it is not known
// which of the keys that it deletes were there.
func (o *Operation) explains(events []Event) bool {
	var isTold [FolderKeys]bool
	for _, event := range events {
		key := event.Key
		if event.Folder != o.Folder || isTold[key] || event.Value != o.Puts[key] || event.Value == 0 && !o.Deletes[key] {
			return false
		}
		isTold[key] = true
	}
	for key := range FolderKeys {
		isChanged := o.Puts[key] != 0 || o.Deletes[key] && o.Saw[key].Value != 0
		if isTold[key] != isChanged && (isChanged || o.Outcome == Answered) {
			return false
		}
	}
	return true
}
