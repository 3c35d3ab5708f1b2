package scenarios

import (
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

// K109a. A run's first call is stored with the mark of its start, so it is the second that is lost.
func TestAWriteThatWasSavedJustBeforeACrashIsInTheTrail(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	must(t, err)
	victim := c.Keepers().Except(leader)[:1]
	client, err := c.Client(victim...)
	must(t, err)
	defer client.Close()
	for _, key := range []string{"first", "patient/7/dose"} {
		_, err = client.Put(patiently(t), key, "20 mg")
		must(t, err)
	}
	victim.Kill()
	must(t, victim.Start())
	must(t, c.AwaitHealthy())
	trail, err := c.Command("audit")
	must(t, err)
	if !strings.Contains(trail, "patient/7/dose") {
		t.Fatal("the trail lacks a saved write")
	}
}
