// A client with a certificate that speaks HTTP/2 by hand, as the published attacks do.

package scenarios

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

const (
	h2Data, h2Headers, h2Priority, h2Reset, h2Settings, h2Ping, h2Window, h2Continuation, h2Unknown = 0, 1, 2, 3, 4, 6, 8, 9, 99
	h2EndStream, h2EndHeaders                                                                       = 1, 4
)

func h2Frame(kind, flags byte, stream uint32, payload ...byte) []byte {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return slices.Concat(head, []byte{flags}, binary.BigEndian.AppendUint32(nil, stream), payload)
}

func h2Preface() []byte {
	return slices.Concat([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), h2Frame(h2Settings, 0, 0), h2Frame(h2Settings, 1, 0))
}

// h2Text is a string of HPACK.
func h2Text(text string) []byte {
	if len(text) < 127 {
		return append([]byte{byte(len(text))}, text...)
	}
	return append(binary.AppendUvarint([]byte{127}, uint64(len(text)-127)), text...)
}

// h2Call opens a stream: POST, https, the path, gRPC's content-type and te, and `more` fields.
func h2Call(stream uint32, flags byte, method string, more ...byte) []byte {
	grpc := slices.Concat([]byte{0x0f, 0x10}, h2Text("application/grpc"), []byte{0}, h2Text("te"), h2Text("trailers"))
	return h2Frame(h2Headers, flags, stream, slices.Concat([]byte{0x83, 0x87, 4}, h2Text("/etcdserverpb."+method), grpc, more)...)
}

// h2Attack gives what a connection sends after its preface, piece by piece. `stream` gives a new id.
type h2Attack struct {
	name string
	// It reads nothing.
	deaf  bool
	first func(stream func() uint32) []byte
	next  func(stream func() uint32) []byte
	// How much goes into one TLS record, if not all that fits.
	recordBytes int
}

