// Many connections to one keeper, as one client. A single connection is served by a single thread.

package main

import (
	"context"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// connections has the calls that the load makes.
type connections struct {
	clientv3.KV
	each []clientv3.KV
}

func connect(c *cluster.Cluster, keeper *cluster.Node, count int) (all connections, err error) {
	for range count {
		if all.KV, err = c.Client(keeper); err != nil {
			return all, err
		}
		all.each = append(all.each, all.KV)
	}
	return all, nil
}

func (c connections) any() clientv3.KV { return c.each[rand.IntN(len(c.each))] }

func (c connections) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return c.any().Get(ctx, key, options...)
}

func (c connections) Put(ctx context.Context, key, value string, options ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	return c.any().Put(ctx, key, value, options...)
}

func (c connections) Delete(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.DeleteResponse, error) {
	return c.any().Delete(ctx, key, options...)
}

func (c connections) Txn(ctx context.Context) clientv3.Txn { return c.any().Txn(ctx) }
