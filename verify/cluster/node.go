// Nodes as processes: starting, killing and freezing them.

package cluster

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Node is one [[node]] table of cluster.toml, and its process. Only one goroutine may act on it.
type Node struct {
	Name, Role, Zone string
	Address          string // where peers reach it
	Client           string // where clients reach a keeper
	Monitor          string // where it serves its metrics
	Share            int    // an acceptor's

	Program string   // if set, it runs in place of this build from its next start on
	Flags   []string // added to those of `serve` from its next start on
	Env     []string // added to the environment from its next start on
	Plot    string   // if set, a lying acceptor that follows this plot runs in its place

	WorkingDirectory string // from its next start on; by default, this process's

	machine string   // in a pool, where it has a folder and a copy of the certificates to itself
	twin    *Node    // the other machine for this role, zone and share
	public  string   // where the switchboard answers for it
	wiring  []string // the part of its environment that leads it to its relays
	command []string // its arguments, if not those of `serve`

	dir     string
	buckets string // with cold storage, the folder that has each node's
	cores   []int
	uplink  uplink
	process *os.Process
	exited  chan struct{}
	outcome error // how the process ended, once exited is closed
}

// Nodes is a group that things happen to together.
type Nodes []*Node

// Data is the folder with all that the node stores.
func (n *Node) Data() string { return filepath.Join(n.dir, "data", n.Name) }

// PKI is the path of a file among the node's keys.
func (n *Node) PKI(file string) string { return filepath.Join(n.dir, "pki", file) }

// Log is the file with the output of all of the node's runs.
func (n *Node) Log() string { return filepath.Join(n.dir, "run", n.Name+".log") }

func (n *Node) String() string {
	if n.machine != "" && n.machine != n.Name {
		return n.Name + "@" + n.machine
	}
	return n.Name
}

func (n *Node) config() string { return filepath.Join(n.dir, n.Name+".toml") }

// Running says whether the node has a process, frozen or not.
func (n *Node) Running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.process != nil
	}
}

// Quit says whether the node's process ended without having been killed.
func (n *Node) Quit() bool { return n.process != nil && !n.Running() }

const preloading = "LD_PRELOAD="

// environment preloads the libraries of both the wiring and Env.
func (n *Node) environment() []string {
	own := slices.Concat(n.wiring, n.Env)
	var libraries []string
	for _, variable := range own {
		if library, ok := strings.CutPrefix(variable, preloading); ok {
			libraries = append(libraries, library)
		}
	}
	return slices.Concat(os.Environ(), own, []string{preloading + strings.Join(libraries, ":")})
}

func (n *Node) start() error {
	log, err := os.OpenFile(n.Log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	fmt.Fprintf(log, "--- started by verify at %s\n", time.Now().UTC().Format(time.RFC3339Nano))
	serve := exec.Command(cmp.Or(n.Program, Binary()), "serve", "--config", n.config(), "--node", n.Name)
	serve.Args = append(serve.Args, n.Flags...)
	if n.command != nil {
		serve = exec.Command(Binary(), n.command...)
	}
	if n.Plot != "" {
		serve = exec.Command(LiarBinary(), "--config", n.config(), "--node", n.Name, "--plot", n.Plot)
	}
	serve = onCores(n.cores, serve)
	serve.Dir, serve.Env = n.WorkingDirectory, n.environment()
	serve.Stdout, serve.Stderr = log, log
	serve.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := serve.Start(); err != nil {
		log.Close()
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = serve.Process, exited
	go func() {
		n.outcome = serve.Wait()
		fmt.Fprintf(log, "--- ended at %s: %v\n", time.Now().UTC().Format(time.RFC3339Nano), serve.ProcessState)
		log.Close()
		close(exited)
	}()
	return nil
}

// Start runs `blindlog serve` for each node that is not running. It does not wait for service.
func (nodes Nodes) Start() error {
	for _, n := range nodes {
		if !n.Running() {
			if err := n.start(); err != nil {
				return fmt.Errorf("starting %s: %w", n, err)
			}
		}
	}
	return nil
}

// Kill sends SIGKILL to all at once, and waits until they are gone.
func (nodes Nodes) Kill() {
	nodes.signal(syscall.SIGKILL)
	for _, n := range nodes {
		if n.process != nil {
			<-n.exited
			n.process = nil
		}
	}
}

// Stop asks the node to end, as a service manager would, and requires it to do so with success.
func (n *Node) Stop(signal syscall.Signal) error {
	Nodes{n}.signal(signal)
	select {
	case <-n.exited:
	case <-time.After(Patience):
		return fmt.Errorf("%s still runs %v after %v", n, Patience, signal)
	}
	n.process = nil
	if n.outcome != nil {
		return fmt.Errorf("%s ended with %w", n, n.outcome)
	}
	return nil
}

// Freeze stops the processes with their connections left open, and waits until no thread runs.
func (nodes Nodes) Freeze() {
	nodes.signal(syscall.SIGSTOP)
	for _, n := range nodes {
		for n.Running() && !n.frozen() {
			time.Sleep(time.Millisecond)
		}
	}
}

// Thaw lets frozen processes go on.
func (nodes Nodes) Thaw() { nodes.signal(syscall.SIGCONT) }

func (n *Node) frozen() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.process.Pid))
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(status), "State:\tT")
	})
}

func (nodes Nodes) signal(signal syscall.Signal) {
	for _, n := range nodes {
		if n.process != nil {
			_ = n.process.Signal(signal) // fails only if it has ended already
		}
	}
}

// Where selects nodes.
func (nodes Nodes) Where(wanted func(*Node) bool) Nodes {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !wanted(n) })
}

// Keepers selects the keepers.
func (nodes Nodes) Keepers() Nodes {
	return nodes.Where(func(n *Node) bool { return n.Role == "keeper" })
}

// Except leaves nodes out.
func (nodes Nodes) Except(others ...*Node) Nodes {
	return nodes.Where(func(n *Node) bool { return !slices.Contains(others, n) })
}

// And adds nodes.
func (nodes Nodes) And(others ...*Node) Nodes { return append(nodes.Except(others...), others...) }
