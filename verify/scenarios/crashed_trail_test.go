package scenarios

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// outcomesInTrail has those of each method and key.
func outcomesInTrail(t *testing.T, c *cluster.Cluster) map[string][]string {
	trail, err := c.Command("audit")
	must(t, err)
	outcomes := map[string][]string{}
	for text := range strings.Lines(trail) {
		var line struct{ Method, Key, Outcome string }
		if json.Unmarshal([]byte(text), &line) == nil {
			call := strings.TrimSpace(line.Method + " " + line.Key)
			outcomes[call] = append(outcomes[call], line.Outcome)
		}
	}
	return outcomes
}

// K109a and BK20. A run's first call is stored with the mark of its start, so it is the later ones that were lost.
func TestAWriteThatWasSavedJustBeforeACrashIsInTheTrail(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, err := c.Client(c.Keepers()[:1]...)
	must(t, err)
	defer client.Close()
	_, err = client.Put(patiently(t), "first", "")
	must(t, err)
	lease, err := client.Grant(patiently(t), 600)
	must(t, err)
	_, err = client.Put(patiently(t), "dose", "20 mg", clientv3.WithLease(lease.ID))
	must(t, err)
	_, err = client.Revoke(patiently(t), lease.ID)
	must(t, err)
	_, err = client.Txn(patiently(t)).Then(clientv3.OpDelete("first")).Commit()
	must(t, err)
	c.Keepers().Kill()
	must(t, c.Keepers().Start())
	must(t, c.AwaitHealthy())
	outcomes := outcomesInTrail(t, c)
	for _, call := range []string{"Put first", "LeaseGrant", "Put dose", "LeaseRevoke", "LeaseRevoke dose", "Txn first"} {
		if got := fmt.Sprint(outcomes[call]); got != "[ok]" {
			t.Errorf("the trail has %s for the saved %s", got, call)
		}
	}
}

// Both its keeper and the leader record such a put.
func TestASavedWriteThatWasGivenUpIsInTheTrailOnce(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	client, err := c.Client(leader)
	must(t, err)
	defer client.Close()
	_, err = client.Put(patiently(t), "first", "")
	must(t, err)
	for try := 0; ; try++ {
		key := fmt.Sprint("dose/", try)
		c.Acceptors()[:3].Freeze()
		brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err = client.Put(brief, key, "20 mg")
		cancel()
		c.Acceptors()[:3].Thaw()
		if err == nil {
			t.Fatal("four acceptors saved a put")
		}
		// It follows the first on the connection, and so in the log.
		_, err = client.Put(patiently(t), "later", "")
		found, readErr := client.Get(patiently(t), key)
		if err == nil && readErr == nil && found.Count == 1 {
			if got := fmt.Sprint(outcomesInTrail(t, c)["Put "+key]); got != "[ok]" {
				t.Errorf("the trail has %s for the saved put", got)
			}
			return
		} else if try == 20 {
			t.Fatal("no put that was given up was saved")
		}
	}
}
