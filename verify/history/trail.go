// The verdict on an audit trail's puts and plain reads.

package history

import (
	"fmt"
	"slices"
	"time"
)

// AllKeys is the Key of an access to a whole folder.
const AllKeys = -1

const (
	// A read reaches the trail within five seconds, while its server can write. The rest is slack.
	readsReachTheTrail = 8 * time.Second
	// A server that saved no put for this long may have been unable to.
	writingPauseMax = time.Second
)

// Access is a put or a plain read that succeeded, as the trail has it.
type Access struct {
	Server, Folder, Key int
	IsPut               bool
	Revision            int64
}

// Trail is what the servers say that they did.
type Trail struct {
	Accesses   []Access
	Starts     map[int][]time.Duration // by server, in order
	Until      time.Duration           // later calls need not be in it
	HasResends bool                    // so one write may be several calls, at several servers
}

// CheckTrail requires each answered put and read once, and none that no client can have made. A
// server may have lost its last reads and resends before its next start, but no put that it saved.
func CheckTrail(operations []Operation, trail Trail) error {
	recorded, answered := map[Access]int{}, map[Access]int{}
	for _, access := range trail.Accesses {
		recorded[access]++
	}
	unanswered := map[Access]int{} // without a revision
	resent := map[Access]bool{}    // without a server
	for _, o := range operations {
		for _, access := range o.accesses() {
			switch o.Outcome {
			case Answered:
				answered[access]++
			case Unknown:
				unanswered[access]++
			}
			if access.Server = 0; trail.HasResends && access.IsPut && o.wasCarriedOut() {
				resent[access] = true
			}
		}
	}
	atAnyServer := map[Access]bool{}
	for access, count := range recorded {
		anywhere, anytime := access, access
		anywhere.Server, anytime.Revision = 0, 0
		atAnyServer[anywhere] = true
		if extra := count - answered[access]; extra > 0 && !resent[anywhere] {
			isDoubled := access.IsPut && count > 1
			if unanswered[anytime] -= extra; unanswered[anytime] < 0 || isDoubled {
				return fmt.Errorf("the trail has too much: %+v is there %d times, and was answered %d times", access, count, answered[access])
			}
		}
	}

	type run struct{ server, number int }
	owed := map[Access]int{}
	firstLost, lastKept := map[run]Operation{}, map[run]Operation{}
	saves := map[run][]time.Duration{}
	for _, o := range operations {
		if o.Outcome != Answered || o.Returned > trail.Until {
			continue
		}
		starts := trail.Starts[o.Server]
		sentIn, _ := slices.BinarySearch(starts, o.Sent)
		returnedIn, _ := slices.BinarySearch(starts, o.Returned)
		during := run{o.Server, returnedIn}
		for _, access := range o.accesses() {
			anywhere := access
			anywhere.Server = 0
			if access.IsPut && recorded[access] == 0 && !(trail.HasResends && atAnyServer[anywhere]) {
				return fmt.Errorf("the trail lacks the saved write %v", o)
			}
			if access.IsPut && sentIn == returnedIn && recorded[access] > 0 {
				saves[during] = append(saves[during], o.Returned)
			}
			// Equal reads cannot be told apart, so if only some are there, none counts as lost or kept.
			switch lost, hasLost := firstLost[during]; {
			case recorded[access] >= answered[access]:
				if !access.IsPut && o.Sent > lastKept[during].Sent {
					lastKept[during] = o
				}
			case sentIn == len(starts):
				if owed[access]++; owed[access] > recorded[access] {
					return fmt.Errorf("the trail lacks %v, and no crash followed", o)
				}
			case recorded[access] == 0 && (!hasLost || o.Returned < lost.Returned):
				firstLost[during] = o
			}
		}
	}
	for during, lost := range firstLost {
		if kept := lastKept[during]; kept.Sent > lost.Returned {
			return fmt.Errorf("the trail lacks %v, but has the later %v", lost, kept)
		}
		if long := longestWriting(saves[during], lost.Returned); long > readsReachTheTrail {
			return fmt.Errorf("the trail lacks %v, though its server then saved puts for %v", lost, long)
		}
	}
	return nil
}

// longestWriting is the longest stretch of saves after `since` that has no pause.
func longestWriting(saves []time.Duration, since time.Duration) (longest time.Duration) {
	slices.Sort(saves)
	first, _ := slices.BinarySearch(saves, since)
	for i := first; i < len(saves); i++ {
		if i > first && saves[i]-saves[i-1] > writingPauseMax {
			first = i
		}
		longest = max(longest, saves[i]-saves[first])
	}
	return longest
}

// accesses are those that the request made, or would have made if it succeeded.
func (o Operation) accesses() (accesses []Access) {
	if !o.Writes() {
		key := AllKeys
		if slices.Contains(o.Looks[:], false) {
			key = slices.Index(o.Looks[:], true)
		}
		return []Access{{o.Server, o.Folder, key, false, o.Revision}}
	}
	for key, value := range o.Puts {
		if value != 0 && !o.GuardFailed {
			accesses = append(accesses, Access{o.Server, o.Folder, key, true, o.Revision})
		}
	}
	return accesses
}
