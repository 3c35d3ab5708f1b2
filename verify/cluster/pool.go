// A cluster of several shards as a pool of machines, which an operator enlarges and drains.

package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"
)

const firstSparePort = 40 // within the block, above those that `dev` gives out

// Sharded says whether the cluster is a pool, which may have several logs.
func (c *Cluster) Sharded() bool { return c.Operator != nil }

// Machines are the nodes and, after them, the spares.
func (c *Cluster) Machines() Nodes { return c.Nodes.And(c.Spares...) }

// Outside is all that can be cut off from these nodes.
func (c *Cluster) Outside(nodes Nodes) Nodes {
	if c.Sharded() {
		return c.Machines().And(c.Operator).Except(nodes...)
	}
	return c.Nodes.Except(nodes...)
}

// Named finds a node, or else returns nil.
func (c *Cluster) Named(name string) *Node {
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// nameMembers writes the table of the only shard, if `dev` has not.
func nameMembers(config map[string]any, nodes Nodes) {
	if config["shard"] == nil {
		members := map[string][]string{}
		for _, n := range nodes {
			members[n.Role+"s"] = append(members[n.Role+"s"], n.Name)
		}
		config["shard"] = []any{members}
	}
}

func (c *Cluster) addSpareKeeper() error {
	var layout struct{ Node Nodes }
	var config map[string]any
	text, err := os.ReadFile(c.Config())
	if err := errors.Join(err, toml.Unmarshal(text, &layout), toml.Unmarshal(text, &config)); err != nil {
		return err
	}
	nameMembers(config, layout.Node)
	config["node"] = append(config["node"].([]any), map[string]any{
		"name": "keeper-spare", "role": "keeper", "zone": "site-b", "machine": "pretend-spare",
		"address": loopback(c.ports.first + firstSparePort), "client": loopback(c.ports.first + firstSparePort + 1),
	})
	if err := writeTOML(c.Config(), config); err != nil {
		return err
	}
	if output, err := exec.Command(Binary(), "cert", "issue", "--config", c.Config()).CombinedOutput(); err != nil {
		return fmt.Errorf("`blindlog cert issue` (%w): %s", err, output)
	}
	return nil
}

// configurePool gives each node its own copy of the operator's cluster.toml.
func (c *Cluster) configurePool(options Options, config map[string]any, text string) error {
	c.Operator, c.seats = &Node{Name: "operator", dir: c.Dir}, 10*max(1, options.Shards)
	nameMembers(config, c.Nodes)
	for i, n := range c.Nodes {
		n.machine, n.dir = n.Name, filepath.Join(c.Dir, "machines", n.Name)
		if options.Spares {
			spare, port := *n, c.ports.first+firstSparePort+2*i
			spare.Name, spare.Address = n.Name+"x", loopback(port)
			spare.machine, spare.dir, spare.twin, n.twin = spare.Name, n.dir+"x", n, &spare
			if n.Role == "keeper" {
				spare.Client = loopback(port + 1)
			}
			c.Spares = append(c.Spares, &spare)
		}
	}
	if err := c.openSwitchboard(text); err != nil {
		return err
	}
	if options.PartitionDepth > 0 {
		config["partition_depth"] = options.PartitionDepth
	}
	config["node"] = c.Nodes.tables()
	return errors.Join(writeTOML(c.Config(), config), c.handOut(c.Nodes))
}

func (nodes Nodes) tables() (tables []any) {
	for _, n := range nodes {
		table := map[string]any{"name": n.Name, "role": n.Role, "zone": n.Zone, "machine": n.machine, "address": n.public, "listen": n.Address}
		if n.Role == "keeper" {
			table["client"] = n.Client
		} else {
			table["share"] = n.Share
		}
		if n.buckets != "" {
			table["cold_storage"] = n.Bucket()
		}
		tables = append(tables, table)
	}
	return tables
}

// handOut gives the nodes the operator's cluster.toml and certificates, as they are now.
func (c *Cluster) handOut(nodes Nodes) error {
	for _, n := range nodes {
		if err := errors.Join(
			os.MkdirAll(filepath.Dir(n.Log()), 0o700),
			copyCertificates(n.dir, c.Dir),
			copyFile(n.config(), c.Config()),
			copyFile(n.firstConfig(), c.Config()),
		); err != nil {
			return err
		}
	}
	return nil
}

// UpdateFiles gives running nodes the operator's cluster.toml, as it is now.
func (c *Cluster) UpdateFiles(nodes Nodes) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, copyFile(n.config(), c.Config()))
	}
	return err
}

// copyCertificates keeps the files' modes, which os.CopyFS would not.
func copyCertificates(target, source string) error {
	if output, err := exec.Command("cp", "-Rp", filepath.Join(source, "pki"), target).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	return nil
}

func (n *Node) firstConfig() string { return filepath.Join(n.dir, n.Name+".first") }

// Reinstall kills the nodes and leaves each as it was first set up: no data, and its first cluster.toml.
func (nodes Nodes) Reinstall() error {
	err := nodes.Wipe()
	for _, n := range nodes {
		err = errors.Join(err, copyFile(n.config(), n.firstConfig()))
	}
	return err
}

