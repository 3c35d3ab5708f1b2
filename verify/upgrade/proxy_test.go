package upgrade

import (
	"fmt"
	"math"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// TB2. The probe of `etcd grpc-proxy` goes to one keeper, and its clients' calls go to each in turn.
func TestEveryKeeperKnowsTheProxy(t *testing.T) {
	c := unpack(t, "testdata/695f1ae6/features.tar.xz")
	c.serve(Nodes...)
	for number, keeper := range Keepers[:2] {
		client, err := c.Client("client", keeper)
		c.must(err)
		defer client.Close()
		revision := c.do(client, clientv3.OpPut("unspread", "")).Put().Header.Revision
		if number == 0 {
			probe := client.Watch(clientv3.WithRequireLeader(c.Context()), "__lostleader", clientv3.WithRev(math.MaxInt64-2), clientv3.WithCreatedNotify())
			told := <-probe
			c.must(told.Err())
		}
		told := <-client.Watch(c.patiently(), "p/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify())
		_, err = client.Compact(c.patiently(), revision)
		if told.CompactRevision == 0 || !strings.Contains(fmt.Sprint(err), "send it to a keeper itself") {
			t.Fatalf("%s does not know the proxy: a watch got %v, and a Compact %v", keeper, told.Err(), err)
		}
	}
}
