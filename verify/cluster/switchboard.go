// Relays for a cluster whose nodes pass one cluster.toml around, so that all dial the same
// addresses. Each process calls from a loopback address of its own, by which its relay is found.

package cluster

import (
	_ "embed"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed testdata/caller_id.c
var callerID string

// openSwitchboard sets each machine's `public` address, on which its relays listen.
func (c *Cluster) openSwitchboard(config string) error {
	library := filepath.Join(c.Dir, "caller_id.so")
	compile := exec.Command("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-")
	compile.Stdin = strings.NewReader(callerID)
	if output, err := compile.CombinedOutput(); err != nil {
		return fmt.Errorf("cc: %w\n%s", err, output)
	}
	callers := map[string]*Node{}
	for i, caller := range c.Machines().And(c.Operator) {
		address := fmt.Sprint("127.0.1.", i+1)
		callers[address], caller.Env = caller, []string{"LD_PRELOAD=" + library, "CALLER_ADDRESS=" + address}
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
