// Planted watches over one history: each wrong one must be rejected for the right reason.

package history

import (
	"strings"
	"testing"
	"time"
)

func TestPlantedWatches(t *testing.T) {
	operations := []Operation{
		put(1, 2),
		put(2, 3).with(secondKey),
		put(3, 0).with(unknown), // it took revision 4
		put(4, 5),
		read(6, Record{4, 4, 5}).with(deleting),
		put(5, 0).with(refused),
		put(6, 0).with(unknown), // it took revision 7
		read(7, Record{6, 1, 7}),
		put(7, 8).with(done),
	}
	for i := range operations {
		operations[i].Sent, operations[i].Returned = time.Duration(2*i), time.Duration(2*i+1)
	}
	event := func(value Value, version, revision int64) Event {
		return Event{Record: Record{value, version, revision}}
	}
	one, two, three, four, gone, six := event(1, 1, 2), event(2, 2, 3), event(3, 3, 4), event(4, 4, 5), event(0, 0, 6), event(6, 1, 7)
	twin := Event{Key: 1, Record: Record{9, 1, 3}}
	events := func(events ...Event) Response { return Response{Events: events} }
	progress := func(revision int64) Response { return Response{Progress: revision} }
	told := func(created int64, responses ...Response) Watch { return Watch{Created: created, Responses: responses} }

	const allowed, disorder, missed = "", "out of order", "events missed"
	for _, planted := range []struct {
		name, verdict string
		watch         Watch
	}{
		{"plain", allowed, told(1, events(one), events(two, twin, three), progress(4), events(four, gone, six))},
		{"from the middle, and not to the end", allowed, told(3, events(three, four))},
		{"put without its answer", allowed, told(7, events(event(7, 2, 8)))},

		{"put without its answer, at another revision", "from nowhere", told(8, events(event(7, 2, 9)))},
		{"acknowledged put missed", missed, told(1, events(two, twin))},
		{"delete missed", missed, told(5, progress(6))},
		{"unknown put that was read, missed", missed, told(6, progress(7))},
		{"unknown put that nobody read, missed", "does not follow on", told(2, events(two, twin, four))},
		{"half a transaction", missed, told(2, events(two))},
		{"transaction split", disorder, told(2, events(two), events(twin))},
		{"event repeated", disorder, told(1, events(one), events(one))},
		{"event repeated in one response", "does not follow on", told(1, events(one, one))},
		{"events swapped", disorder, told(3, events(four, three))},
		{"event after its progress", disorder, told(1, progress(2), events(one))},
		{"another write's value", missed, told(1, events(event(2, 1, 2)))},
		{"wrong previous value", "does not follow on", told(3, events(three, Event{Record: four.Record, Previous: &two.Record}))},
		{"refused write appears", "from nowhere", told(7, events(event(5, 2, 8)))},
		{"flipped bit", "corrupt event", told(1, Response{Garbled: "a flipped bit"})},
		{"stale start", "began in the past", Watch{Opened: 4, Created: 2}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			err := CheckWatches(operations, []*Watch{&planted.watch})
			if (err == nil) != (planted.verdict == allowed) || err != nil && !strings.Contains(err.Error(), planted.verdict) {
				t.Fatalf("got %v, want %q", err, planted.verdict)
			}
		})
	}
}