func h2Attacks() []h2Attack {
	type ids = func() uint32
	always := func(frames ...[]byte) func(ids) []byte { return func(ids) []byte { return slices.Concat(frames...) } }
	open := func(count int, method string) func(ids) []byte {
		return func(stream ids) (frames []byte) {
			for range count {
				frames = append(frames, h2Call(stream(), h2EndHeaders, method)...)
			}
			return frames
		}
	}
	// A call with a message, and then a frame that ends it.
	ended := func(method string, message []byte, kind byte, payload ...byte) func(ids) []byte {
		return func(stream ids) []byte {
			id := stream()
			return slices.Concat(h2Call(id, h2EndHeaders, method), h2Frame(h2Data, 0, id, rogueFrame(message)...), h2Frame(kind, 0, id, payload...))
		}
	}
	resetLater := func(method string, message []byte) func(ids) []byte {
		return func(stream ids) (frames []byte) {
			var resets []byte
			for range 1000 {
				id := stream()
				frames = append(append(frames, h2Call(id, h2EndHeaders, method)...), h2Frame(h2Data, 0, id, rogueFrame(message)...)...)
				resets = append(resets, h2Frame(h2Reset, 0, id, 0, 0, 0, 8)...)
			}
			return append(frames, resets...)
		}
	}
	key := append([]byte{0x0a}, h2Text(roguePrefix+"k")...)
	watch := append([]byte{0x0a}, h2Text(string(key))...)
	window := func(bytes byte) []byte { return h2Frame(h2Settings, 0, 0, 0, 4, 0, 0, 0, bytes) }
	// A field of 4,000 bytes that enters the table, where the byte 0xbe then stands for it.
	bulky := slices.Concat([]byte{0x40}, h2Text("x"), h2Text(strings.Repeat("v", 4000)))
	return []h2Attack{
		{name: "rapid reset of reads", next: ended("KV/Range", key, h2Reset, 0, 0, 0, 8)},
		{name: "rapid reset of puts", next: ended("KV/Put", key, h2Reset, 0, 0, 0, 8)},
		{name: "rapid reset of watches", next: ended("Watch/Watch", watch, h2Reset, 0, 0, 0, 8)},
		{name: "later resets of reads", next: resetLater("KV/Range", key)},
		{name: "later resets whose answers are not read", deaf: true, next: resetLater("KV/None", key)},
		{name: "later resets of puts", next: resetLater("KV/Put", key)},
		{name: "later resets of watches", next: resetLater("Watch/Watch", watch)},
		{name: "MadeYouReset", next: ended("KV/Put", key, h2Window, 0, 0, 0, 0)},
		{name: "continuations", first: func(stream ids) []byte { return h2Call(stream(), 0, "KV/Range") }, next: always(h2Frame(h2Continuation, 0, 1))},
		{name: "HPACK bombs", first: func(stream ids) []byte { return h2Call(stream(), h2EndHeaders, "KV/Range", bulky...) },
			next: func(stream ids) []byte {
				return h2Call(stream(), h2EndHeaders, "KV/Range", bytes.Repeat([]byte{0xbe}, 16000)...)
			}},
		{name: "many small fields", first: func(stream ids) []byte { return h2Call(stream(), h2EndHeaders, "KV/Range", 0x40, 1, 'x', 0) },
			next: func(stream ids) []byte {
				return h2Call(stream(), h2EndHeaders, "KV/Range", bytes.Repeat([]byte{0xbe}, 480)...)
			}},
		{name: "as many small fields as HTTP/2 takes", first: func(stream ids) []byte { return h2Call(stream(), h2EndHeaders, "KV/Range", 0x40, 1, 'x', 0) },
			next: func(stream ids) []byte {
				return h2Call(stream(), h2EndHeaders, "KV/Range", bytes.Repeat([]byte{0xbe}, 1970)...)
			}},
		{name: "long paths whose answers are not read", deaf: true, next: func(stream ids) []byte {
			return h2Call(stream(), h2EndHeaders|h2EndStream, strings.Repeat("{", 15000))
		}},
		{name: "settings that resize every window", first: open(1000, "KV/Range"), next: always(window(1), window(2))},
		{name: "settings whose answers are not read", deaf: true, next: always(window(1))},
		{name: "pings", next: always(h2Frame(h2Ping, 0, 0, make([]byte, 8)...))},
		{name: "pings whose answers are not read", deaf: true, next: always(h2Frame(h2Ping, 0, 0, make([]byte, 8)...))},
		{name: "window updates", next: always(h2Frame(h2Window, 0, 0, 0, 0, 0, 1))},
		{name: "priorities", next: always(h2Frame(h2Priority, 0, 1, 0, 0, 0, 3, 1))},
		{name: "unknown frames", next: always(h2Frame(h2Unknown, 0, 0))},
		{name: "empty data", first: open(1, "KV/Range"), next: always(h2Frame(h2Data, 0, 1))},
		{name: "a TLS record for each byte", recordBytes: 1, next: always(h2Frame(h2Unknown, 0, 0))},
		// The call's answers cannot leave, so it reads no more. Each byte lies in a buffer of its own.
		{name: "single bytes among filler",
			first: func(stream ids) []byte {
				return slices.Concat(window(0), open(1, "Watch/Watch")(stream), h2Frame(h2Data, 0, 1, bytes.Repeat(rogueFrame([]byte{0x0a, 0}), 100)...))
			},
			next: always(h2Frame(h2Data, 0, 1, 0), h2Frame(h2Unknown, 0, 0, make([]byte, 16000)...))},
	}
}

// run calls again whenever it is cut off.
func (attack h2Attack) run(ctx context.Context, identity *tls.Config, keeper *cluster.Node) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		conn, err := (&tls.Dialer{Config: identity}).DialContext(ctx, "tcp", keeper.Client)
		if err != nil {
			continue
		}
		wire := conn.(*tls.Conn).NetConn().(*net.TCPConn)
		_ = wire.SetLinger(0)
		forget := context.AfterFunc(ctx, func() { wire.Close() })
		if !attack.deaf {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
		}
		last := ^uint32(0)
		stream := func() uint32 { last += 2; return last }
		frames := h2Preface()
		if attack.first != nil {
			frames = append(frames, attack.first(stream)...)
		}
		for err == nil {
			for record := range slices.Chunk(frames, cmp.Or(attack.recordBytes, len(frames))) {
				if _, err = conn.Write(record); err != nil {
					break
				}
			}
			// Frames without streams of their own are the same each time, and cost the client nothing.
			before := last
			if frames = attack.next(stream); last == before {
				frames = bytes.Repeat(frames, 1+(64<<10)/len(frames))
			}
			for len(frames) < 64<<10 {
				frames = append(frames, attack.next(stream)...)
			}
		}
		forget()
		wire.Close()
	}
}

