// Planted histories: the checker must reject each wrong one for the right reason, and must accept
// the surprising ones that are allowed.

package history

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func put(value Value, revision int64) Operation {
	return Operation{Request: Request{Puts: [FolderKeys]Value{value}}, Answer: Answer{Revision: revision}}
}

func read(revision int64, saw ...Record) Operation {
	o := Operation{Request: Request{Looks: [FolderKeys]bool{true, true}}, Answer: Answer{Revision: revision}}
	copy(o.Saw[:], saw)
	return o
}

func (o Operation) with(change func(*Operation)) Operation {
	change(&o)
	return o
}

func unknown(o *Operation)     { o.Answer = Answer{Outcome: Unknown} }
func refused(o *Operation)     { o.Answer = Answer{Outcome: Refused} }
func done(o *Operation)        { o.Outcome = Done }
func slow(o *Operation)        { o.Returned = time.Hour }
func elsewhere(o *Operation)   { o.Folder = 1 }
func ifAbsent(o *Operation)    { o.Guard = &Guard{} }
func guardFailed(o *Operation) { o.Guard, o.GuardFailed = &Guard{}, true }
func secondKey(o *Operation)   { o.Puts[1] = 9 }
func garbled(o *Operation)     { o.Garbled = "a flipped bit" }
func looking(o *Operation)     { o.Looks[0] = true }
func deleting(o *Operation)    { o.Deletes[0] = true }

func TestPlantedHistories(t *testing.T) {
	one, two := Record{Value: 1, Version: 1, Revision: 2}, Record{Value: 2, Version: 2, Revision: 3}
	const allowed, impossible = "", "not linearizable"
	for _, planted := range []struct {
		name, verdict string
		history       []Operation
	}{
		{"plain", allowed, []Operation{put(1, 2), put(2, 3), read(3, two)}},
		{"unknown write never lands", allowed, []Operation{put(1, 2), put(2, 0).with(unknown), read(2, one)}},
		{"unknown write lands late", allowed, []Operation{put(1, 0).with(unknown), read(1), read(2, one)}},
		{"read during a write", allowed, []Operation{put(1, 2), put(2, 3).with(slow), read(2, one), read(3, two)}},
		{"write without its answer", allowed, []Operation{put(1, 2), put(2, 3).with(looking).with(done), read(3, two)}},

		{"lost write without its answer", impossible, []Operation{put(1, 2).with(done), read(2)}},
		{"write without its answer lands late", impossible, []Operation{put(1, 2).with(done), read(2), read(2, one)}},
		{"swap without its answer fails without cause", impossible, []Operation{put(1, 1).with(guardFailed).with(done)}},
		{"write without its answer executed again", "revision changed", []Operation{put(1, 1).with(done), read(2, one)}},
		{"lost write", impossible, []Operation{put(1, 2), read(2)}},
		{"stale read", impossible, []Operation{put(1, 2), put(2, 3), read(3, one)}},
		{"write seen, then gone", impossible, []Operation{put(1, 0).with(unknown), read(2, one), read(2)}},
		{"lost write hidden by the next", impossible, []Operation{put(1, 2), put(2, 3), read(3, Record{2, 1, 3})}},
		{"write done twice", impossible, []Operation{put(1, 2), read(2, Record{1, 2, 2})}},
		{"half a transaction", impossible, []Operation{put(1, 2).with(secondKey), read(2, one)}},
		{"two winners of one swap", impossible, []Operation{put(1, 2).with(ifAbsent), put(2, 3).with(ifAbsent)}},
		{"swap fails without cause", impossible, []Operation{put(1, 1).with(guardFailed)}},
		{"deleted record returns", impossible, []Operation{put(1, 2), read(3, one).with(deleting), read(3, one)}},
		{"refused write hidden by the next", impossible, []Operation{put(1, 0).with(refused), put(2, 3), read(3, two)}},
		{"refused write appears", "a refused write appeared", []Operation{put(1, 0).with(refused), read(2, one)}},
		{"flipped bit", "corrupt answer", []Operation{put(1, 2), read(2, one).with(garbled)}},
		{"value from nowhere", "corrupt answer", []Operation{read(2, one)}},
		{"write executed again", "revision changed", []Operation{put(1, 1), read(2, one)}},
		{"stale across folders", "revision went back", []Operation{put(1, 2), read(1).with(elsewhere)}},
		{"two leaders", "revision used twice", []Operation{put(1, 2).with(slow), put(2, 2).with(elsewhere)}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			for i := range planted.history {
				planted.history[i].Sent = time.Duration(2 * i)
				planted.history[i].Returned += time.Duration(2*i + 1)
			}
			dir := t.TempDir()
			err := Check(planted.history, dir)
			if (err == nil) != (planted.verdict == allowed) || err != nil && !strings.Contains(err.Error(), planted.verdict) {
				t.Fatalf("got %v, want %q", err, planted.verdict)
			}
			if drawings, _ := filepath.Glob(filepath.Join(dir, "*.html")); planted.verdict == impossible && len(drawings) == 0 {
				t.Error("the failure was not drawn")
			}
		})
	}
}
