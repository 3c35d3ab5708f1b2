// Package upgrade opens what earlier releases stored with today's program. See README.md.
package upgrade

import (
	"crypto/tls"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// The ports in every fixture's cluster.toml. No process really uses them: see testdata/shim.c.
const (
	clientPort = 7001
	portCount  = 3
)

var (
	Keepers   = []string{"keeper-1", "keeper-2", "keeper-3"}
	Acceptors = []string{"acceptor-1", "acceptor-2", "acceptor-3", "acceptor-4", "acceptor-5", "acceptor-6", "acceptor-7"}
	Nodes     = slices.Concat(Keepers, Acceptors)
)

//go:embed testdata/shim.c
var shimSource string

// Host has what the sites of one process share: the compiled shim, and a block of ports.
type Host struct {
	dir          string
	first, count int
	taken        atomic.Int64
	release      func()
}

func NewHost() (h *Host, err error) {
	h = &Host{}
	if h.dir, err = os.MkdirTemp("", "blindlog-upgrade-"); err != nil {
		return nil, err
	}
	compile := exec.Command("cc", "-shared", "-fPIC", "-O1", "-o", h.dir+"/shim.so", "-xc", "-", "-ldl")
	compile.Stdin = strings.NewReader(shimSource)
	if _, err := output(compile); err != nil {
		return nil, err
	}
	h.first, h.count, h.release, err = cluster.ReservePorts()
	return h, err
}

func (h *Host) Close() error {
	h.release()
	return os.RemoveAll(h.dir)
}

// Site is a cluster as the runbook sets it up: the administrator's folder in admin/, and a copy of
// each node's bundle, with its data, in machines/NAME/.
type Site struct {
	Dir     string
	Program string   // from each node's next start on
	Env     []string // likewise

	host       *Host
	portShift  int
	clockShift time.Duration
	processes  map[string]*process
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

// NewSite makes an empty folder for processes whose clocks begin at `now`.
func (h *Host) NewSite(program string, now time.Time) (s *Site, err error) {
	first := h.first + int(h.taken.Add(1))*portCount%(h.count-h.count%portCount)
	s = &Site{Program: program, host: h, portShift: first - clientPort, processes: map[string]*process{}}
	s.clockShift = time.Until(now).Truncate(time.Second)
	s.Dir, err = os.MkdirTemp("", "blindlog-upgrade-")
	return s, err
}

func (s *Site) Now() time.Time              { return time.Now().Add(s.clockShift) }
func (s *Site) Admin() string               { return filepath.Join(s.Dir, "admin") }
func (s *Site) Config() string              { return filepath.Join(s.Admin(), "cluster.toml") }
func (s *Site) Machine(node string) string  { return filepath.Join(s.Dir, "machines", node) }
func (s *Site) Data(node string) string     { return filepath.Join(s.Machine(node), "data", node) }
func (s *Site) logPath(node string) string  { return filepath.Join(s.Dir, node+".log") }
func (s *Site) bundle(holder string) string { return filepath.Join(s.Admin(), "bundles", holder) }

// Log is the output of all of the node's runs.
func (s *Site) Log(node string) string {
	text, _ := os.ReadFile(s.logPath(node)) // it has none before its first start
	return string(text)
}

func (s *Site) command(arguments ...string) *exec.Cmd {
	command := exec.Command(s.Program, arguments...)
	command.Env = append(os.Environ(), "NO_COLOR=1", "LD_PRELOAD="+s.host.dir+"/shim.so",
		fmt.Sprint("SHIM_PORT_SHIFT=", s.portShift), fmt.Sprint("SHIM_CLOCK_SHIFT=", int64(s.clockShift/time.Second)))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Run runs the program to its end, and returns what it printed.
func (s *Site) Run(arguments ...string) (string, error) {
	command := s.command(arguments...)
	var text strings.Builder
	command.Stdout, command.Stderr = &text, &text
	err := command.Start()
	if err == nil {
		defer time.AfterFunc(cluster.Patience, func() { _ = command.Process.Kill() }).Stop()
		err = command.Wait()
	}
	if err != nil {
		err = fmt.Errorf("`blindlog %s` (%w): %s", strings.Join(arguments, " "), err, &text)
	}
	return text.String(), err
}

// Administer runs a command in the administrator's folder.
func (s *Site) Administer(arguments ...string) error {
	_, err := s.Run(append(arguments, "--config", s.Config())...)
	return err
}

// HandOut copies the nodes' bundles to their machines.
func (s *Site) HandOut(nodes ...string) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, Shell(`mkdir -p "$2/data" && cp -Rp "$1/." "$2"`, s.bundle(node), s.Machine(node)))
	}
	return err
}

