package compat

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"blindlog/verify/cluster"
)

func TestKeepersAnswerUnderTheirOwnIdsOnceAnotherHasLeft(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2, PartitionDepth: 2, SpareKeeper: true})
	first := c.Keepers()[0]
	must(t, c.Operate("rebalance", "--drain", first.Name))
	must(t, c.Remove(cluster.Nodes{first}))

	for _, keeper := range c.Keepers().Except(first) {
		client := connect(t, c, keeper)
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			list, err := client.MemberList(t.Context())
			if err == nil && len(list.Members) == 3 && slices.ContainsFunc(list.Members, func(member *pb.Member) bool {
				return member.ID == list.Header.MemberId && member.Name == keeper.Name
			}) {
				break
			}
			if time.Since(began) > cluster.Patience {
				t.Fatalf("%v does not answer as itself: %v, %v", keeper, list, err)
			}
		}
	}
}
