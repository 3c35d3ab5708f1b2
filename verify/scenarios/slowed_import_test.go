// An import outlasts a moment in which the log is slow.

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
)

func TestABriefCapFailsNoPutOfAnImport(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{WAN: true})
	_, err := c.Leader()
	must(t, err)
	usual := cluster.Uplink{BytesPerSecond: 500e6 / 8}
	c.Keepers().Shape(usual)
	client, err := c.Client(c.Keepers()...)
	must(t, err)
	defer client.Close()
	for range 30 {
		_, err := client.Put(patiently(t), "k", "v")
		must(t, err)
	}
	var puts errgroup.Group
	var ended atomic.Int32
	value, underWay := strings.Repeat("v", 1<<20), make(chan struct{})
	for i := range 120 {
		puts.Go(func() error {
			put, err := client.Put(patiently(t), fmt.Sprint("scan/", i), value, clientv3.WithPrevKV())
			if ended.Add(1) == 20 {
				close(underWay)
			}
			if err == nil && put.PrevKv != nil {
				return errors.New("a put was applied twice")
			}
			return err
		})
	}
	<-underWay
	c.Keepers().Shape(cluster.Uplink{BytesPerSecond: 50e6 / 8})
	time.Sleep(1500 * time.Millisecond)
	c.Keepers().Shape(usual)
	must(t, puts.Wait())
}
