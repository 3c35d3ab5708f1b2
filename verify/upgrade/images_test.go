package upgrade

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Open bug BK21. Before `upgrade` no notes are counted, as in the two seconds between a follower's.
func TestImagesAreNoticedThoughNoNoteWasCountedAndTheHistoryIsCompacted(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	backUp := func() (string, error) {
		return c.Site.Run(append([]string{"backup", "--config", c.Config()}, c.Backup("--to")...)...)
	}
	live := func(puts int, then func(client *clientv3.Client, revision int64)) {
		c.serve(Nodes...)
		client, err := c.Client("client", Keepers...)
		c.must(err)
		defer client.Close()
		var last *clientv3.PutResponse
		for number := range puts {
			c.must(Persist(c.Context(), func() (err error) {
				last, err = client.Put(c.Context(), fmt.Sprint("ward/", puts, "/", number), "")
				return err
			}))
		}
		then(client, last.Header.Revision)
		c.End(syscall.SIGTERM, Nodes...)
	}
	mustBackUp := func(*clientv3.Client, int64) { _, err := backUp(); c.must(err) }
	live(1, mustBackUp)
	c.must(Shell(`cp -a --sparse=always "$1/machines" "$1/image"`, c.Dir))
	live(3, mustBackUp)
	c.must(Shell(`rm -r "$1/machines" && mv "$1/image" "$1/machines"`, c.Dir))
	live(10, func(client *clientv3.Client, revision int64) {
		_, err := client.Compact(c.Context(), revision)
		c.must(err)
		if said, err := backUp(); err == nil {
			t.Error("the backup went on with another history")
		} else if !strings.Contains(said, "choose another place") {
			t.Fatal(err)
		}
	})
}
