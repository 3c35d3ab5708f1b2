// A node's own link, which all of its connections share.

package cluster

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Uplink is what happens to all that a node sends to other nodes. The zero value is a perfect link.
type Uplink struct {
	BytesPerSecond int64
	Delay          time.Duration
	// A relay cannot lose packets. So this share of its reads holds up its connection for as long
	// as TCP waits before it sends a lost packet again.
	Loss float64
}

const retransmissionTimeout = 200 * time.Millisecond

// uplinks guards every node's, so that a Node can be copied.
var uplinks sync.Mutex

type uplink struct {
	Uplink
	busyUntil time.Time
}

// Shape gives each of the nodes an uplink like this one, until the next call.
func (nodes Nodes) Shape(shape Uplink) {
	for _, n := range nodes {
		uplinks.Lock()
		n.uplink.Uplink = shape
		uplinks.Unlock()
	}
}

const turnBytesMax = 64 << 10

// turnBytes is how much one connection may send before the next has its turn. A real link mixes their
// packets. A keeper can have over a dozen busy, and each seems dead after a second without a turn.
func (n *Node) turnBytes() int64 {
	uplinks.Lock()
	defer uplinks.Unlock()
	if n == nil || n.uplink.BytesPerSecond == 0 {
		return turnBytesMax
	}
	return min(n.uplink.BytesPerSecond/32+1, turnBytesMax)
}

// send waits until that many bytes have left the node, and returns the time at which they arrive.
func (n *Node) send(bytes int) time.Time {
	if n == nil {
		return time.Time{}
	}
	u, left := &n.uplink, time.Now()
	uplinks.Lock()
	shape := u.Uplink
	if shape.BytesPerSecond > 0 {
		// A little credit makes up for sleeps that last too long.
		if earliest := left.Add(-2 * time.Millisecond); u.busyUntil.Before(earliest) {
			u.busyUntil = earliest
		}
		u.busyUntil = u.busyUntil.Add(time.Duration(bytes) * time.Second / time.Duration(shape.BytesPerSecond))
		left = u.busyUntil
	}
	uplinks.Unlock()
	if rand.Float64() < shape.Loss {
		left = left.Add(retransmissionTimeout)
	}
	time.Sleep(time.Until(left))
	return left.Add(shape.Delay)
}
