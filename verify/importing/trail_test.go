package importing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

// callsOn counts the events in which a client put the key, or read it.
func callsOn(t *testing.T, c *cluster.Cluster, key string) int {
	events, err := c.Command("audit", "--prefix", key)
	must(t, err)
	return strings.Count(events, fmt.Sprintf(`"key":%q`, key))
}

func TestTheAuditTrailComesAlongOnce(t *testing.T) {
	t.Parallel()
	for _, shards := range [][2]int{{1, 2}, {3, 2}} {
		t.Run(fmt.Sprint(shards[0], "Into", shards[1]), func(t *testing.T) {
			t.Parallel()
			old, from := startSource(t, cluster.Options{Shards: shards[0]})
			c, _ := startTarget(t, cluster.Options{Shards: shards[1]})
			for patient := range 6 {
				put(t, from.Client, partition(patient)+"allergy", "penicillin")
			}
			run := from.importInto(t, c, "--follow")
			run.awaitText(ready)
			if said := run.output(); !strings.Contains(said, "request ids") || strings.Contains(said, "the history,") != (shards[0] > 1) {
				t.Fatal("it does not name what it leaves behind")
			}
			for patient := range 6 {
				get(t, from.Client, partition(patient)+"allergy")
			}
			run.sayYes()
			run.awaitEnd(true, opened)
			for patient := range 6 {
				key := partition(patient) + "allergy"
				if theirs, ours := callsOn(t, old, key), callsOn(t, c, key); theirs < 2 || ours != theirs {
					t.Fatalf("%d events name %s in the source, and %d after the import", theirs, key, ours)
				}
			}
			_, err := c.Command("audit", "--verify")
			must(t, err)
		})
	}
}

func TestATrailThatDoesNotFitIsLeftBehindOnlyOnRequest(t *testing.T) {
	t.Parallel()
	old, from := startSource(t, cluster.Options{})
	c, ours := startTarget(t, cluster.Options{Tuning: map[string]any{"audit_bytes": "16KiB"}})
	put(t, from.Client, "patient/7/allergy", "penicillin")
	for range 200 {
		key := make([]byte, 250)
		for at := range key {
			key[at] = byte(rand.N(256))
		}
		get(t, from.Client, string(key))
	}
	// It has the keepers store their events.
	callsOn(t, old, "patient/7/allergy")
	for _, flag := range []string{"--follow", "--yes"} {
		from.importInto(t, c, flag).awaitEnd(false, "too little room for the source's audit trail")
	}
	requireClosed(t, ours)
	run := from.importInto(t, c, "--yes", "--drop-audit")
	run.awaitText("; the audit trail.")
	run.awaitEnd(true, opened)
	requireSameRange(t, from.Client, ours, "")
}
