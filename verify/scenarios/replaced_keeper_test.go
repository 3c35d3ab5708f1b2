package scenarios

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// It is frozen during the commit, and after that nobody calls its address.
func TestAReplacedKeeperThatMissedTheCommitAnswersNothingStaleAndStops(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	const key = "patient/7/allergy"
	records, old := d.ledger(1), d.clientOf(3)
	d.check(records.each(cluster.Patience, func(int) error { return d.put(old, key, "none") }))
	d.kill("acceptor-6", "acceptor-7")
	d.signal(syscall.SIGSTOP, "keeper-3")
	d.awaitWords("acceptor-1", "the connection from keeper-3 ended")
	for _, keeper := range firstKeepers[:2] {
		d.awaitWords(keeper, "lost the connection to keeper-3")
	}
	d.must("replace", "--node", "keeper-3", "--address", d.peerAddress(33), "--client", d.clientAddress(33))
	other := d.clientOf(1)
	d.check(records.each(cluster.Patience, func(int) error { return d.put(other, key, "penicillin") }))

	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	for _, options := range [][]clientv3.OpOption{nil, {clientv3.WithSerializable()}} {
		reads.Go(func() {
			if answer, err := old.Get(ctx, key, options...); err == nil && string(answer.Kvs[0].Value) != "penicillin" {
				t.Errorf("WRONG ANSWER: %s", answer.Kvs[0].Value)
			}
		})
	}
	d.signal(syscall.SIGCONT, "keeper-3")
	hasStopped := d.within(cluster.Patience, func() bool { return !d.isRunning("keeper-3") })
	cancel()
	reads.Wait()
	if said := d.lastWords("keeper-3", 5); !hasStopped || !strings.Contains(said, "has been replaced by") {
		t.Errorf("it did not stop as a replaced keeper:\n%s", said)
	}
}

func TestAStolenKeeperCannotUseUpItsGenerations(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill("keeper-3")
	stolen, err := tls.LoadX509KeyPair(d.folder("keeper-3", "pki", "keeper-3.pem"), d.folder("keeper-3", "pki", "keeper-3-key.pem"))
	d.check(err)
	listener, err := tls.Listen("tcp", d.peerAddress(3), &tls.Config{Certificates: []tls.Certificate{stolen}})
	d.check(err)
	defer listener.Close()
	go func() {
		const status = `{"Ok": {"Ok": {"shards": {}, "generation": 4294967295}}}`
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go func() {
				defer caller.Close()
				var length uint32
				if binary.Read(caller, binary.LittleEndian, &length) == nil {
					_, _ = io.CopyN(io.Discard, caller, int64(length))
					_, _ = caller.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(status))), status...))
				}
			}()
		}
	}()
	for _, host := range []int{33, 43} {
		d.must("replace", "--node", "keeper-3", "--address", d.peerAddress(host), "--client", d.clientAddress(host))
	}
	d.startAnew("new-", "keeper-3")
	d.awaitHealthy()
}

// In a pool a provider has more machines than share numbers. To lie, it need only edit their files.
func TestAProviderCannotUseUpAKeepersGenerations(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{shards: 2, noStart: true})
	d.edit(func(text string) string {
		const table = "\n[[node]]\nname = \"spare\"\nrole = \"acceptor\"\nzone = \"provider-a\"\naddress = %q\nshare = 3\n"
		return text + fmt.Sprintf(table, d.peerAddress(18))
	})
	d.startAll()
	liars := []string{"acceptor-3", "acceptor-4", "spare"}
	d.kill(liars...)
	for _, liar := range liars {
		d.editFile(d.folder(liar, "cluster.toml"), func(text string) string {
			text = "version = 99\n" + regexp.MustCompile(`(?m)^version = .*`).ReplaceAllString(text, "")
			return strings.Replace(text, `name = "keeper-3"`, "name = \"keeper-3\"\ngeneration = 4294967295", 1)
		})
	}
	d.start(liars...)
	for _, liar := range liars {
		d.awaitWords(liar, "replaced by generation 4294967295")
	}
	for _, host := range []int{33, 43} {
		d.must("replace", "--node", "keeper-3", "--address", d.peerAddress(host), "--client", d.clientAddress(host))
	}
}
