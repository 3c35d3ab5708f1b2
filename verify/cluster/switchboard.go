// Relays for a cluster whose nodes pass one cluster.toml around, so that all dial the same
// addresses. Each process calls from a loopback address of its own, by which its relay is found.

package cluster

import (
	_ "embed"
	"fmt"
	"net"
)

//go:embed testdata/caller_id.c
var callerID string

// openSwitchboard sets each machine's `public` address, on which its relays listen.
func (c *Cluster) openSwitchboard(config string) error {
	library, err := c.compile("caller_id.so", callerID)
	if err != nil {
		return err
	}
	callers := map[string]*Node{}
	for i, caller := range c.Machines().And(c.Operator) {
		address := fmt.Sprint("127.0.1.", i+1)
		callers[address], caller.wiring = caller, []string{preloading + library, "CALLER_ADDRESS=" + address}
	}
	for _, target := range c.Machines() {
		listener, err := c.ports.listen(config)
		if err != nil {
			return err
		}
		target.public = listener.Addr().String()
		relays := map[string]*relay{"127.0.0.1": {listener: listener, target: target}} // never cut: for `status`
		for address, caller := range callers {
			relays[address] = &relay{listener: listener, dialer: caller, target: target}
			c.relays = append(c.relays, relays[address])
		}
		go func() {
			for {
				conn, err := accept(listener)
				if err != nil {
					return
				}
				go relays[conn.RemoteAddr().(*net.TCPAddr).IP.String()].carry(conn)
			}
		}()
	}
	return nil
}
