// Package cluster runs a real blindlog cluster on this machine and does harm to it. It knows only
// what an operator knows: the command line, cluster.toml and the layout of a cluster's folder.
package cluster

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Patience bounds every wait for progress. It is long because no check here is about speed.
const Patience = 90 * time.Second

// OutlastReadLeases is for a test that has just taken away a quorum of acceptors. Keepers may go on
// confirming reads among themselves for this long, and no longer.
func OutlastReadLeases() { time.Sleep(200 * time.Millisecond) }

// Options say how a cluster differs from the one `blindlog dev` starts.
type Options struct {
	Sharing string         // "ssms" (also when empty) or "shamir"
	WAN     bool           // the delays of the larkspur profile
	AsInit  bool           // the limits and partitions that `blindlog init` writes
	Tuning  map[string]any // keys of cluster.toml's [tuning] table
	Cores   int            // if not zero, the nodes share only this many of the test's cores
	Direct  bool           // without shards or spares: no relays, and so no cuts

	ColdStorage bool // each node has a folder for a bucket, and keeps `hot_bytes` of the tuning on its disk

	Shards         int  // one if zero
	PartitionDepth int  // needs shards
	Spares         bool // a twin for each node, for Enlarge or Replace
	SpareKeeper    bool // a fourth keeper with no seat in any shard, which must forward all it is asked
}

// Cluster is ten processes, their folder, and a relay on each link between two of them.
type Cluster struct {
	Dir   string
	Nodes Nodes

	// Only with shards or spares.
	Spares   Nodes // not in cluster.toml, yet or any more
	Operator *Node // runs the commands that change the cluster
	seats    int

	ports  *portBlock
	relays []*relay
}

// Start creates a cluster in a new temporary folder and returns once every node is in service.
// After an error the folder is kept, and the error names it.
func Start(options Options) (*Cluster, error) {
	ports, err := reservePorts()
	if err != nil {
		return nil, err
	}
	c := &Cluster{ports: ports}
	if err := c.boot(options); err != nil {
		c.Stop()
		return nil, fmt.Errorf("starting a cluster in %s: %w", c.Dir, err)
	}
	return c, nil
}

// Attach describes a cluster that runs elsewhere, given its administrator's folder. It can be
// asked for its status and for clients, but not harmed.
func Attach(dir string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	var layout struct{ Node Nodes }
	text, err := os.ReadFile(c.Config())
	err = errors.Join(err, toml.Unmarshal(text, &layout))
	c.Nodes = layout.Node
	return c, err
}

// ForTest starts a cluster that ends with the test. A failed test leaves the folder behind.
func ForTest(t testing.TB, options Options) *Cluster {
	t.Helper()
	c, err := Start(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Stop()
		if t.Failed() {
			t.Logf("logs and data are kept in %s", c.Dir)
		} else if err := os.RemoveAll(c.Dir); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Binary is the program under test: $BLINDLOG_BIN, or the release build of this checkout.
func Binary() string {
	if path := os.Getenv("BLINDLOG_BIN"); path != "" {
		return path
	}
	const built = "target/release/blindlog"
	for dir, _ := os.Getwd(); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "Cargo.toml")); err == nil {
			return filepath.Join(dir, built)
		}
	}
	return filepath.Join("..", built)
}

// LiarBinary is the lying acceptor: $BLINDLOG_LIAR_BIN, or what `cargo build --release -p
// liar-server` puts beside the program under test.
func LiarBinary() string {
	return cmp.Or(os.Getenv("BLINDLOG_LIAR_BIN"), filepath.Join(filepath.Dir(Binary()), "blindlog-liar"))
}

// Stop ends every process and frees the ports. The folder stays, and its logs are copied
// into $BLINDLOG_KEEP_LOGS if that is set.
func (c *Cluster) Stop() {
	c.Outside(nil).Kill()
	for _, r := range c.relays {
		r.close()
	}
	c.ports.release()
	// Tests that pass show thin margins too, as by an election that nothing called for.
	if kept := os.Getenv("BLINDLOG_KEEP_LOGS"); kept != "" {
		_ = os.CopyFS(filepath.Join(kept, filepath.Base(c.Dir)), os.DirFS(filepath.Join(c.Dir, "run")))
	}
}

// Config is the path of the cluster.toml that reaches every node directly, past all cuts.
func (c *Cluster) Config() string { return filepath.Join(c.Dir, "cluster.toml") }

// PKI is the path of a file among the cluster's certificates, such as "ca.pem".
func (c *Cluster) PKI(file string) string { return filepath.Join(c.Dir, "pki", file) }

func (c *Cluster) boot(options Options) (err error) {
	if c.Dir, err = os.MkdirTemp("", "blindlog-verify-"); err != nil {
		return err
	}
	if err := c.generate(options); err != nil {
		return err
	}
	if options.SpareKeeper {
		if err := c.addSpareKeeper(); err != nil {
			return err
		}
	}
	if err := c.configure(options); err != nil {
		return err
	}
	if err := errors.Join(c.Nodes.Wipe(), c.ForgetBeginning(), c.Nodes.confine(options.Cores), c.Nodes.Start()); err != nil {
		return err
	}
	if err := c.await("the first configuration at every keeper", func(survey) bool { return c.isFounded() }); err != nil {
		return err
	}
	return c.AwaitHealthy()
}