// Start does not wait for service.
func (s *Site) Start(nodes ...string) error {
	for _, node := range nodes {
		if s.Running(node) {
			continue
		}
		if err := s.launch(node, "serve", "--config", s.Machine(node)+"/cluster.toml", "--node", node); err != nil {
			return err
		}
	}
	return nil
}

// launch runs the program in the background, under a name that Log, Running and End take.
func (s *Site) launch(name string, arguments ...string) error {
	log, err := os.OpenFile(s.logPath(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	fmt.Fprintln(log, "--- starting", s.Program, s.Env)
	p := &process{s.command(arguments...), make(chan struct{})}
	p.Env, p.Stdout, p.Stderr = append(p.Env, s.Env...), log, log
	if err := errors.Join(p.Start(), log.Close()); err != nil {
		return err
	}
	s.processes[name] = p
	go func() {
		_ = p.Wait() // its state is kept in ProcessState
		close(p.exited)
	}()
	return nil
}

func (s *Site) Running(node string) bool {
	p := s.processes[node]
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (s *Site) Signal(signal syscall.Signal, nodes ...string) {
	for _, node := range nodes {
		if s.Running(node) {
			_ = s.processes[node].Process.Signal(signal) // fails only if it has ended already
		}
	}
}

// End signals all at once, and waits until they are gone.
func (s *Site) End(signal syscall.Signal, nodes ...string) {
	s.Signal(signal, nodes...)
	for _, node := range nodes {
		if p := s.processes[node]; p != nil {
			<-p.exited
			delete(s.processes, node)
		}
	}
}

// Wipe kills the nodes and deletes their data.
func (s *Site) Wipe(nodes ...string) (err error) {
	s.End(syscall.SIGKILL, nodes...)
	for _, node := range nodes {
		err = errors.Join(err, os.RemoveAll(s.Data(node)))
	}
	return err
}

// Serve starts the nodes, and waits until every node that was started has caught up in every shard.
func (s *Site) Serve(nodes ...string) error {
	if err := s.Start(nodes...); err != nil {
		return err
	}
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(200 * time.Millisecond) {
		for node, p := range s.processes {
			if !s.Running(node) {
				return fmt.Errorf("%s has ended (%v):\n%s", node, p.ProcessState, s.Log(node))
			}
		}
		text, _ := s.command("status", "--json", "--config", s.Config()).Output() // only the output counts
		if s.isInService(text) {
			return nil
		}
		if time.Now().After(deadline) {
			status, _ := s.Run("status", "--config", s.Config())
			return fmt.Errorf("no service after %v:\n%s", cluster.Patience, status)
		}
	}
}

func (s *Site) isInService(status []byte) bool {
	var report struct {
		Shards []struct {
			Serving bool
			Nodes   []cluster.Seat
		}
	}
	ok := json.Unmarshal(status, &report) == nil && len(report.Shards) > 0
	for _, shard := range report.Shards {
		ok = ok && shard.Serving && !slices.ContainsFunc(shard.Nodes, func(seat cluster.Seat) bool {
			return s.Running(seat.Name) && !slices.Contains([]string{"leader", "standby", "voting"}, seat.State)
		})
	}
	return ok
}

// Client connects to these keepers with the bundle of `holder`. The caller closes it.
func (s *Site) Client(holder string, keepers ...string) (*clientv3.Client, error) {
	identity, err := s.identity(holder)
	if err != nil {
		return nil, err
	}
	var endpoints []string
	for _, keeper := range keepers {
		endpoints = append(endpoints, fmt.Sprintf("https://127.0.8.%d:%d", 1+slices.Index(Keepers, keeper), clientPort+s.portShift))
	}
	return cluster.Connect(identity, endpoints...)
}

func (s *Site) identity(holder string) (*tls.Config, error) {
	pki := s.bundle(holder) + "/pki/"
	identity, err := transport.TLSInfo{TrustedCAFile: pki + "ca.pem", CertFile: pki + "client.pem", KeyFile: pki + "client-key.pem"}.ClientConfig()
	if err == nil {
		identity.Time = s.Now
	}
	return identity, err
}

// Shell runs a script, which finds the arguments in $1, $2 and so on.
func Shell(script string, arguments ...string) error {
	_, err := output(exec.Command("sh", append([]string{"-ec", script, "sh"}, arguments...)...))
	return err
}

func output(command *exec.Cmd) (string, error) {
	text, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v (%w): %s", command.Args, err, text)
	}
	return string(text), err
}

// Except leaves some nodes out.
func Except(nodes []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(others, node) })
}
