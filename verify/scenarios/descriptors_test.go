// Whoever calls, and however few files a node may open, its store has the descriptors that it needs.

package scenarios

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"blindlog/verify/cluster"
)

func TestTooLowALimitOnFilesIsRefusedAtStart(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	for _, node := range []*cluster.Node{c.Keepers()[0], c.Acceptors()[0]} {
		cluster.Nodes{node}.Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		said, _ := exec.CommandContext(ctx, "sh", "-c", `ulimit -n 256 && exec "$@"`, "sh",
			cluster.Binary(), "serve", "--config", filepath.Join(c.Dir, node.Name+".toml"), "--node", node.Name).CombinedOutput()
		if cancel(); !strings.Contains(string(said), "the limit on open files is 256, and this node needs at least") {
			t.Errorf("%v said: %s", node, said)
		}
	}
}

// Each port of a keeper and of three acceptors is called by more than the node has descriptors for:
// by a stranger who sends one byte, by one who sends a whole hello, and by a client with a certificate.
// Meanwhile another keeper restarts, and an honest client makes a new connection for each write.
func TestCrowdsAtEveryPortLeaveRoomForOthers(t *testing.T) {
	const files, each = 1024, 400
	c := cluster.ForTest(t, cluster.Options{Direct: true, Tuning: map[string]any{"segment_bytes": "32KiB"}})
	rogue := rogueEnrol(t, c, true, false)
	rogue.NextProtos = []string{"h2"}
	keeper, hello := c.Keepers()[0], plainHello(t)
	elsewhere := &net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	var crowd sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer crowd.Wait()
	defer stop()
	occupy := func(address string, identity *tls.Config, greeting []byte) {
		for range each {
			crowd.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
					conn, err := elsewhere.DialContext(ctx, "tcp", address)
					if err != nil {
						continue
					}
					_ = conn.(*net.TCPConn).SetLinger(0)
					raw := conn
					forget := context.AfterFunc(ctx, func() { raw.Close() })
					if identity != nil {
						conn = tls.Client(conn, identity)
					}
					for _, err = conn.Write(greeting); err == nil; _, err = conn.Read(make([]byte, 4096)) {
					}
					forget()
					raw.Close()
				}
			})
		}
	}
	rogue.ServerName = "localhost"
	guest := &tls.Config{Certificates: rogue.Certificates, GetClientCertificate: rogue.GetClientCertificate, InsecureSkipVerify: true}
	for _, node := range c.Zones("provider-b", "provider-c").And(keeper) {
		strangerLimitFiles(t, c, node, files)
		occupy(node.Address, nil, hello[:1])
		occupy(node.Address, nil, hello)
		occupy(node.Address, guest, []byte{1})
		occupy(node.Monitor, nil, []byte("GET /"))
	}
	occupy(keeper.Client, nil, hello[:1])
	occupy(keeper.Client, nil, hello)
	occupy(keeper.Client, rogue, []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"))
	time.Sleep(2 * time.Second)

	restarted := c.Keepers()[1:]
	restarted.Kill()
	must(t, restarted.Start())
	must(t, c.AwaitHealthy())
	for i, end := 0, time.Now().Add(4*time.Second); i < 5 || time.Now().Before(end); i++ {
		client, err := c.Client(keeper)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err = client.Put(ctx, fmt.Sprint(i), strings.Repeat("v", 64<<10))
		cancel()
		client.Close()
		must(t, err)
	}
	_, err := keeper.Metric("serving")
	if err != nil {
		t.Error(err)
	}
	for _, node := range c.Nodes {
		if log, _ := os.ReadFile(node.Log()); node.Quit() || strings.Contains(string(log), "Too many open files") {
			t.Errorf("%v ran out: %s", node, log[max(0, len(log)-300):])
		}
	}
}

// For two seconds at a time no node can open anything, as when its whole machine has run out.
func TestHavingNoDescriptorLeftEndsNoNode(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{
		"segment_bytes": "32KiB", "scrub_interval": "1s"}})
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	var writers sync.WaitGroup
	var saved sync.Map
	value := strings.Repeat("v", 2<<10)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for writer := range 8 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprintf("%d/%0500d", writer, i)
				if _, err := client.Put(ctx, key, value); err == nil {
					saved.Store(key, nil)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	var usual unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &usual))
	for _, nodes := range []cluster.Nodes{c.Keepers(), c.Acceptors(), c.Nodes} {
		for _, files := range []uint64{usual.Max, 3} {
			for _, node := range nodes {
				must(t, unix.Prlimit(strangerProcess(t, c, node), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: usual.Max}, nil))
			}
			time.Sleep(2 * time.Second)
		}
		for _, node := range c.Nodes.Where((*cluster.Node).Quit) {
			log, _ := os.ReadFile(node.Log())
			t.Fatalf("%v has ended: %s", node, log[max(0, len(log)-300):])
		}
		for _, node := range nodes {
			must(t, unix.Prlimit(strangerProcess(t, c, node), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: usual.Max, Max: usual.Max}, nil))
		}
	}
	stop()
	writers.Wait()
	must(t, c.AwaitHealthy())
	all, err := client.Get(patiently(t), "", clientv3.WithPrefix())
	must(t, err)
	for _, record := range all.Kvs {
		if string(record.Value) == value {
			saved.Delete(string(record.Key))
		}
	}
	saved.Range(func(key, _ any) bool { t.Errorf("%.20s… is lost", key); return false })
	_, err = client.Put(patiently(t), "after", value)
	must(t, err)
}

// plainHello is a true hello, which can be sent again and again.
func plainHello(t *testing.T) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 4096)
	length, err := far.Read(hello)
	must(t, err)
	return hello[:length]
}

func strangerProcess(t *testing.T, c *cluster.Cluster, node *cluster.Node) (pid int) {
	processes, err := os.ReadDir("/proc")
	must(t, err)
	for _, process := range processes {
		words, _ := os.ReadFile("/proc/" + process.Name() + "/cmdline")
		if _, err := fmt.Sscan(process.Name(), &pid); err == nil &&
			strings.Contains(string(words), c.Dir+"/") && strings.HasSuffix(string(words), "\x00"+node.Name+"\x00") {
			return pid
		}
	}
	log, _ := os.ReadFile(node.Log())
	t.Fatalf("%v has no process: %s", node, log[max(0, len(log)-300):])
	return 0
}

// Larkspur's clinics each keep a connection to every keeper.
func TestThreeHundredClinicsGetInUnderTheUsualLimitOnFiles(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	strangerLimitFiles(t, c, keeper, 1024)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for i := range 300 {
		if _, err := connect(t, c, keeper).Get(ctx, "k"); err != nil {
			t.Fatalf("only %d got in: %v", i, err)
		}
	}
}
