// What HTTP/2 keeps until a connection ends.

package scenarios

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// The client never widens the connection's window, ignores GOAWAY, and resets each call once its answer has begun.
// HTTP/2 keeps all those streams, so the keeper must stop taking more, until the connection has ended.
func TestAnswersThatAreResetUnsentDoNotPileUp(t *testing.T) {
	const atOnce, callsMax = 1000, 300_000
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	identity := rogueEnrol(t, c, true, false)
	keeper, err := c.Leader()
	must(t, err)
	conn := dialByHand(t, identity, keeper)
	frames, incoming := h2Preface(), bufio.NewReader(conn)
	get := rogueFrame(append([]byte{0x0a}, h2Text(roguePrefix)...))
	before := rogueResident(t, keeper)
	var calls, refused uint32
	for ; refused == 0 && calls < callsMax; calls += atOnce {
		var resets []byte
		for i := range uint32(atOnce) {
			id := 2*(calls+i) + 1
			frames = append(append(frames, h2Call(id, h2EndHeaders, "KV/Range")...), h2Frame(h2Data, h2EndStream, id, get...)...)
			resets = append(resets, h2Frame(h2Reset, 0, id, 0, 0, 0, 8)...)
		}
		_, err := conn.Write(frames)
		must(t, err)
		for begun := map[uint32]bool{}; len(begun) < atOnce; {
			head, err := h2Skip(incoming)
			must(t, err)
			if id := binary.BigEndian.Uint32(head[5:]); head[3] == h2Headers && id > 2*calls && !begun[id] {
				begun[id] = true
				refused += uint32(head[4] & h2EndStream)
			}
		}
		frames = resets
	}
	t.Logf("after %d calls, the keeper had grown by %d MiB", calls, (rogueResident(t, keeper)-before)>>20)
	if refused == 0 {
		t.Fatal("and it was still taking more")
	}
	_, err = connect(t, c, keeper).Get(patiently(t), "other")
	must(t, err)

	conn.Close()
	again, ctx := rogueConnect(t, identity, keeper), patiently(t)
	for _, err := again.Get(ctx, roguePrefix); err != nil; _, err = again.Get(ctx, roguePrefix) {
		must(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func dialByHand(t *testing.T, identity *tls.Config, keeper *cluster.Node) *tls.Conn {
	identity = identity.Clone()
	identity.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", keeper.Client, identity)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(cluster.Patience)))
	return conn
}

// Each connection has 2,000 calls under way for a moment, and then stays, with the 2 MiB that this took.
// Its name must run out of room for such connections, and another's must not.
func TestConnectionsThatWereOnceBusyDoNotPileUp(t *testing.T) {
	const connectionsMax = 700
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	keeper, identity := c.Keepers()[0], rogueEnrol(t, c, true, false)
	before, connections := rogueResident(t, keeper), 0
	for connections < connectionsMax && h2Burst(t, identity, keeper) == nil {
		connections++
	}
	t.Logf("after %d connections, the keeper had grown by %d MiB", connections, (rogueResident(t, keeper)-before)>>20)
	if connections < 300 || connections == connectionsMax {
		t.Error("it should take one for each clinic, but not any number")
	}
	other, err := c.TLS("client")
	must(t, err)
	must(t, h2Burst(t, other, keeper))
}

// h2Burst opens a connection, has 2,000 calls under way on it for a moment, and leaves it open.
func h2Burst(t *testing.T, identity *tls.Config, keeper *cluster.Node) error {
	const calls = 2000
	var begin, end []byte
	for i := range uint32(calls) {
		begin = append(begin, h2Call(2*i+1, h2EndHeaders, "KV/Range")...)
		end = append(end, h2Frame(h2Data, h2EndStream, 2*i+1, 0)...)
	}
	conn := dialByHand(t, identity, keeper)
	incoming := bufio.NewReader(conn)
	// The last call is answered at once, which shows that all the others have begun.
	_, err := conn.Write(slices.Concat(h2Preface(), begin, h2Call(2*calls+1, h2EndHeaders|h2EndStream, "KV/None")))
	for answers := 0; answers <= calls && err == nil; {
		var head [9]byte
		if head, err = h2Skip(incoming); head[3] == h2Headers {
			if answers++; answers == 1 {
				_, err = conn.Write(end)
			}
		}
	}
	return err
}

// h2Skip reads a frame, and returns its header.
func h2Skip(incoming *bufio.Reader) (head [9]byte, err error) {
	if _, err = io.ReadFull(incoming, head[:]); err == nil {
		_, err = incoming.Discard(int(binary.BigEndian.Uint32(head[:]) >> 8))
	}
	return head, err
}
