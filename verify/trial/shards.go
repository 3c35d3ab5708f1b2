// Reaching every shard, wherever the load happens to be.

package trial

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
)

// findPartitions tries prefixes until it has one in each shard. A header's cluster_id is the
// cluster's id plus the shard's number.
func (t *Trial) findPartitions(shards int) {
	found := map[uint64]string{}
	for i := 0; len(found) < shards; i++ {
		t.Require(i < 100*shards, "%d partitions fell into only %d of %d shards", i, len(found), shards)
		t.Insist(func(ctx context.Context) error {
			partition := fmt.Sprintf("%sprobe-%d/", load.KeyMark, i)
			answer, err := t.clients[0].Get(ctx, partition+"probe")
			if err == nil {
				found[answer.Header.ClusterId] = partition
			}
			return err
		})
	}
	t.Partitions = nil
	for _, id := range slices.Sorted(maps.Keys(found)) {
		t.Partitions = append(t.Partitions, found[id])
	}
}

// Probe saves a record in one shard through each of the keepers.
func (t *Trial) Probe(keepers cluster.Nodes, shard int) {
	for _, keeper := range keepers {
		t.Insist(func(ctx context.Context) error {
			if _, err := t.ClientOf(keeper).Put(ctx, t.Partitions[shard]+"probe", ""); err != nil {
				return fmt.Errorf("%s saves nothing in shard %d: %w", keeper, shard, err)
			}
			return nil
		})
	}
}

func (t *Trial) probeAll(keepers cluster.Nodes) {
	if t.Sharded() {
		for shard := range t.Partitions {
			t.Probe(keepers, shard)
		}
	}
}
