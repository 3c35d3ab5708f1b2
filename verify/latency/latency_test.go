package latency

import (
	"testing"
	"time"

	"blindlog/verify/history"
)

func TestSettlingEndsWithTheLastUnusualWindow(t *testing.T) {
	const usualWait, end = 20 * time.Millisecond, 10 * time.Second
	// Each window has 500 requests, so these are its slowest 2%.
	tail := func(times time.Duration) func(int, *history.Operation) {
		return func(nth int, o *history.Operation) {
			if nth%500 >= 490 {
				o.Returned = o.Sent + times*usualWait
			}
		}
	}
	for name, it := range map[string]struct {
		windows int
		spoil   func(nth int, o *history.Operation)
		took    time.Duration
	}{
		"a little slower":   {1, func(_ int, o *history.Operation) { o.Returned += usualWait / 4 }, 0},
		"the median":        {1, func(_ int, o *history.Operation) { o.Returned += usualWait * 3 / 4 }, 7 * time.Second},
		"one pause":         {2, tail(3), 0},
		"a tail that lasts": {3, tail(3), 8 * time.Second},
		"a very long tail":  {1, tail(6), 7 * time.Second},
		"one refusal":       {1, func(nth int, o *history.Operation) { o.Outcome = history.Outcome(nth / 499) }, 7 * time.Second},
		"no requests":       {1, func(_ int, o *history.Operation) { o.Server = 1 }, 7 * time.Second},
	} {
		var operations []history.Operation
		for sent := time.Duration(0); sent < end; sent += time.Millisecond {
			operations = append(operations, history.Operation{Sent: sent, Returned: sent + usualWait})
		}
		for nth := range 500 * it.windows {
			it.spoil(nth, &operations[7500+nth])
		}
		if took := Settling(operations, 0, Summarize(operations, 0, 0, time.Second), time.Second, end); took != it.took {
			t.Errorf("%s: settled after %v, not %v", name, took, it.took)
		}
	}
}
