// A connection that has been sent GOAWAY, and still carries a watch.

package scenarios

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

// pausingConn delivers nothing while `pause` is locked.
type pausingConn struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausingConn) Read(to []byte) (int, error) {
	n, err := c.Conn.Read(to)
	c.pause.RLock()
	defer c.pause.RUnlock()
	return n, err
}

func connectThrough(t *testing.T, c *cluster.Cluster, keeper *cluster.Node, wrap func(net.Conn) net.Conn) *clientv3.Client {
	identity, err := c.TLS("client")
	must(t, err)
	dial := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return wrap(conn), err
	})
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + keeper.Client}, TLS: identity,
		Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dial}})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// The limit on files has room for one connection from each clinic, but not for two.
func TestClinicsWithWatchesAreServedAfterAPause(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	strangerLimitFiles(t, c, keeper, 1024)
	var pause sync.RWMutex
	watches := map[*clientv3.Client]clientv3.WatchChan{}
	for i := range 300 {
		clinic := connectThrough(t, c, keeper, func(conn net.Conn) net.Conn { return pausingConn{conn, &pause} })
		watches[clinic] = clinic.Watch(patiently(t), fmt.Sprint("clinic/", i, "/"), clientv3.WithPrefix())
		clinic.KV = namespace.NewKV(clinic.KV, fmt.Sprint("clinic/", i, "/"))
	}
	pause.Lock()
	time.Sleep(2 * time.Second)
	pause.Unlock()
	time.Sleep(time.Second) // for all to have read their GOAWAY
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	defer cancel()
	var clinics errgroup.Group
	for clinic, watch := range watches {
		clinics.Go(func() error {
			// A put that meets the end of its connection is not sent again by the client.
			for _, err := clinic.Put(ctx, "k", "v"); err != nil; _, err = clinic.Put(ctx, "k", "v") {
				if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
					return fmt.Errorf("a clinic cannot write: %w", err)
				}
			}
			if told := <-watch; len(told.Events) == 0 {
				return fmt.Errorf("a watch was told %v", told.Err())
			}
			return nil
		})
	}
	must(t, clinics.Wait())
}

// Its pings wait behind its events, so it is sent GOAWAY, by a keeper that is short of room.
func TestAWatcherOnASlowLinkIsNotMovedAgainAndAgain(t *testing.T) {
	t.Parallel()
	const events = 40
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	strangerLimitFiles(t, c, keeper, 1024)
	for range 280 {
		_, err := connect(t, c, keeper).Get(patiently(t), "k")
		must(t, err)
	}
	var dials atomic.Int64
	watch := connectThrough(t, c, keeper, func(conn net.Conn) net.Conn {
		dials.Add(1)
		return slowClientConn{conn, 62_500}
	}).Watch(patiently(t), "scan")
	writer := connect(t, c, keeper)
	for range events {
		_, err := writer.Put(patiently(t), "scan", strings.Repeat("v", 12<<10))
		must(t, err)
	}
	for version := int64(0); version < events; {
		told, isOpen := <-watch
		if !isOpen || told.Err() != nil {
			t.Fatalf("after %d events, the watch was told %v", version, told.Err())
		}
		for _, event := range told.Events {
			if version++; event.Kv.Version != version {
				t.Fatalf("event %d came in place of %d", event.Kv.Version, version)
			}
		}
	}
	if t.Logf("it took %d connections", dials.Load()); dials.Load() > 3 {
		t.Error("too many")
	}
}

// A distantConn delays all that it sends, without slowing it.
type distantConn struct {
	net.Conn
	delay time.Duration
	sent  chan struct{} // closed once the last write has left
}

func (c *distantConn) Write(bytes []byte) (int, error) {
	before, done, held := c.sent, make(chan struct{}), slices.Clone(bytes)
	c.sent = done
	time.AfterFunc(c.delay, func() {
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(held)
		close(done)
	})
	return len(bytes), nil
}

func TestADistantClientKeepsItsConnection(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	var dials atomic.Int64
	client := connectThrough(t, c, c.Keepers()[0], func(conn net.Conn) net.Conn {
		dials.Add(1)
		return &distantConn{Conn: conn, delay: 850 * time.Millisecond}
	})
	_, err := client.Put(patiently(t), "k", "v")
	must(t, err)
	began, before := time.Now(), dials.Load()
	for range 8 {
		_, err := client.Put(patiently(t), "k", "v")
		must(t, err)
	}
	// One is allowed for, since this machine may pause.
	more := dials.Load() - before
	if t.Logf("8 puts took %v, and %d more connections", time.Since(began), more); more > 1 {
		t.Error("too many")
	}
}

// Such a connection takes from its name's room for calls, until it ends.
func TestAWatchKeepsNoConnectionWhoseTablesAreTooLarge(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	identity, err := c.TLS("client")
	must(t, err)
	for range 420 {
		must(t, h2Burst(t, identity, keeper))
	}
	conn := connect(t, c, keeper).ActiveConnection()
	watches, err := pb.NewWatchClient(conn).Watch(patiently(t))
	must(t, err)
	burst, cancel := context.WithCancel(t.Context())
	for range 300 {
		_, err := conn.NewStream(burst, &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
		must(t, err)
	}
	defer cancel()
	if _, err := watches.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the call with watches was told %v", err)
	}
}
