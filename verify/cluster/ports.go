// Blocks of ports, shared out among the clusters of all test processes on a machine.

package cluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

const (
	// Below the ports that the kernel hands to outgoing connections, one of which could
	// otherwise take a node's port while the node is down. $BLINDLOG_PORTS overrides it.
	defaultPorts = "24000-31999"
	blockSize    = 500 // what `blindlog dev` may use
)

type portBlock struct {
	first int
	claim net.Listener // an abstract socket: a lock that ends with its process and leaves no file
}

// reservePorts waits until a block is neither claimed nor in use.
func reservePorts() (*portBlock, error) {
	ports := cmp.Or(os.Getenv("BLINDLOG_PORTS"), defaultPorts)
	var low, high int
	if _, err := fmt.Sscanf(ports, "%d-%d", &low, &high); err != nil {
		return nil, fmt.Errorf("BLINDLOG_PORTS must look like %s: %w", defaultPorts, err)
	}
	for deadline := time.Now().Add(5 * Patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		for first := low; first+blockSize-1 <= high; first += blockSize {
			claim, err := net.Listen("unix", fmt.Sprintf("@blindlog-verify-%d", first))
			if err != nil {
				continue
			}
			block := &portBlock{first, claim}
			if block.unused() {
				return block, nil
			}
			block.release()
		}
	}
	return nil, fmt.Errorf("no block of %d free ports in %s", blockSize, ports)
}

func (b *portBlock) release() { b.claim.Close() }

// unused probes by connecting. A probing listener could be inherited for an instant by a child
// that another goroutine is starting, and so take the port from a node.
func (b *portBlock) unused() bool {
	for port := b.first; port < b.first+blockSize; port++ {
		if conn, err := net.Dial("tcp", loopback(port)); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}

// listen opens the block's highest free port that the configuration does not mention.
func (b *portBlock) listen(config string) (net.Listener, error) {
	for port := b.first + blockSize - 1; port >= b.first; port-- {
		if strings.Contains(config, fmt.Sprintf(":%d", port)) {
			continue
		}
		if listener, err := net.Listen("tcp", loopback(port)); err == nil {
			return listener, nil
		}
	}
	return nil, fmt.Errorf("no free port in the block at %d", b.first)
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// ReservePorts claims a block for a test that starts its nodes by itself.
func ReservePorts() (first, count int, release func(), err error) {
	block, err := reservePorts()
	if err != nil {
		return 0, 0, nil, err
	}
	return block.first, blockSize, block.release, nil
}
