package importing

import (
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

func TestTheSourceIsOnlyRead(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, _ := startTarget(t, cluster.Options{})
	fill(t, from.Client, 50)
	// Any write, lease or Compact takes an entry of etcd's log.
	entries := func() uint64 {
		status, err := from.Status(bounded(t), from.Endpoints()[0])
		must(t, err)
		return status.RaftIndex
	}
	before := entries()
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	if after := entries(); after != before {
		t.Fatalf("the source's log grew from %d entries to %d", before, after)
	}
}

func TestAKeyThatIsTooLongStopsTheImport(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{})
	put(t, from.Client, strings.Repeat("k", 32<<10+1), "kept")
	from.importInto(t, c).awaitEnd(false, "a key may have at most 32768 bytes")
	requireClosed(t, ours)
}
