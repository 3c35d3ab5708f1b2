// Planted copies and audit trails.

package history

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const accepted = "<nil>"

// inTurn sends operation i at time 10*i, and has it return at 10*i+5.
func inTurn(operations ...Operation) []Operation {
	for i := range operations {
		operations[i].Sent, operations[i].Returned = time.Duration(10*i), time.Duration(10*i+5)
	}
	return operations
}

func TestPlantedCopies(t *testing.T) {
	operations := inTurn(put(1, 2), put(2, 3), put(3, 4).with(secondKey), put(4, 5))
	for name, planted := range map[string]struct {
		copied  Operation
		verdict string
	}{
		"the oldest allowed": {read(0, Record{2, 2, 3}), accepted},
		"the newest allowed": {read(0, Record{3, 3, 4}, Record{9, 1, 4}), accepted},
		"empty":              {read(0), "not linearizable"},
		"a lost write":       {read(0, Record{1, 1, 2}), "not linearizable"},
		"half a transaction": {read(0, Record{3, 3, 4}), "not linearizable"},
		"another version":    {read(0, Record{2, 1, 3}), "not linearizable"},
		"another revision":   {read(0, Record{2, 2, 7}), "revision changed"},
		"a write from after": {read(0, Record{4, 4, 5}, Record{9, 1, 4}), "a later write"},
	} {
		if err := CheckCopy(operations, []Operation{planted.copied}, 17, 27, t.TempDir()); !strings.Contains(fmt.Sprint(err), planted.verdict) {
			t.Errorf("%s: the verdict should be %q, and is %v", name, planted.verdict, err)
		}
	}
}

func TestPlantedTrails(t *testing.T) {
	operations := inTurn(put(1, 2), read(2), put(2, 3), put(3, 0).with(unknown), put(4, 0).with(refused))
	written := func(revision int64) Access { return Access{IsPut: true, Revision: revision} }
	first, look, second := written(2), Access{Revision: 2}, written(3)
	early, late := map[int][]time.Duration{0: {7}}, map[int][]time.Duration{0: {50}}
	for name, planted := range map[string]struct {
		trail   Trail
		verdict string
	}{
		"whole":                  {Trail{Accesses: []Access{first, look, second}}, accepted},
		"with the unknown put":   {Trail{Accesses: []Access{first, look, second, written(4)}}, accepted},
		"with the refused put":   {Trail{Accesses: []Access{first, look, second, written(4), written(5)}}, "too much"},
		"a put twice":            {Trail{Accesses: []Access{first, first, look, second}}, "too much"},
		"a resent put twice":     {Trail{Accesses: []Access{first, first, look, second}, HasResends: true}, accepted},
		"a read twice":           {Trail{Accesses: []Access{first, look, look, second}, HasResends: true}, "too much"},
		"no read":                {Trail{Accesses: []Access{first, second}}, "no crash followed"},
		"a wrong revision":       {Trail{Accesses: []Access{first, look, written(4)}}, "saved write"},
		"a read lost in a crash": {Trail{Accesses: []Access{first, second}, Starts: late}, accepted},
		"a put lost in a crash":  {Trail{Accesses: []Access{first, look}, Starts: late}, "saved write"},
		"a gap after the crash":  {Trail{Accesses: []Access{first, second}, Starts: early}, "no crash followed"},
	} {
		planted.trail.Until = time.Hour
		if err := CheckTrail(operations, planted.trail); !strings.Contains(fmt.Sprint(err), planted.verdict) {
			t.Errorf("%s: the verdict should be %q, and is %v", name, planted.verdict, err)
		}
	}
}

func TestACrashExcusesNoReadBeforeOneThatItKept(t *testing.T) {
	trail := Trail{Accesses: []Access{{Revision: 3}}, Starts: map[int][]time.Duration{0: {50}}, Until: time.Hour}
	if err := CheckTrail(inTurn(read(2), read(3)), trail); !strings.Contains(fmt.Sprint(err), "has the later") {
		t.Errorf("the verdict is %v", err)
	}
}

func TestACrashExcusesNoReadThatHadTimeToBeSaved(t *testing.T) {
	for every, verdict := range map[time.Duration]string{
		100 * time.Millisecond: accepted,
		time.Second:            "then saved puts",
		2 * time.Second:        accepted,
	} {
		operations := inTurn(read(1))
		trail := Trail{Starts: map[int][]time.Duration{0: {time.Minute}}, Until: time.Hour}
		for revision := int64(2); revision < 20; revision++ {
			saved := put(1, revision)
			saved.Sent, saved.Returned = time.Duration(revision)*every-1, time.Duration(revision)*every
			operations = append(operations, saved)
			trail.Accesses = append(trail.Accesses, Access{IsPut: true, Revision: revision})
		}
		if err := CheckTrail(operations, trail); !strings.Contains(fmt.Sprint(err), verdict) {
			t.Errorf("with a put every %v, the verdict is %v", every, err)
		}
	}
}

func TestACrashExcusesOnlyTheEarlierOfEqualReads(t *testing.T) {
	operations, look := inTurn(read(2), read(2), read(2)), Access{Revision: 2}
	trail := Trail{Accesses: []Access{look, look}, Starts: map[int][]time.Duration{0: {7}}, Until: time.Hour}
	if err := CheckTrail(operations, trail); err != nil {
		t.Error(err)
	}
	if trail.Accesses = trail.Accesses[:1]; CheckTrail(operations, trail) == nil {
		t.Error("a read from after the crash was not missed")
	}
}
