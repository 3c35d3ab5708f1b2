// Package leased holds leases while a trial's faults go on, and checks that none ends early, that
// none comes back, and that each ends.
package leased

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

const holders = 24

// Beside plays the script with holders at work on all keepers.
func Beside(script func(*trial.Trial)) func(*trial.Trial) {
	return func(t *trial.Trial) {
		ctx, abandon := context.WithCancel(context.Background())
		defer abandon()
		var isOver atomic.Bool
		var expired atomic.Int64
		var all errgroup.Group
		for range holders {
			all.Go(func() error {
				for isFirst := true; isFirst || !isOver.Load(); isFirst = false {
					l := &lease{ctx: ctx, clients: t.Clients()}
					if err := l.live(t.Partitions); err != nil {
						return fmt.Errorf("lease %x: %w", l.id, err)
					} else if !l.isGivenUp && len(l.keys) > 0 {
						expired.Add(1)
					}
				}
				return nil
			})
		}
		script(t)
		t.Restore()
		isOver.Store(true)
		defer time.AfterFunc(cluster.Patience, abandon).Stop()
		t.Must(all.Wait())
		t.Note("%d leases expired", expired.Load())
		t.Require(expired.Load() > 0, "no lease was seen to expire")
	}
}

type lease struct {
	ctx     context.Context
	clients []*clientv3.Client

	id        clientv3.LeaseID
	ttl       time.Duration
	keys      []string  // whose puts were acknowledged
	promised  time.Time // a TTL after the last acknowledged grant or renewal was sent
	isGivenUp bool      // a revoke has been sent
	hasEnded  bool      // some answer has shown that
}

func (l *lease) live(partitions []string) error {
	for l.id == 0 {
		sent := time.Now()
		granted, err := try(l, func(ctx context.Context, c *clientv3.Client) (*clientv3.LeaseGrantResponse, error) {
			return c.Grant(ctx, 2+rand.Int64N(3))
		})
		if err == nil {
			l.id, l.ttl = granted.ID, time.Duration(granted.TTL)*time.Second
			l.promised = sent.Add(l.ttl)
		} else if l.ctx.Err() != nil {
			return err
		}
	}
	for number := range 3 {
		key := fmt.Sprintf("%sleased-%x-%d", partitions[rand.IntN(len(partitions))], l.id, number)
		if _, err := l.do(clientv3.OpPut(key, "", clientv3.WithLease(l.id))); err == nil {
			l.keys = append(l.keys, key)
		} else if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			if err := l.noteEnd("a put"); err != nil {
				return err
			}
		}
	}
	for range rand.IntN(3) {
		if err := errors.Join(l.watchKeys(rand.N(l.ttl*5/4)), l.renew()); err != nil {
			return err
		}
	}
	if rand.IntN(4) == 0 {
		if err := l.revoke(); err != nil {
			return err
		}
	}
	for len(l.keys) > 0 {
		if err := l.watchKeys(0); err != nil {
			return err
		} else if l.ctx.Err() != nil {
			return errors.New("its keys never went")
		} else if l.hasEnded && l.count(0) == len(l.keys) {
			break
		}
	}
	return l.renew()
}

func (l *lease) renew() error {
	sent := time.Now()
	_, err := try(l, func(ctx context.Context, c *clientv3.Client) (*clientv3.LeaseKeepAliveResponse, error) {
		return c.KeepAliveOnce(ctx, l.id)
	})
	switch {
	case err == nil && l.hasEnded:
		return errors.New("it was renewed after it had ended")
	case err == nil:
		l.promised = sent.Add(l.ttl)
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return l.noteEnd("a renewal")
	}
	return nil
}

func (l *lease) revoke() error {
	l.isGivenUp = true
	_, err := try(l, func(ctx context.Context, c *clientv3.Client) (*clientv3.LeaseRevokeResponse, error) {
		return c.Revoke(ctx, l.id)
	})
	if l.hasEnded = l.hasEnded || err == nil; err == nil && l.count(1) > 0 {
		return errors.New("a key outlived its revoke")
	}
	return nil
}

func (l *lease) watchKeys(span time.Duration) error {
	for until := time.Now().Add(span); ; {
		time.Sleep(100 * time.Millisecond)
		if l.count(0) > 0 {
			return l.noteEnd("a read")
		} else if time.Now().After(until) {
			return nil
		}
	}
}

// count says for how many of the keys a read was answered, and found so many records.
func (l *lease) count(records int64) (keys int) {
	for _, key := range l.keys {
		if found, err := l.do(clientv3.OpGet(key)); err == nil && found.Get().Count == records {
			keys++
		}
	}
	return keys
}

func (l *lease) noteEnd(witness string) error {
	l.hasEnded = true
	if early := time.Until(l.promised); early > 0 && !l.isGivenUp {
		return fmt.Errorf("%s shows that it ended at least %v early", witness, early)
	}
	return nil
}

func (l *lease) do(op clientv3.Op) (clientv3.OpResponse, error) {
	return try(l, func(ctx context.Context, c *clientv3.Client) (clientv3.OpResponse, error) { return c.Do(ctx, op) })
}

// try asks any one keeper, and does not wait long for it.
func try[T any](l *lease, call func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	answer, err := call(ctx, l.clients[rand.IntN(len(l.clients))])
	if err != nil {
		time.Sleep(20 * time.Millisecond)
	}
	return answer, err
}
