package scenarios

import (
	"os"
	"regexp"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// Each of three keepers would get a shard of 60 MB. Each has 32 MiB free, half of which is its reserve.
func TestARebalanceThatCannotFitIsRefused(t *testing.T) {
	c := cluster.ForTest(t, crowdedOptions(cluster.Options{SpareKeeper: true}))
	must(t, c.Operate("rebalance"))
	crowdedFill(t, c, c.Keepers())
	before, err := os.ReadFile(c.Operator.Log())
	must(t, err)

	must(t, c.BeginOperating("rebalance", "--drain", "keeper-spare"))
	outcome := c.AwaitOperator(10 * time.Second)
	log, err := os.ReadFile(c.Operator.Log())
	must(t, err)
	said := log[len(before):]
	if c.Operator.Running() || outcome == nil || !regexp.MustCompile(`\b(room|space|fit)\b`).Match(said) {
		t.Errorf("the plan was not refused for lack of room (%v):\n%s", outcome, said)
	}
}
