// What ordinary infrastructure does to a node: stalled logs, signals, hung disks, early certificates.

package scenarios

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

// health is the status code and the text of /health at a host.
func (d *deployment) health(host string) string {
	answer, err := (&http.Client{Timeout: 5 * time.Second}).Get(fmt.Sprintf("http://%s:%d/health", host, d.port+2))
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return fmt.Sprint(answer.StatusCode, " ", string(text))
}

func TestNodesServeAndStopThoughNothingReadsTheirLogs(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{noStart: true})
	for _, node := range d.nodes() {
		log := d.folder(node.Name) + ".log"
		d.check(errors.Join(os.MkdirAll(filepath.Dir(log), 0o700), syscall.Mkfifo(log, 0o600)))
		pipe, err := syscall.Open(log, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		d.check(err)
		// Without the pipe, a failure can read the log.
		defer func() { _ = errors.Join(syscall.Close(pipe), os.Remove(log)) }()
		for err == nil {
			_, err = syscall.Write(pipe, make([]byte, 4096))
		}
	}
	d.startAll()
	d.kill("acceptor-7")
	d.check(d.ledger(4).writeAll(d.client(d.admin), cluster.Patience))
	d.signal(syscall.SIGTERM, "keeper-1", "acceptor-1")
	if !d.within(cluster.Patience, func() bool { return !d.isRunning("keeper-1") && !d.isRunning("acceptor-1") }) {
		t.Error("they did not stop")
	}
}

func TestSignalsThatAskForAReloadEndNoNode(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	for signal, name := range map[syscall.Signal]string{syscall.SIGHUP: "SIGHUP", syscall.SIGUSR1: "SIGUSR1"} {
		for _, node := range []string{"keeper-1", "acceptor-1"} {
			d.signal(signal, node)
			if !d.within(cluster.Patience, func() bool { return strings.Contains(d.lastWords(node, 99), "ignoring "+name) }) || !d.isRunning(node) {
				t.Fatalf("%s after %s: %s", node, name, d.lastWords(node, 9))
			}
		}
	}
	d.awaitHealthy()
}

func TestHealthFailsWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	trigger, hosts := filepath.Join(d.root, "hung"), []string{d.host(2), d.host(11)}
	d.kill("keeper-2", "acceptor-1")
	d.environment = []string{"LD_PRELOAD=" + compileSlowDisk(t), "SLOW_DISK_WHILE=" + trigger}
	d.start("keeper-2", "acceptor-1")
	d.awaitHealthy()
	expect := func(answer string) {
		t.Helper()
		for _, host := range hosts {
			if !d.within(cluster.Patience, func() bool { return strings.HasPrefix(d.health(host), answer) }) {
				t.Fatalf("%s says %q, and not %q", host, d.health(host), answer)
			}
		}
	}
	expect("200")
	d.check(errors.Join(os.WriteFile(trigger+".new", []byte("0 600000 0"), 0o600), os.Rename(trigger+".new", trigger)))
	d.check(d.ledger(4).writeAll(d.connect(d.admin, "https://"+d.clientAddress(1)), cluster.Patience))
	expect("503 its disk")
	if said := d.health(d.host(1)); !strings.HasPrefix(said, "200") {
		t.Errorf("a sound keeper says %q", said)
	}
	d.check(os.Remove(trigger))
	expect("200")
}

// The authority's clock is ahead, and it does not backdate.
func TestACertificateIsTakenOnceItIsValid(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	authority, err := tls.LoadX509KeyPair(filepath.Join(d.admin, "pki/ca.pem"), filepath.Join(d.admin, "pki/ca-key.pem"))
	d.check(err)
	renewEarly := func(node string) {
		path := d.folder(node, "pki", node+".pem")
		own, err := tls.LoadX509KeyPair(path, d.folder(node, "pki", node+"-key.pem"))
		d.check(err)
		own.Leaf.NotBefore = time.Now().Add(3 * time.Second)
		renewed, err := x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
		d.check(err)
		d.check(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed}), 0o644))
	}
	d.kill("acceptor-1")
	renewEarly("acceptor-1")
	renewEarly("keeper-1")
	d.start("acceptor-1")
	if !d.within(cluster.Patience, func() bool { return strings.Contains(d.lastWords("keeper-1", 99), "reloaded the certificates") }) {
		t.Fatal(d.lastWords("keeper-1", 9))
	}
	d.awaitHealthy()
}

func TestLargeMetadataIsServedOrRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	kv := pb.NewKVClient(d.client(d.admin).ActiveConnection())
	put := func(tokenBytes int) error {
		ctx := metadata.AppendToOutgoingContext(patiently(t), "x-token", strings.Repeat("t", tokenBytes))
		_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("k")})
		return err
	}
	d.check(put(30_000))
	if err := put(60_000); err == nil || !strings.Contains(err.Error(), "metadata has") {
		t.Error(err)
	}
}
