package main

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"blindlog/verify/history"
)

var a = key{position: 5, record: 2}

// then adds an operation that begins after the last has ended, and returns the id of its values.
func (r *record) then(o operation) uint64 {
	o.sent = time.Duration(2 * len(r.operations))
	o.returned = o.sent + 1
	r.operations = append(r.operations, o)
	return r.firstWriter + uint64(len(r.operations)-1)
}

func (r *record) put(revision int64, outcome history.Outcome) sighting {
	return sighting{key: a, writtenAt: revision, writer: r.then(operation{key: a, revision: revision, outcome: outcome})}
}

// scan reads the patients around a's.
func (r *record) scan(revision int64, found ...sighting) {
	for _, s := range found {
		s.reader = len(r.operations)
		r.sightings = append(r.sightings, s)
	}
	r.then(operation{kind: scan, end: key{position: 9}, revision: revision})
}

func (r *record) hear(events ...sighting) {
	r.watches = map[uint64]*watch{a.position: {events: events}}
}

func TestEachKindOfWrongAnswerIsCaught(t *testing.T) {
	const answered, refused, unknown = history.Answered, history.Refused, history.Unknown
	rangeDelete := func(outcome history.Outcome) operation {
		return operation{kind: replace, key: a.next(-2), revision: 3, outcome: outcome}
	}
	for name, c := range map[string]struct {
		finding string
		then    func(r *record, first sighting)
	}{
		"a fresh read":             {"", func(r *record, s sighting) { r.scan(2, s) }},
		"a write in doubt appears": {"", func(r *record, _ sighting) { r.scan(3, r.put(3, unknown)) }},
		"a range is deleted":       {"", func(r *record, _ sighting) { r.then(rangeDelete(answered)); r.scan(3, ownPuts(r)...) }},
		"a delete in doubt":        {"", func(r *record, _ sighting) { r.then(rangeDelete(unknown)); r.scan(3) }},
		"a true compare":           {"", func(r *record, _ sighting) { r.then(operation{kind: cas, key: a, expected: 2, revision: 3}) }},
		"a stale compare":          {"passed", func(r *record, _ sighting) { r.then(operation{kind: cas, key: a, expected: 1, revision: 3}) }},
		"every event":              {"", func(r *record, s sighting) { r.hear(s, r.put(3, answered)) }},
		"an old revision":          {"went back", func(r *record, s sighting) { r.put(3, answered); r.scan(2, s) }},
		"an old value":             {"not follow", func(r *record, s sighting) { r.put(3, answered); r.scan(3, s) }},
		"a lost record":            {"not follow", func(r *record, _ sighting) { r.scan(2) }},
		"a refused write appears":  {"not follow", func(r *record, _ sighting) { r.scan(3, r.put(3, refused)) }},
		"a deleted record stays":   {"not follow", func(r *record, s sighting) { r.then(rangeDelete(answered)); r.scan(3, append(ownPuts(r), s)...) }},
		"a missing event":          {"never heard", func(r *record, _ sighting) { r.hear(r.put(3, answered)) }},
		"a repeated event":         {"repeated", func(r *record, s sighting) { r.hear(s, s) }},
	} {
		r := &record{firstWriter: 100}
		c.then(r, r.put(2, answered))
		r.check()
		if found := strings.Join(r.wrong, "\n"); len(r.wrong) != min(1, len(c.finding)) || !strings.Contains(found, c.finding) {
			t.Errorf("%s: found %q", name, found)
		}
	}
}

// ownPuts are what the last operation, a replace, wrote.
func ownPuts(r *record) []sighting {
	writer := r.firstWriter + uint64(len(r.operations)-1)
	return []sighting{{key: a.next(-2), writer: writer, writtenAt: 3}, {key: a.next(-1), writer: writer, writtenAt: 3}}
}

// crates/tools/bench/src/record.rs has the same example.
func TestRecordsAreThoseOfBenchAndShowDamage(t *testing.T) {
	k := keyOf(12, 3)
	value := k.appendValue(nil, 77, 21)
	if got := k.String() + " " + hex.EncodeToString(value); got != "blindlog-bench/37be58e8d7213bbc/3 4d00000000000000d6825a731c8342f60adae7ed83" {
		t.Errorf("got %s", got)
	}
	if writer, intact := k.writerOf(value); writer != 77 || !intact {
		t.Error("a true value was not recognised")
	}
	for at := range value {
		value[at] ^= 1
		if _, intact := k.writerOf(value); intact {
			t.Errorf("damage to byte %d went unnoticed", at)
		}
		value[at] ^= 1
	}
}