// rawAttack keeps one connection busy until its context ends.
type rawAttack struct {
	name string
	run  func(context.Context)
}

func rawAttacks(identity *tls.Config, keeper *cluster.Node) []rawAttack {
	attacks := tlsAttacks(identity, keeper)
	for _, it := range h2Attacks() {
		attacks = append(attacks, rawAttack{it.name, func(ctx context.Context) { it.run(ctx, identity, keeper) }})
	}
	return attacks
}

// The attacker is a process of its own, or its goroutines would hold up the honest client's.
// It is told a cluster's folder, a keeper's address, an attack's name or none for all, and how many connections to make.
func init() {
	words := strings.Split(os.Getenv("RAW_ATTACK"), "\n")
	if len(words) != 4 {
		return
	}
	identity, err := (&cluster.Cluster{Dir: words[0]}).TLS("rogue")
	if err != nil {
		panic(err)
	}
	identity.NextProtos = []string{"h2"}
	attacks := slices.DeleteFunc(rawAttacks(identity, &cluster.Node{Client: words[1]}),
		func(it rawAttack) bool { return words[2] != "" && it.name != words[2] })
	connections, _ := strconv.Atoi(words[3])
	for i := range connections {
		go attacks[i%len(attacks)].run(context.Background())
	}
	// The test ends it long before.
	time.Sleep(time.Minute)
	os.Exit(1)
}

// Each attack runs on 64 connections to one keeper, and then all run at once.
func TestRawHTTP2AttacksHoldUpNoOtherClient(t *testing.T) {
	endureRawAttacks(t, append(rawAttacks(nil, nil), rawAttack{}), 64, 1200*time.Millisecond)
}

func TestResetsThatGoOnLeaveAKeeperSmall(t *testing.T) {
	endureRawAttacks(t, []rawAttack{{name: "later resets of reads"}}, 4, 10*time.Second)
}

func endureRawAttacks(t *testing.T, attacks []rawAttack, connections int, span time.Duration) {
	const waitMax, growthMax = 2 * time.Second, 400 << 20
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	rogueEnrol(t, c, true, true)
	keeper := c.Keepers()[0]
	honest, err := c.Client(keeper)
	must(t, err)
	defer honest.Close()
	for _, attack := range attacks {
		_, err := honest.Put(patiently(t), "k", "")
		must(t, err)
		before := rogueResident(t, keeper)
		ctx, stop := context.WithTimeout(t.Context(), span)
		attacker := exec.CommandContext(ctx, os.Args[0])
		attacker.Env = append(os.Environ(), "GOMAXPROCS=1", "RAW_ATTACK="+c.Dir+"\n"+keeper.Client+"\n"+attack.name+"\n"+strconv.Itoa(connections))
		attacker.Stderr = os.Stderr
		must(t, attacker.Start())
		var longest time.Duration
		var growth, saved int64
		for ; ctx.Err() == nil; saved++ {
			began := time.Now()
			_, err := honest.Put(patiently(t), "k", "")
			must(t, err)
			longest, growth = max(longest, time.Since(began)), max(growth, rogueResident(t, keeper)-before)
			time.Sleep(10 * time.Millisecond)
		}
		stop()
		if _ = attacker.Wait(); attacker.ProcessState.Exited() {
			t.Fatal("the attacker failed")
		}
		name := cmp.Or(attack.name, "all at once")
		t.Logf("%s: %d writes were saved, the slowest in %v, and the keeper grew by %d MiB", name, saved, longest.Round(time.Millisecond), growth>>20)
		if longest > waitMax || growth > growthMax {
			t.Errorf("%s was not held back", name)
		}
	}
}
