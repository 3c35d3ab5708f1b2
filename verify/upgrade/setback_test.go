package upgrade

import (
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// TL3
func TestAnOldBackupGoesOnAfterASetback(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.clockShift += time.Hour
	c.serve(Nodes...)
	c.backUp()
	c.End(syscall.SIGKILL, Nodes...)
	c.clockShift -= time.Hour
	c.serve(Nodes...)
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	c.do(client, clientv3.OpPut("ward/1/dose", ""))
	at := c.Now().Add(time.Minute).Format(time.RFC3339)
	said, err := c.Site.Run(append([]string{"backup", "--config", c.Config()}, c.Backup("--to")...)...)
	if c.must(err); !strings.Contains(said, "The clocks have gone back") {
		t.Error(said)
	}
	err = c.Administer(append([]string{"restore", "--yes", "--prefix=ward/", "--at", at}, c.Backup("--from")...)...)
	if err == nil || !strings.Contains(err.Error(), "cannot restore") {
		t.Errorf("a restore of a time that was claimed too early: %v", err)
	}
}
