// Relays for a cluster without shards or spares. Every file has the real addresses, and a preloaded
// library takes each node's calls to its relays. So a committed configuration moves no node.

package cluster

import (
	_ "embed"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed testdata/detour.c
var detour string

func (c *Cluster) openDetours(config string) error {
	library, err := c.compile("detour.so", detour)
	if err != nil {
		return err
	}
	for _, from := range c.Nodes {
		from.wiring = []string{preloading + library}
		for _, to := range c.Nodes.Except(from) {
			listener, err := c.ports.listen(config)
			if err != nil {
				return err
			}
			c.relays = append(c.relays, startRelay(listener, from, to))
			_, port, err := net.SplitHostPort(to.Address)
			if err != nil {
				return err
			}
			from.wiring = append(from.wiring, fmt.Sprintf("DETOUR_%s=%d", port, listener.Addr().(*net.TCPAddr).Port))
		}
	}
	return nil
}

func (c *Cluster) compile(name, source string) (library string, err error) {
	library = filepath.Join(c.Dir, name)
	compile := exec.Command("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-")
	compile.Stdin = strings.NewReader(source)
	if output, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("cc: %w\n%s", err, output)
	}
	return library, nil
}
