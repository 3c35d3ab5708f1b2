package upgrade

import (
	"context"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A backup reads its last hundred revisions again. The first of those is here the end of the leap, which has no change.
func TestABackupBeginsNinetyNineRevisionsAfterARecovery(t *testing.T) {
	const key = "ward/1/dose"
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.recover(Acceptors...)
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	var end int64
	c.persist(func(ctx context.Context) error {
		end = (<-client.Watch(ctx, key, clientv3.WithRev(1))).CompactRevision
		return ctx.Err()
	})
	revision := end
	for revision < end+99 {
		revision = c.do(client, clientv3.OpPut(key, "")).Put().Header.Revision
	}
	if end < 1<<40 || revision != end+99 {
		t.Fatalf("the leap ends at %d, and the shard is at %d", end, revision)
	}
	c.must(c.Administer("backup", "--to", c.Dir+"/later", "--key-file", c.Dir+"/later.key"))
}

// TZ4
func TestACompactAtTheLastRevisionCostsARecoveredClustersBackupNothing(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.recover(Acceptors...)
	c.persist(func(context.Context) error { return c.Administer("upgrade") })
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	c.backUp()
	_, err = client.Compact(c.Context(), c.do(client, clientv3.OpPut("ward/1/dose", "")).Put().Header.Revision)
	c.must(err)
	c.backUp()
	said, err := c.Site.Run(append([]string{"backup", "--config", c.Config()}, c.Backup("--to")...)...)
	if c.must(err); strings.Contains(said, "difference") {
		t.Error(said)
	}
}
