// What etcd 3.7's own tests expect, where the etcd that ./compat compares with cannot tell.

package applications

import (
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestLeasesAreListedInTheOrderOfTheirGrants(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client := connect(t, c, c.Keepers()...)
	var granted []clientv3.LeaseStatus
	for range 8 {
		lease, err := client.Grant(bounded(t), 600)
		must(t, err)
		granted = append(granted, clientv3.LeaseStatus{ID: lease.ID})
	}
	listed, err := client.Leases(bounded(t))
	if must(t, err); !slices.Equal(listed.Leases, granted) {
		t.Errorf("%v were granted, and %v listed", granted, listed.Leases)
	}
}
