package upgrade

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// BK21
func TestABackupKeepsNoValueOfALostHistoryThatIsCompactedAway(t *testing.T) { backUpTwoHistories(t, 7) }

// BK21
func TestAnOldClusterIsNotTrustedJustAtItsCompactedRevision(t *testing.T) { backUpTwoHistories(t, 0) }

// BK21
func TestAnOldClusterIsNotTrustedJustAtACompactedDelete(t *testing.T) {
	backUpTwoHistories(t, 0, clientv3.OpDelete("ward/1/spare"))
}

// TZ3
func TestARecoveredClusterIsNotTrustedJustAtItsCompactedRevision(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.recover(Acceptors...)
	c.End(syscall.SIGTERM, Nodes...)
	c.backUpTwoHistories(0)
}

// TR1
func TestACompactAtTheLastRevisionCostsAnOldClustersBackupNothing(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.serve(Nodes...)
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	revision := c.do(client, clientv3.OpPut("ward/1/dose", "")).Put().Header.Revision
	c.backUp()
	_, err = client.Compact(c.Context(), revision)
	c.must(err)
	said, err := c.Site.Run(append([]string{"backup", "--config", c.Config()}, c.Backup("--to")...)...)
	if c.must(err); strings.Contains(said, "difference") {
		t.Error(said)
	}
}

// Both histories do `besides` in the revision in which they part.
func backUpTwoHistories(t *testing.T, laterPuts int, besides ...clientv3.Op) {
	unpack(t, "testdata/695f1ae6/features.tar.xz").backUpTwoHistories(laterPuts, besides...)
}

func (c *trial) backUpTwoHistories(laterPuts int, besides ...clientv3.Op) {
	const key = "ward/1/dose"
	live := func(value string, then func(client *clientv3.Client, revision int64)) {
		c.serve(Nodes...)
		client, err := c.Client("client", Keepers...)
		c.must(err)
		defer client.Close()
		c.do(client, clientv3.OpPut("ward/1/spare", ""))
		txn := clientv3.OpTxn(nil, append([]clientv3.Op{clientv3.OpPut(key, value)}, besides...), nil)
		then(client, c.do(client, txn).Txn().Header.Revision)
		c.End(syscall.SIGKILL, Nodes...)
	}
	live("common", func(*clientv3.Client, int64) { c.backUp() })
	c.must(Shell(`cp -a --sparse=always "$1/machines" "$1/image"`, c.Dir))
	live("lost", func(*clientv3.Client, int64) { c.backUp() })
	c.must(Shell(`rm -r "$1/machines" && mv "$1/image" "$1/machines"`, c.Dir))
	live("kept", func(client *clientv3.Client, revision int64) {
		for range laterPuts {
			revision = c.do(client, clientv3.OpPut("ward/1/other", "")).Put().Header.Revision
		}
		_, err := client.Compact(c.Context(), revision)
		c.must(err)
		if len(besides) > 0 {
			c.persist(func(ctx context.Context) error {
				if first := <-client.Watch(ctx, key, clientv3.WithRev(revision)); first.CompactRevision == 0 {
					return errors.New("the delete has not been swept")
				}
				return nil
			})
		}
		said, err := c.Site.Run(append([]string{"backup", "--config", c.Config()}, c.Backup("--to")...)...)
		if err != nil && strings.Contains(said, "choose another place") {
			return
		}
		c.must(err)
		c.must(c.Administer(append([]string{"restore", "--yes", "--prefix=ward/1/"}, c.Backup("--from")...)...))
		if value := string(c.do(client, clientv3.OpGet(key)).Get().Kvs[0].Value); value != "kept" {
			c.Errorf("the backup has the value %q", value)
		}
	})
}
