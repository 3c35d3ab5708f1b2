// Cutting links without privileges: every connection between two nodes runs through a relay.

package cluster

import (
	"bufio"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// CutOneWay holds back all that `from` sends to `to`, whichever side opened the connection. As
// with lost packets, nobody is told, and a connection that lasts delivers the bytes after Heal.
func (c *Cluster) CutOneWay(from, to Nodes) {
	for _, g := range c.gates(from, to) {
		g.set(true)
	}
}

// Throttle limits what `from` sends to `to`, on each connection, until Rejoin.
func (c *Cluster) Throttle(from, to Nodes, bytesPerSecond int64) {
	for _, g := range c.gates(from, to) {
		g.bytesPerSecond.Store(bytesPerSecond)
	}
}

// ThrottleCalls is Throttle for only the connections that `from` opens.
func (c *Cluster) ThrottleCalls(from Nodes, to *Node, bytesPerSecond int64) {
	for _, r := range c.relays {
		if slices.Contains(from, r.dialer) && r.target == to {
			r.forth.bytesPerSecond.Store(bytesPerSecond)
		}
	}
}

// Lag makes all that `from` sends to `to` arrive this much later, until it is set to 0.
func (c *Cluster) Lag(from, to Nodes, lag time.Duration) {
	for _, g := range c.gates(from, to) {
		g.lag.Store(int64(lag))
	}
}

// CutsCatchLaggingBytes makes every later cut hold back what Lag still has under way, too. A test
// can then see in a node's log that it has sent something, and choose who gets it.
func (c *Cluster) CutsCatchLaggingBytes() {
	for _, r := range c.relays {
		r.catchesLagging.Store(true)
	}
}

// Cut separates two groups in both directions. Clients still reach every keeper.
func (c *Cluster) Cut(these, those Nodes) {
	c.CutOneWay(these, those)
	c.CutOneWay(those, these)
}

// CutCalls cuts only the connections that `from` opens to `to`. Links come back one by one after a
// partition, so for a moment a node can hear a peer that it cannot call.
func (c *Cluster) CutCalls(from, to *Node) {
	for _, r := range c.relays {
		if r.dialer == from && r.target == to {
			r.forth.set(true)
			r.back.set(true)
		}
	}
}

// Isolate cuts a group off from all other nodes.
func (c *Cluster) Isolate(nodes Nodes) { c.Cut(nodes, c.Outside(nodes)) }

// Heal ends all cuts.
func (c *Cluster) Heal() {
	for _, r := range c.relays {
		r.forth.set(false)
		r.back.set(false)
	}
}

// HealAndReset ends all cuts, and the connections across them: what was held back is lost.
func (c *Cluster) HealAndReset() {
	for _, r := range c.relays {
		if r.forth.cut() != nil || r.back.cut() != nil {
			r.resets.Add(1)
		}
	}
	c.Heal()
}

// Rejoin ends the cuts and throttles between two groups, and the connections between them too.
func (c *Cluster) Rejoin(these, those Nodes) {
	gates := append(c.gates(these, those), c.gates(those, these)...)
	for _, r := range c.relays {
		if slices.Contains(gates, &r.forth) {
			r.resets.Add(1)
		}
	}
	for _, g := range gates {
		g.bytesPerSecond.Store(0)
		g.set(false)
	}
}

// LoseOneStream harms only the oldest connection of each link from `from`: it is closed, or else
// from now on delivers nothing either way. It returns how many it harmed.
func (c *Cluster) LoseOneStream(from Nodes, silently bool) (lost int) {
	for _, r := range c.relays {
		if slices.Contains(from, r.dialer) && r.streams.loseOldest(silently) {
			lost++
		}
	}
	return lost
}

func (c *Cluster) gates(from, to Nodes) (gates []*gate) {
	for _, r := range c.relays {
		if slices.Contains(from, r.dialer) && slices.Contains(to, r.target) {
			gates = append(gates, &r.forth)
		}
		if slices.Contains(from, r.target) && slices.Contains(to, r.dialer) {
			gates = append(gates, &r.back)
		}
	}
	return gates
}

// relay carries the connections that one node opens to another.
type relay struct {
	listener       net.Listener
	dialer, target *Node
	forth, back    gate
	resets         atomic.Int64
	catchesLagging atomic.Bool
	streams        streams
}

func startRelay(listener net.Listener, dialer, target *Node) *relay {
	r := &relay{listener: listener, dialer: dialer, target: target}
	go func() {
		for {
			conn, err := accept(listener)
			if err != nil {
				return
			}
			go r.carry(conn)
		}
	}()
	return r
}

func (r *relay) close() {
	r.listener.Close()
	r.forth.set(false)
	r.back.set(false)
}

func (r *relay) carry(near net.Conn) {
	defer near.Close()
	resets := r.resets.Load()
	if !r.forth.passUnlessAbandoned(near) {
		return
	}
	far, err := net.Dial("tcp", r.target.Address)
	if err != nil {
		r.back.pass()
		return
	}
	defer far.Close()
	near, far = r.streams.track(near, far)
	var directions sync.WaitGroup
	directions.Go(func() { r.pump(r.dialer, near, far, &r.forth, resets) })
	r.pump(r.target, far, near, &r.back, resets)
	directions.Wait()
}

// pump copies one direction. The news that the source has closed waits at the gate like data.
func (r *relay) pump(sender *Node, source, sink net.Conn, g *gate, resets int64) {
	// Each delayed write waits for the one before it, and so does all that follows.
	var delayed chan struct{}
	flush := func() {
		if delayed != nil {
			<-delayed
			delayed = nil
		}
	}
	defer sink.Close()
	defer flush()
	reader, buffer := bufio.NewReaderSize(source, turnBytesMax), make([]byte, turnBytesMax)
	for {
		// The uplink may change while this waits.
		n := 0
		_, readErr := reader.Peek(1)
		if readErr == nil {
			n, readErr = reader.Read(buffer[:sender.turnBytes()])
		}
		if rate := g.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
		g.pass()
		if r.resets.Load() != resets {
			return
		}
		arrival := sender.send(n)
		if lag := time.Duration(g.lag.Load()); lag > 0 {
			arrival = time.Now().Add(max(time.Until(arrival), 0) + lag)
		}
		if readErr == nil && time.Until(arrival) > 0 {
			before, done, bytes := delayed, make(chan struct{}), slices.Clone(buffer[:n])
			delayed = done
			time.AfterFunc(time.Until(arrival), func() {
				defer close(done)
				if before != nil {
					<-before
				}
				if r.catchesLagging.Load() {
					if g.pass(); r.resets.Load() != resets {
						return
					}
				}
				if _, err := sink.Write(bytes); err != nil {
					source.Close()
				}
			})
			continue
		}
		flush()
		if _, err := sink.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// gate holds up one direction of a link while it is cut or throttled.
type gate struct {
	bytesPerSecond atomic.Int64 // 0 unless throttled
	lag            atomic.Int64 // a time.Duration

	mutex  sync.Mutex
	healed chan struct{} // nil unless cut
}

func (g *gate) set(cut bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if cut && g.healed == nil {
		g.healed = make(chan struct{})
	} else if !cut && g.healed != nil {
		close(g.healed)
		g.healed = nil
	}
}

func (g *gate) cut() (healed chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.healed
}

func (g *gate) pass() {
	if healed := g.cut(); healed != nil {
		<-healed
	}
}