// Enlarge makes nodes of the spares, as the documents say to, and starts them. They hold nothing yet.
func (c *Cluster) Enlarge() error {
	spares := c.Spares
	c.Nodes, c.Spares = c.Machines(), nil
	text, err := os.ReadFile(c.Config())
	added, addedErr := toml.Marshal(map[string]any{"node": spares.tables()})
	if err := errors.Join(err, addedErr, os.WriteFile(c.Config(), append(text, added...), 0o644)); err != nil {
		return err
	}
	issue := []string{"cert", "issue"}
	for _, n := range spares {
		issue = append(issue, n.Name)
	}
	if err := errors.Join(c.Operate("apply"), c.Operate(issue...), c.handOut(spares)); err != nil {
		return err
	}
	return spares.Start()
}

// Remove takes drained nodes out of cluster.toml, and then kills them.
func (c *Cluster) Remove(nodes Nodes) error {
	defer nodes.Kill()
	c.Nodes = c.Nodes.Except(nodes...)
	var config map[string]any
	text, err := os.ReadFile(c.Config())
	if err := errors.Join(err, toml.Unmarshal(text, &config)); err != nil {
		return err
	}
	config["node"] = c.Nodes.tables()
	return errors.Join(writeTOML(c.Config(), config), c.Operate("apply"))
}

// Twin is the other machine with this one's role, zone and share. It needs Options.Spares.
func (c *Cluster) Twin(n *Node) *Node { return n.twin }

// Replace runs `blindlog replace`, with any further flags, and starts the new generation on a spare
// machine, emptied. The old machine becomes a spare, and is left as it is. The move may still be
// under way. If the command fails, nothing else is touched, and the error holds its output.
func (c *Cluster) Replace(old, onto *Node, flags ...string) error {
	arguments := []string{"replace", "--node", old.Name, "--machine", onto.machine, "--address", onto.public, "--listen", onto.Address}
	if old.Role == "keeper" {
		arguments = append(arguments, "--client", onto.Client)
	}
	if _, err := c.Command(append(arguments, flags...)...); err != nil {
		return err
	}
	successor := Nodes{onto}
	if err := errors.Join(successor.Wipe(), os.RemoveAll(onto.Data())); err != nil {
		return err
	}
	onto.Name, onto.Share, onto.Zone = old.Name, old.Share, old.Zone
	if i := slices.Index(flags, "--zone"); i >= 0 {
		onto.Zone = flags[i+1]
	}
	c.Nodes = slices.Clone(c.Nodes)
	c.Nodes[slices.Index(c.Nodes, old)], c.Spares = onto, c.Spares.Except(onto).And(old)
	return errors.Join(c.handOut(successor), successor.Wipe(), successor.SaveImage(), successor.Start())
}

// Reissue starts the nodes again, empty, with the operator's cluster.toml and certificates as they are now.
func (c *Cluster) Reissue(nodes Nodes) error {
	return errors.Join(nodes.Wipe(), c.handOut(nodes), nodes.Start())
}

// Command runs one of the operator's commands past all cuts, and returns its output.
func (c *Cluster) Command(arguments ...string) (string, error) {
	output, err := exec.Command(Binary(), slices.Concat(arguments, []string{"--config", c.Config()})...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("`blindlog %v` (%w): %s", arguments, err, output)
	}
	return string(output), err
}

// Operate runs one of the operator's commands to its end.
func (c *Cluster) Operate(arguments ...string) error {
	if err := c.BeginOperating(arguments...); err != nil {
		return err
	}
	return c.AwaitOperator(Patience)
}

// BeginOperating starts a command as the process of c.Operator, which can then suffer like a
// node's. Starting that node again reruns the command.
func (c *Cluster) BeginOperating(arguments ...string) error {
	c.Operator.command = append(slices.Clone(arguments), "--config", c.Config())
	return Nodes{c.Operator}.Start()
}

// AwaitOperator requires the command under way to end with success within `patience`. It must also
// finish a move every Patience, and make no more moves than there are seats.
func (c *Cluster) AwaitOperator(patience time.Duration) error {
	movesSoFar := func() int {
		log, _ := os.ReadFile(c.Operator.Log())
		return bytes.Count(log, []byte("has moved"))
	}
	before, began := movesSoFar(), time.Now()
	for moves, deadline := -1, time.Now(); c.Operator.Running(); time.Sleep(50 * time.Millisecond) {
		if done := movesSoFar() - before; time.Since(began) > patience {
			return fmt.Errorf("%v still runs after %v and %d moves; see %s", c.Operator.command, patience, done, c.Operator.Log())
		} else if done > c.seats {
			return fmt.Errorf("%v has made %d moves among %d seats; see %s", c.Operator.command, done, c.seats, c.Operator.Log())
		} else if done > moves {
			moves, deadline = done, time.Now().Add(Patience)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%v made no progress in %v; see %s", c.Operator.command, Patience, c.Operator.Log())
		}
	}
	if c.Operator.outcome != nil {
		return fmt.Errorf("%v ended with %w; see %s", c.Operator.command, c.Operator.outcome, c.Operator.Log())
	}
	return nil
}

func copyFile(target, source string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(target, content, 0o644)
}