// isFounded says whether every keeper has noted the log's life, which comes with the first
// configuration. Until then a keeper may stand by, but it holds every call.
func (c *Cluster) isFounded() bool {
	for _, keeper := range c.Keepers() {
		if notes, _ := fs.Glob(os.DirFS(keeper.Data()), "*.life"); len(notes) == 0 {
			return false
		}
	}
	return true
}

// ForgetBeginning removes the keepers' notes that the log has begun, which are beside cluster.toml.
// Without that they would not begin another once every disk is wiped.
func (c *Cluster) ForgetBeginning() error { return os.RemoveAll(filepath.Join(c.Dir, "begun")) }

// generate lets `blindlog dev` write the configuration and the certificates, and then ends it:
// from there on each node is run by `blindlog serve`, as in production.
func (c *Cluster) generate(options Options) error {
	dev := exec.Command(Binary(), "dev", "--dir", c.Dir, "--base-port", strconv.Itoa(c.ports.first))
	if options.Sharing != "" {
		dev.Args = append(dev.Args, "--sharing", options.Sharing)
	}
	if options.Shards > 1 {
		dev.Args = append(dev.Args, "--shards", strconv.Itoa(options.Shards))
	}
	if options.AsInit {
		dev.Args = append(dev.Args, "--as-init")
	}
	if options.WAN {
		dev.Args = append(dev.Args, "--wan", "larkspur")
	}
	var complaints strings.Builder
	dev.Stderr = &complaints
	dev.WaitDelay = time.Second
	dev.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := dev.StdoutPipe()
	if err != nil {
		return err
	}
	if err := dev.Start(); err != nil {
		return fmt.Errorf("%w (run `cargo build --release`, or set BLINDLOG_BIN)", err)
	}
	stop := func() { _ = dev.Process.Signal(syscall.SIGTERM) }
	defer time.AfterFunc(Patience, stop).Stop()
	ready := false
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if !ready && strings.HasPrefix(lines.Text(), "ready") {
			ready = true
			stop()
		}
	}
	if err := dev.Wait(); !ready {
		return fmt.Errorf("`blindlog dev` never became ready (%v): %s", err, &complaints)
	}
	return nil
}

// configure adds the tuning, and gives each node its own copy of cluster.toml, and its relays.
func (c *Cluster) configure(options Options) error {
	text, err := os.ReadFile(c.Config())
	if err != nil {
		return err
	}
	var layout struct{ Node Nodes }
	var config map[string]any
	if err := errors.Join(toml.Unmarshal(text, &layout), toml.Unmarshal(text, &config)); err != nil {
		return err
	}
	c.Nodes = layout.Node
	if len(options.Tuning) > 0 {
		merged := map[string]any{}
		generated, _ := config["tuning"].(map[string]any)
		maps.Copy(merged, generated)
		maps.Copy(merged, options.Tuning)
		config["tuning"] = merged
	}
	if options.ColdStorage {
		for i, n := range c.Nodes {
			n.buckets = filepath.Join(c.Dir, "buckets")
			config["node"].([]any)[i].(map[string]any)["cold_storage"] = n.Bucket()
		}
	}
	if options.Shards > 1 || options.Spares {
		return c.configurePool(options, config, string(text))
	}
	if err := writeTOML(c.Config(), config); err != nil {
		return err
	}
	for _, n := range c.Nodes {
		n.dir = c.Dir
		if err := writeTOML(n.config(), config); err != nil {
			return err
		}
	}
	if options.Direct {
		return nil
	}
	return c.openDetours(string(text))
}

// Retune changes keys of the [tuning] table for these nodes alone, from their next start on. A node
// ignores a quota or reserve that was not committed, so a file with one claims to be of the next version.
func (nodes Nodes) Retune(tuning map[string]any) error {
	for _, n := range nodes {
		var config map[string]any
		text, err := os.ReadFile(n.config())
		if err := errors.Join(err, toml.Unmarshal(text, &config)); err != nil {
			return err
		}
		maps.Copy(config["tuning"].(map[string]any), tuning)
		if tuning["quota_bytes"] != nil || tuning["reserve_bytes"] != nil {
			version, _ := config["version"].(int64)
			config["version"] = version + 1
		}
		if err := writeTOML(n.config(), config); err != nil {
			return err
		}
	}
	return nil
}

func writeTOML(path string, config map[string]any) error {
	text, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Keepers are the trusted nodes, which serve clients.
func (c *Cluster) Keepers() Nodes { return c.Nodes.Keepers() }

// Acceptors are the nodes that hold shares.
func (c *Cluster) Acceptors() Nodes { return c.Nodes.Except(c.Keepers()...) }

// Zones are the nodes in any of the named zones.
func (c *Cluster) Zones(zones ...string) Nodes {
	return c.Nodes.Where(func(n *Node) bool { return slices.Contains(zones, n.Zone) })
}
