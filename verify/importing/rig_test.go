// Package importing runs `blindlog import` from real etcd and from blindlog, and compares the two
// sides through a stock client.
package importing

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

var (
	etcdBinary   = flag.String("etcd", "etcd", "the etcd to import from")
	sourceBinary = flag.String("source", cluster.Binary(), "the blindlog to import from")
)

// All etcds share one block of ports, or tests that each hold several could wait for each other.
var portsForEtcd func() int

func TestMain(m *testing.M) {
	first, count, release, err := cluster.ReservePorts()
	if err != nil {
		log.Fatal(err)
	}
	defer release()
	var taken atomic.Int64
	portsForEtcd = func() int { return first + int(taken.Add(2))%count }
	m.Run()
}

// A process whose output is kept in a file.
type process struct {
	t      *testing.T
	cmd    *exec.Cmd
	stdin  io.Writer
	log    string
	ended  chan struct{}
	result error
}

func start(t *testing.T, program string, arguments ...string) *process {
	p := &process{t: t, cmd: exec.Command(program, arguments...), ended: make(chan struct{})}
	p.cmd.Dir = t.TempDir()
	p.log = filepath.Join(p.cmd.Dir, "output")
	output, err := os.Create(p.log)
	must(t, err)
	defer output.Close()
	p.cmd.Stdout, p.cmd.Stderr = output, output
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	p.stdin, err = p.cmd.StdinPipe()
	must(t, err)
	must(t, p.cmd.Start())
	go func() { p.result = p.cmd.Wait(); close(p.ended) }()
	t.Cleanup(func() {
		p.end(syscall.SIGTERM)
		if arguments[0] == "import" {
			t.Logf("import said:\n%s", p.output())
		}
	})
	return p
}

func (p *process) output() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

func (p *process) end(signal syscall.Signal) {
	_ = p.cmd.Process.Signal(signal)
	<-p.ended
}

func (p *process) awaitText(text string) {
	p.t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !strings.Contains(p.output(), text); {
		if time.Now().After(deadline) {
			p.t.Fatalf("%v never said %q:\n%s", p.cmd, text, p.output())
		}
		select {
		case <-p.ended:
			deadline = time.Time{}
		case <-time.After(5 * time.Millisecond):
		}
	}
}

func (p *process) awaitEnd(succeeds bool, text string) {
	p.t.Helper()
	p.awaitText(text)
	if <-p.ended; (p.result == nil) != succeeds {
		p.t.Fatalf("%v ended with %v", p.cmd, p.result)
	}
}

func (p *process) sayYes() {
	_, err := fmt.Fprintln(p.stdin, "yes")
	must(p.t, err)
}

type source struct {
	*clientv3.Client
	flags []string
}

func (s source) importInto(t *testing.T, c *cluster.Cluster, flags ...string) *process {
	return start(t, cluster.Binary(), append(append([]string{"import", "--config", c.Config()}, s.flags...), flags...)...)
}

func firstFreePort(t *testing.T) int {
	first, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	return first
}

func startEtcd(t *testing.T) source { return startEtcdAt(t, portsForEtcd()) }

// etcd derives its cluster id from its address.
func startEtcdAt(t *testing.T, port int) source {
	clients, peers := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("http://127.0.0.1:", port+1)
	start(t, *etcdBinary, "--unsafe-no-fsync", "--listen-client-urls="+clients, "--advertise-client-urls="+clients,
		"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers, "--initial-cluster=default="+peers,
	).awaitText("ready to serve client requests")
	return source{connect(t, nil, clients), []string{"--endpoints", clients}}
}

// startBlindlog needs only what `dev` has done in every release.
func startBlindlog(t *testing.T, shards int, options ...string) source {
	dir := t.TempDir()
	start(t, *sourceBinary, append([]string{"dev", "--dir", dir, "--base-port", fmt.Sprint(firstFreePort(t)), "--shards", fmt.Sprint(shards)}, options...)...).awaitText("\nready")
	config, err := os.ReadFile(filepath.Join(dir, "cluster.toml"))
	must(t, err)
	var endpoints []string
	for _, found := range regexp.MustCompile(`(?m)^client = "(.*)"`).FindAllStringSubmatch(string(config), -1) {
		endpoints = append(endpoints, found[1])
	}
	ca, cert, key := dir+"/pki/ca.pem", dir+"/pki/client.pem", dir+"/pki/client-key.pem"
	pair, err := tls.LoadX509KeyPair(cert, key)
	must(t, err)
	authority, err := os.ReadFile(ca)
	must(t, err)
	identity := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	identity.RootCAs.AppendCertsFromPEM(authority)
	flags := []string{"--endpoints", strings.Join(endpoints, ","), "--cacert", ca, "--cert", cert, "--key", key}
	return source{connect(t, identity, endpoints...), flags}
}

func startTarget(t *testing.T, options cluster.Options) (*cluster.Cluster, *clientv3.Client) {
	c := cluster.ForTest(t, options)
	client, err := c.Client()
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return c, client
}

func connect(t *testing.T, identity *tls.Config, endpoints ...string) *clientv3.Client {
	client, err := cluster.Connect(identity, endpoints...)
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
