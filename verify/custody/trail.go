// The audit trail, held against the recorded history.

package custody

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"blindlog/verify/history"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Trail reads the audit trail after the faults, and again once every keeper has been wiped.
func Trail(t *trial.Trial, faults int, fault func(*trial.Trial)) {
	first := seal(t)
	for range faults {
		fault(t)
	}
	until := t.Load.Now()
	last := seal(t, "--seal", first)
	judge(t, until)
	t.Outlast(trial.Wipe, t.Keepers())
	seal(t, "--seal", last)
	judge(t, until)
}

func seal(t *trial.Trial, flags ...string) string {
	words := strings.Fields(succeed(t, t.Cluster, append([]string{"audit", "--verify"}, flags...)...))
	return words[len(words)-1]
}

// judge takes the trail to be complete up to `until`, so no later start of a keeper excuses a gap.
func judge(t *trial.Trial, until time.Duration) {
	servers := map[string]int{}
	for server, keeper := range t.Keepers() {
		servers[keeper.Name] = server
	}
	trail := history.Trail{Until: until, Starts: map[int][]time.Duration{}, HasResends: t.Load.HasIDs()}
	for text := range strings.Lines(succeed(t, t.Cluster, "audit")) {
		var line struct {
			Time                                         time.Time
			Keeper, Method, Action, Key, Prefix, Outcome string
			Revision                                     int64
		}
		t.Must(json.Unmarshal([]byte(text), &line))
		t.Require(!strings.Contains(text, load.ValueMark), "the trail has a value: %.300s", text)
		server, at := servers[line.Keeper], t.Load.At(line.Time)
		if line.Method == "KeeperStarted" && at < until {
			trail.Starts[server] = append(trail.Starts[server], at)
		}
		folder, key, isRecorded := load.Locate(line.Key + line.Prefix)
		isRead := line.Method == "Range"
		if isRecorded && line.Outcome == "ok" && (isRead || line.Action == "write") {
			trail.Accesses = append(trail.Accesses, history.Access{Server: server, Folder: folder, Key: key, IsPut: !isRead, Revision: line.Revision})
		}
	}
	for _, starts := range trail.Starts {
		slices.Sort(starts)
	}
	t.Count(trial.Report{Audited: len(trail.Accesses)})
	t.Finally(func() error { return history.CheckTrail(t.Load.History(), trail) })
}
