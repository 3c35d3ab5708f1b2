// The result, under the names that `blindlog bench --json` uses. A latency runs from when the request
// was due. A rate counts the answers that came in the measured time.

package main

import (
	"slices"
	"time"

	"blindlog/verify/history"
)

// A whole patient of 8 KiB records is still small.
const smallBytesMax = 128 << 10

type object = map[string]any

type latencies struct{ answered, failed []time.Duration }

func (r *run) report() object {
	parts := map[string]*latencies{}
	for _, name := range []string{"writes", "small_writes", "large_writes", "reads", "small_reads", "large_reads", "generator_lateness"} {
		parts[name] = &latencies{}
	}
	done, savedBytes := map[string]float64{}, 0
	saves := []time.Duration{*warmUp, *warmUp + *duration}
	for _, o := range r.operations {
		kind, size, ok := "reads", "small_", o.outcome == history.Answered
		if o.puts() > 0 || o.kind == lostCas {
			kind = "writes"
		}
		if o.puts()*o.size+o.readBytes > smallBytesMax || o.kind == scan && !ok {
			size = "large_"
		}
		if o.due >= *warmUp {
			done["offered"]++
			parts[kind].add(o.returned-o.due, ok)
			parts[size+kind].add(o.returned-o.due, ok)
			parts["generator_lateness"].add(o.sent-o.due, true)
		}
		if ok && *warmUp <= o.returned && o.returned < *warmUp+*duration {
			if o.kind == lostCas {
				kind = "without effect"
			}
			done[kind]++
			if savedBytes += o.puts() * o.size; o.puts() > 0 {
				saves = append(saves, o.returned)
			}
		}
	}
	slices.Sort(saves)
	var gap time.Duration
	for i := 1; i < len(saves); i++ {
		gap = max(gap, saves[i]-saves[i-1])
	}
	watches := map[string]int{"events": 0, "broken": 0}
	for _, w := range r.watches {
		if watches["events"] += len(w.events); w.broken {
			watches["broken"]++
		}
	}

	report := object{
		"started_unix_seconds":  float64(r.start.Add(*warmUp).UnixMicro()) / 1e6,
		"seconds":               duration.Seconds(),
		"writes_without_effect": done["without effect"],
		"saved_bytes":           savedBytes,
		"longest_write_gap_ms":  milliseconds(gap),
		"failures":              r.failures,
		"watches":               watches,
		"wrong_answers":         len(r.wrong),
		"first_wrong_answers":   append([]string{}, r.wrong[:min(len(r.wrong), 20)]...),
	}
	for _, name := range []string{"offered", "writes", "reads"} {
		report[name+"_per_second"] = done[name] / duration.Seconds()
	}
	for name, part := range parts {
		report[name] = part.percentiles()
	}
	return report
}

func (l *latencies) add(took time.Duration, answered bool) {
	if answered {
		l.answered = append(l.answered, took)
	} else {
		l.failed = append(l.failed, took)
	}
}

// percentiles counts a request that failed as infinitely slow, which is null in JSON.
func (l *latencies) percentiles() object {
	slices.Sort(l.answered)
	slices.Sort(l.failed)
	at := func(sorted []time.Duration, among, permille int) any {
		if among == 0 {
			return 0
		} else if rank := (among*permille + 999) / 1000; rank <= len(sorted) {
			return milliseconds(sorted[rank-1])
		}
		return nil
	}
	all := len(l.answered) + len(l.failed)
	return object{
		"requests": all, "failed": len(l.failed),
		"p50_ms": at(l.answered, all, 500), "p99_ms": at(l.answered, all, 990), "max_ms": at(l.answered, all, 1000),
		"answered_p99_ms": at(l.answered, len(l.answered), 990), "failed_p99_ms": at(l.failed, len(l.failed), 990),
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
