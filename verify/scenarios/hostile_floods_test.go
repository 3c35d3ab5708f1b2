// Floods that no limit on one message can stop. They load the cores, so they do not run beside other tests.

package scenarios

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

const floodSpan = 4 * time.Second

// Two acceptors send one kind of thing after another, as fast as it is taken. Each is well formed.
// The measure is the keepers' processor time, which depends little on how busy the machine is.
// Without a limit, each of these keeps a thread or more of every keeper busy.
func TestHostileFloodsTakeLittleOfAKeepersTime(t *testing.T) {
	const runs, bulk = 1_000_000, 64 << 20
	frame := func(parts ...[]byte) []byte {
		body := slices.Concat(parts...)
		return append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
	}
	all := func(stream []byte) func(net.Conn) error {
		return func(conn net.Conn) error { _, err := conn.Write(stream); return err }
	}
	c := cluster.ForTest(t, cluster.Options{})
	trueChain := hostileCertificate(t, c, c.Zones("provider-a")[0]).Certificate
	floods := []struct {
		name string
		send func(net.Conn) error
	}{
		{"silence", func(conn net.Conn) error { time.Sleep(100 * time.Millisecond); return hostileSend(conn, nil) }},
		{"pings", all(make([]byte, 1<<20))},
		{"a record for each ping", all(make([]byte, 4))},
		// `Lost`, with a session.
		{"small replies", all(bytes.Repeat(frame([]byte{7, 0, 0, 0, 0}), 10_000))},
		// An opening without members, the runs of its chain, the rest of that, and a signature.
		{"long chains", all(frame([]byte{1}, make([]byte, 7+1+5), binary.AppendUvarint(nil, runs), make([]byte, 2*runs+2+64+1)))},
		// `Fragments`: a session, a range, one address, no handle, and its fragment.
		{"bulk", all(frame([]byte{8}, make([]byte, 3+4), []byte{1, 0, 0, 0, 1}, binary.AppendUvarint(nil, bulk), make([]byte, bulk)))},
		// Namesakes are refused unseen, but a true chain is verified before the signature is missed.
		{"renewals", all(bytes.Repeat(frame(hostileRenewal(trueChain)), 100))},
	}
	write := floodWriters(t, c)
	var current atomic.Int64
	var links sync.Map
	for _, liar := range c.Zones("provider-a") {
		hostileListen(t, liar, hostileCertificate(t, c, liar), func(conn net.Conn) {
			var length uint32
			var hello strings.Builder
			if binary.Read(conn, binary.LittleEndian, &length) != nil {
				return
			}
			if _, err := io.CopyN(&hello, conn, int64(length)); err != nil || hostileSend(conn, []byte(`{"Ok":null}`)) != nil {
				return
			}
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			send := floods[0].send
			if strings.Contains(hello.String(), `"shard"`) {
				links.Store(conn, nil)
				send = floods[current.Load()].send
			}
			for send(conn) == nil {
			}
		})
	}
	var quiet time.Duration
	for i, flood := range floods {
		// New links, so that what is queued of one flood does not hold up the next.
		current.Store(int64(i))
		links.Range(func(conn, _ any) bool { conn.(*tls.Conn).NetConn().Close(); return true })
		before := floodKeepersTime(t, c)
		saved := write()
		taken := floodKeepersTime(t, c) - before
		t.Logf("%s: %d writes were saved, and the keepers took %v", flood.name, saved, taken)
		if i == 0 {
			quiet = taken
		} else if saved == 0 || taken > 2*quiet+floodSpan*5/4 {
			t.Errorf("a flood of %s was not held back", flood.name)
		}
	}
	hostileExpectWellFormed(t, c)
}

