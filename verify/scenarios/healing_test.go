// What clients meet once the network has recovered. These count failures, one cause at a time.
// `machines/` measures the latency as well, on separate machines.

package scenarios

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/connectivity"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Just after a heal, a standby hears the leader, has yet to learn that it cannot keep up, and takes
// reads that its store will not reach for a long time.
func TestReadsAtALaggingKeeperGoToTheLeader(t *testing.T) {
	underSteadyLoad(t, func(t *trial.Trial) {
		standby := t.Keepers().Except(t.Leader())[1]
		others := t.Keepers().Except(standby)
		// The stock client would hide a refusal by asking again.
		kv := etcdserverpb.NewKVClient(t.ClientOf(standby).ActiveConnection())
		t.ThrottleCalls(others, standby, 64<<10)
		t.Churn(others[0], 4<<20)
		for began := time.Now(); time.Since(began) < 3*time.Second; {
			_, err := kv.Range(context.Background(), &etcdserverpb.RangeRequest{Key: []byte("absent")})
			t.Require(err == nil, "a read at %s failed: %v", standby, err)
		}
		status, err := t.Status()
		t.Must(err)
		t.Require(status[standby.Name] == "catching-up", "%s did not fall behind: %v", standby, status)
		t.Rejoin(others, cluster.Nodes{standby})
	})
}

// The standby hears the leader's heartbeats, but cannot yet send it anything.
func TestWritesWaitForTheLinkToTheLeader(t *testing.T) {
	underSteadyLoad(t, func(t *trial.Trial) {
		leader := t.Leader()
		standby := t.Keepers().Except(leader)[0]
		gaveUp := func() int {
			log, _ := os.ReadFile(standby.Log())
			return strings.Count(string(log), "cannot reach "+leader.Name)
		}
		before := gaveUp()
		t.CutCalls(standby, leader)
		for began := time.Now(); gaveUp() == before; time.Sleep(50 * time.Millisecond) {
			t.Require(time.Since(began) < cluster.Patience, "%s never noticed the cut", standby)
		}
		since := t.Load.Now()
		time.Sleep(time.Second)
		t.HealAndReset()
		until := t.Load.Now()
		time.Sleep(6 * time.Second) // by then the keeper has timed out any that it dropped
		for _, o := range t.Load.History() {
			t.Require(o.Sent < since || o.Sent > until || o.Outcome != history.Unknown || !o.Writes(), "a write was dropped: %v", o)
		}
	})
}

// All that waits through a long cut is worked off after it, ahead of new requests.
func TestOnlyAFewRequestsWaitOutALongCut(t *testing.T) {
	t.Parallel()
	const calls, few = 500, 128
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": "8s"}})
	leader, err := c.Leader()
	must(t, err)
	standby := c.Keepers().Except(leader)[:1]
	kv := etcdserverpb.NewKVClient(connect(t, c, standby[0]).ActiveConnection())
	c.Isolate(standby)
	time.Sleep(5 * time.Second)

	began, errs := time.Now(), make(chan error, 2*calls)
	for range calls {
		go func() {
			_, err := kv.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("k")})
			errs <- err
		}()
		go func() {
			_, err := kv.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("k")})
			errs <- err
		}()
	}
	for range 2 * (calls - few) {
		if err := <-errs; !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			t.Fatal("a call during the cut ended with", err)
		}
	}
	if took := time.Since(began); took > 7*time.Second {
		t.Fatalf("the excess waited for %v", took)
	}
	c.HealAndReset()
	for range 2 * few {
		must(t, <-errs)
	}
}

// After heavy loss, a client's TCP can stay silent for many seconds on a link that has recovered.
func TestClientIsMovedOffAStalledConnection(t *testing.T) {
	underSteadyLoad(t, func(t *trial.Trial) {
		address, stall := stallingProxy(t, t.Leader().Client)
		identity, err := t.TLS("client")
		t.Must(err)
		client, err := cluster.Connect(identity, "https://"+address)
		t.Must(err)
		defer client.Close()
		put := func() error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			_, err := client.Put(ctx, "stalled", "")
			return err
		}
		t.Eventually(put)
		stall()
		// Long enough for a loaded machine, and far too short for the keeper to give the client up.
		for began := time.Now(); put() != nil; {
			t.Require(time.Since(began) < 15*time.Second, "the client is still on its stalled connection")
		}
	})
}

func underSteadyLoad(t *testing.T, script func(*trial.Trial)) {
	t.Parallel()
	report, err := trial.Run(trial.Options{Tuning: map[string]any{"log_bytes_floor": "4GiB"}, Load: load.Options{Teams: 10, Interval: 100 * time.Millisecond}}, script)
	t.Logf("%+v", report)
	if err != nil {
		t.Error(err)
	}
}

// stallingProxy leads to `target`. After `stall`, the connections made so far carry nothing toward it.
func stallingProxy(t *trial.Trial, target string) (address string, stall func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	t.Must(err)
	var stalls atomic.Int64
	carry := func(near net.Conn, before int64) {
		defer near.Close()
		far, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for buffer := make([]byte, 64<<10); err == nil; {
			var n int
			if n, err = near.Read(buffer); err == nil && stalls.Load() == before {
				_, err = far.Write(buffer[:n])
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go carry(near, stalls.Load())
		}
	}()
	return listener.Addr().String(), func() { stalls.Add(1) }
}

// K140: it has heard of no configuration, so it cannot even check a caller's rights.
func TestOnlyAFewRequestsWaitAtANewKeeperThatIsCutOff(t *testing.T) {
	t.Parallel()
	const calls, few = 500, 128
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"request_timeout": "16s"}})
	leader, err := c.Leader()
	must(t, err)
	standby := c.Keepers().Except(leader)[:1]
	c.Isolate(standby)
	standby.Kill()
	must(t, errors.Join(standby.Wipe(), standby.Start()))
	connection := connect(t, c, standby[0]).ActiveConnection()
	for ctx := patiently(t); connection.GetState() != connectivity.Ready; time.Sleep(10 * time.Millisecond) {
		must(t, ctx.Err())
	}

	began, errs := time.Now(), make(chan error, calls)
	for range calls {
		go func() {
			_, err := etcdserverpb.NewKVClient(connection).Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("k")})
			errs <- err
		}()
	}
	for range calls - few {
		if err := <-errs; !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			t.Fatal("a call during the cut ended with", err)
		}
	}
	if took := time.Since(began); took > 15*time.Second {
		t.Fatalf("the excess waited for %v", took)
	}
}
