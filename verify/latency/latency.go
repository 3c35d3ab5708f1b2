// Package latency says how long clients waited, and how soon after a fault that was as usual again.
package latency

import (
	"fmt"
	"slices"
	"time"

	"blindlog/verify/history"
)

// Window is the span over which requests are judged together, by when they were sent.
const Window = 500 * time.Millisecond

// Summary describes some requests. The percentiles are of those that were answered.
type Summary struct {
	Requests, Refused, Unknown int
	Median, P99                time.Duration
}

// Summarize describes the requests that were sent to `server` in [from, to).
func Summarize(operations []history.Operation, server int, from, to time.Duration) (s Summary) {
	var waits []time.Duration
	for i := range operations {
		if o := &operations[i]; o.Server == server && from <= o.Sent && o.Sent < to {
			switch s.Requests++; o.Outcome {
			case history.Answered:
				waits = append(waits, o.Returned-o.Sent)
			case history.Refused:
				s.Refused++
			case history.Unknown:
				s.Unknown++
			}
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		s.Median, s.P99 = waits[len(waits)/2], waits[len(waits)*99/100]
	}
	return s
}

// Settling is how long after `from` the last window ended in which the server's clients did not
// fare as `usual`. Only whole windows before `to` count.
//
// A window is unusual if a request failed, if the median was half as long again, or if the 99th
// percentile was five times as long. Twice as long is enough if it was also so a second before.
// With no fault at all, some VM's pause doubles it in one window of
// forty, and one pause can fall into two windows.
func Settling(operations []history.Operation, server int, usual Summary, from, to time.Duration) (took time.Duration) {
	var hadLongTail []bool
	for end := from + Window; end <= to; end += Window {
		s := Summarize(operations, server, end-Window, end)
		hasLongTail, count := s.P99 > 2*usual.P99, len(hadLongTail)
		lasts := hasLongTail && (count < 2 || hadLongTail[count-2])
		if s.Requests == 0 || s.Refused+s.Unknown > 0 || s.Median > usual.Median*3/2 || s.P99 > 5*usual.P99 || lasts {
			took = end - from
		}
		hadLongTail = append(hadLongTail, hasLongTail)
	}
	return took
}

func (s Summary) String() string {
	return fmt.Sprintf("%4d sent %4d refused %4d unknown, median %4d p99 %4d ms",
		s.Requests, s.Refused, s.Unknown, s.Median.Milliseconds(), s.P99.Milliseconds())
}
