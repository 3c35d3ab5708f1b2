// The writes of these tests.

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// Sizes lie on both sides of `separate_value_bytes`, and on it.
var sizes = []int{0, 1, 20, 20, 100, 100, 300, 700, 1023, 1024, 1025, 1500, 2000, 4096, 8192}

// Persist repeats a request that was refused, or whose outcome is unknown, as during an election.
func Persist(ctx context.Context, request func() error) error {
	for {
		err := request()
		code := status.Code(err)
		if known := (rpctypes.EtcdError{}); errors.As(err, &known) {
			code = known.Code()
		}
		if code != codes.Unavailable && !errors.Is(err, rpctypes.ErrTooManyRequests) || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Writer notes in a ledger all that it sends.
type Writer struct {
	client *clientv3.Client
	mutex  sync.Mutex
	random *rand.Rand
	ledger *Ledger
}

// NewWriter calls all the keepers that run.
func NewWriter(s *Site, ledger *Ledger, seed uint64) (*Writer, error) {
	var keepers []string
	for _, keeper := range Keepers {
		if s.Running(keeper) {
			keepers = append(keepers, keeper)
		}
	}
	client, err := s.Client("client", keepers...)
	return &Writer{client: client, random: rand.New(rand.NewPCG(seed, 0)), ledger: ledger}, err
}

func (w *Writer) Close() { w.client.Close() }

// Value compresses well, and still differs from all others, and from itself at any other offset.
func (w *Writer) Value(size int) string {
	var value bytes.Buffer
	for id := w.random.Uint32(); value.Len() < size; {
		fmt.Fprintf(&value, "%08x at %-52d", id, value.Len())
	}
	return string(value.Bytes()[:size])
}

// next is a put, a delete, a range delete or a transaction, mostly of keys that were used before.
func (w *Writer) next() []clientv3.Op {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	partition, number := Partitions[w.random.IntN(len(Partitions))], w.random.IntN(8)
	key := func(offset int) string { return fmt.Sprintf("%s%02d", partition, number+offset) }
	put := func(key string) clientv3.Op { return clientv3.OpPut(key, w.Value(sizes[w.random.IntN(len(sizes))])) }
	switch w.random.IntN(20) {
	case 0, 1:
		return []clientv3.Op{clientv3.OpDelete(key(0))}
	case 2:
		return []clientv3.Op{clientv3.OpDelete(key(0), clientv3.WithRange(key(3)), clientv3.WithPrevKV())}
	case 3, 4:
		return []clientv3.Op{put(key(2)), clientv3.OpDelete(key(1)), put(key(0))}
	case 5:
		return []clientv3.Op{put(fmt.Sprintf("%sonce/%08x", partition, w.random.Uint32()))}
	}
	return []clientv3.Op{put(key(0))}
}

// Do sends one transaction, until it is answered.
func (w *Writer) Do(ctx context.Context, ops ...clientv3.Op) error {
	return Persist(ctx, func() error {
		response, err := w.client.Txn(ctx).Then(ops...).Commit()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for i, op := range ops {
			keys, change := []string{string(op.KeyBytes())}, Change{}
			if op.IsPut() {
				change.Value = digest(op.ValueBytes())
			}
			if err == nil {
				change.Revision = response.Header.Revision
			}
			if err == nil && op.IsDelete() {
				answer := response.Responses[i].GetResponseDeleteRange()
				keys = keys[:min(1, answer.Deleted)]
				if op.RangeBytes() != nil {
					keys = nil
					for _, record := range answer.PrevKvs {
						keys = append(keys, string(record.Key))
					}
				}
			} else if op.RangeBytes() != nil {
				keys = keysBetween(op.KeyBytes(), op.RangeBytes())
			}
			for _, change.Key = range keys {
				w.ledger.Written = append(w.ledger.Written, change)
			}
		}
		return err
	})
}

func keysBetween(first, end []byte) (keys []string) {
	for number := range 100 {
		if key := fmt.Sprintf("%s%02d", first[:len(first)-2], number); string(first) <= key && key < string(end) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Write makes so many writes, several at a time, so that batches hold more than one.
func (w *Writer) Write(count int) error {
	ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
	defer cancel()
	return w.write(ctx, 4, count/4)
}

// Flood writes until `stop` has returned.
func (w *Writer) Flood(clients int, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		stop()
	}()
	_ = w.write(ctx, clients, 1<<30) // it ends with the errors that `stop` causes
	<-ctx.Done()
}

func (w *Writer) write(ctx context.Context, clients, each int) error {
	var group sync.WaitGroup
	failures := make([]error, clients)
	for client := range clients {
		group.Go(func() {
			for i := 0; i < each && failures[client] == nil; i++ {
				failures[client] = w.Do(ctx, w.next()...)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// Noted is the number of changes in the ledger that have not been read back.
func (w *Writer) Noted() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.ledger.Written)
}