// An acceptor makes each of the keepers' calls costly, and then lets it fail, so that no link opens.
// Its answer to the hello is no JSON, and has a TLS record for each byte. Such a call takes
// several milliseconds, and without a limit each shard of each keeper makes up to twenty a second.
func TestHostileCallsThatFailAreMadeSeldom(t *testing.T) {
	const shards, answerBytes = 8, 8000
	c := cluster.ForTest(t, cluster.Options{Shards: shards})
	answer := append(binary.LittleEndian.AppendUint32(nil, answerBytes), make([]byte, answerBytes)...)
	var calls atomic.Int64
	liar := c.Zones("provider-c")[0]
	hostileListen(t, liar, hostileCertificate(t, c, liar), func(conn net.Conn) {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			return
		}
		calls.Add(1)
		wire := conn.(*tls.Conn).NetConn().(*hostileConn)
		wire.held = new(bytes.Buffer)
		for b := range slices.Chunk(answer, 1) {
			_, _ = conn.Write(b)
		}
		_, _ = wire.held.WriteTo(wire.Conn)
		_, _ = io.Copy(io.Discard, conn)
	})
	// By then the liar's savings are spent.
	time.Sleep(floodSpan)
	began, callsBefore, timeBefore := time.Now(), calls.Load(), floodKeepersTime(t, c)
	time.Sleep(floodSpan)
	made, taken, seconds := calls.Load()-callsBefore, floodKeepersTime(t, c)-timeBefore, time.Since(began).Seconds()
	t.Logf("the keepers made %d calls in %.1f s, and took %v", made, seconds, taken)
	// A keeper has a link for each shard, and one for the directory.
	if links := float64(len(c.Keepers()) * (shards + 1)); made == 0 || float64(made) > 4*links*seconds {
		t.Error("the calls were not held back")
	}
}

// A stranger has hundreds of handshakes under way at three acceptors, and then at the keepers' client ports.
func TestHostileFloodOfHandshakesStopsNothing(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	write := floodWriters(t, c)
	// One true hello, sent again and again: it costs the stranger nothing, and the node a signature.
	near, far := net.Pipe()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 4096)
	length, err := far.Read(hello)
	if far.Close(); err != nil {
		t.Fatal(err)
	}
	quiet := write()
	for _, ports := range []struct {
		nodes   cluster.Nodes
		address func(*cluster.Node) string
	}{
		{c.Zones("provider-b", "provider-c"), func(n *cluster.Node) string { return n.Address }},
		{c.Keepers(), func(n *cluster.Node) string { return n.Client }},
	} {
		var answered atomic.Int64
		var callers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		for _, node := range slices.Repeat(ports.nodes, 800) {
			callers.Go(func() {
				for ctx.Err() == nil {
					if floodHello(ports.address(node), hello[:length]) == nil {
						answered.Add(1)
					} else {
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		}
		saved := write()
		stop()
		callers.Wait()
		t.Logf("at %v: %d writes were saved beside %d handshakes, and %d without them", ports.nodes, saved, answered.Load(), quiet)
		if saved < quiet/8 || answered.Load() == 0 {
			t.Error("the log did not keep running")
		}
	}
}

// floodHello hangs up at the first byte of the answer.
func floodHello(address string, hello []byte) error {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return err
	}
	defer conn.Close()
	// Without this, the machine would run out of ports.
	_ = conn.(*net.TCPConn).SetLinger(0)
	_ = conn.SetDeadline(time.Now().Add(3 * time.Second))
	if _, err = conn.Write(hello); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
}

// floodWriters connects to each keeper. Its result puts through them all for a while, and returns how many were saved.
func floodWriters(t *testing.T, c *cluster.Cluster) func() int64 {
	var puts []func(context.Context) error
	for _, keeper := range c.Keepers() {
		client, err := c.Client(keeper)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		puts = append(puts, func(ctx context.Context) error { _, err := client.Put(ctx, keeper.Name, "value"); return err })
	}
	return func() int64 {
		var saved atomic.Int64
		var writers sync.WaitGroup
		ctx, cancel := context.WithTimeout(context.Background(), floodSpan)
		defer cancel()
		for _, put := range puts {
			writers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					if put(ctx) == nil {
						saved.Add(1)
					}
				}
			})
		}
		writers.Wait()
		return saved.Load()
	}
}

func floodKeepersTime(t *testing.T, c *cluster.Cluster) (total time.Duration) {
	for _, keeper := range c.Keepers() {
		usage, err := keeper.Usage()
		if err != nil {
			t.Fatal(err)
		}
		total += usage.CPU
	}
	return total
}
