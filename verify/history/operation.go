// Package history holds what clients sent and got back, and decides whether one correct copy of
// the store could have given those answers.
package history

import (
	"fmt"
	"strings"
	"time"
)

// FolderKeys is how many keys share a prefix. A request stays within one such folder, so each
// folder's history can be searched by itself.
const FolderKeys = 4

// Value names the bytes of one put. No two puts write the same Value; zero is "no such key".
type Value uint64

// Record is what a client learns about a key.
type Record struct {
	Value    Value
	Version  int64 // counts puts since the key was created, so it exposes one lost or done twice
	Revision int64 // etcd's mod_revision
}

// Request is any of the calls under test, as one atomic step: look, compare, then change.
type Request struct {
	Folder  int
	Looks   [FolderKeys]bool // keys whose records, as they were before, come back in the answer
	Guard   *Guard
	Puts    [FolderKeys]Value
	Deletes [FolderKeys]bool
}

// Guard lets a request's changes happen only if a key still holds this record.
type Guard struct {
	Key    int
	Record Record
}

// Outcome is how much a client knows about its request.
type Outcome int

const (
	Answered Outcome = iota
	Refused          // the server said that it was not done
	Unknown          // it may take effect at any time after it was sent, or never
	Done             // it was carried out, but the records in its answer were no longer kept
)

// Answer is what came back. A request that is Done has only its Revision and GuardFailed. One that
// is Refused or Unknown has only its Outcome.
type Answer struct {
	Outcome     Outcome
	Saw         [FolderKeys]Record
	GuardFailed bool
	Shard       uint64 // the header's cluster_id: revisions are comparable only within one
	Revision    int64
	Garbled     string // set if it held bytes or keys that no client wrote
}

// Operation is one request with its answer. Times come from one monotonic clock.
type Operation struct {
	Server         int // which one was asked
	Sent, Returned time.Duration
	Request
	Answer
}

// Writes says whether the request could change anything.
func (r Request) Writes() bool {
	return r.Puts != [FolderKeys]Value{} || r.Deletes != [FolderKeys]bool{}
}

// wasCarriedOut says whether the client knows so, and at which revision.
func (a Answer) wasCarriedOut() bool { return a.Outcome == Answered || a.Outcome == Done }

// Saved says whether the server acknowledged a change. A delete must look at what it deletes.
func (o Operation) Saved() bool {
	if o.Outcome != Answered || o.GuardFailed {
		return false
	}
	for key := range FolderKeys {
		if o.Puts[key] != 0 || o.Deletes[key] && o.Saw[key].Value != 0 {
			return true
		}
	}
	return false
}

func (o Operation) String() string {
	var words []string
	say := func(format string, args ...any) { words = append(words, fmt.Sprintf(format, args...)) }
	if o.Guard != nil {
		say("if k%d=#%d", o.Guard.Key, o.Guard.Record.Value)
	}
	for key := range FolderKeys {
		if o.Looks[key] && o.Outcome == Answered {
			say("saw k%d=#%d/v%d", key, o.Saw[key].Value, o.Saw[key].Version)
		}
		if o.Puts[key] != 0 {
			say("put k%d=#%d", key, o.Puts[key])
		}
		if o.Deletes[key] {
			say("delete k%d", key)
		}
	}
	if o.GuardFailed {
		say("guard failed")
	}
	outcome := [...]string{fmt.Sprint("revision ", o.Revision), "refused", "unknown", fmt.Sprint("done at ", o.Revision)}[o.Outcome]
	return fmt.Sprintf("[server %d, folder %d, %v to %v: %s: %s]", o.Server, o.Folder,
		o.Sent.Round(time.Microsecond), o.Returned.Round(time.Microsecond), strings.Join(words, ", "), outcome)
}
