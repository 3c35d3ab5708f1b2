package kubernetes

import (
	"bufio"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const namespace = "/api/v1/namespaces/default/"

type apiserver struct {
	t   *testing.T
	url string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for ", what)
		}
	}
}

func startAPIServer(t *testing.T, c *cluster.Cluster) apiserver {
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	dir, block := t.TempDir(), &pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}
	must(t, os.WriteFile(filepath.Join(dir, "accounts.key"), pem.EncodeToMemory(block), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "tokens"), []byte("token,admin,1,system:masters\n"), 0o600))
	var keepers []string
	for _, keeper := range c.Keepers() {
		keepers = append(keepers, "https://"+keeper.Client)
	}
	server := exec.Command("kube-apiserver", "--etcd-servers="+strings.Join(keepers, ","),
		"--etcd-cafile="+c.PKI("ca.pem"), "--etcd-certfile="+c.PKI("client.pem"), "--etcd-keyfile="+c.PKI("client-key.pem"),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", fmt.Sprint("--secure-port=", port),
		"--cert-dir=.", "--token-auth-file=tokens", "--service-account-issuer=https://127.0.0.1",
		"--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key",
		"--event-ttl=10s", "--etcd-compaction-interval=15s")
	server.Dir, server.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	server.Stderr, err = os.Create(filepath.Join(c.Dir, "kube-apiserver.log"))
	must(t, err)
	must(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	return apiserver{t, fmt.Sprint("https://127.0.0.1:", port)}
}

// insist repeats a request until it gets one of the wanted statuses.
func (s apiserver) insist(method, path, body string, wanted ...int) (response *http.Response) {
	s.t.Helper()
	// It has only just made its own certificate.
	client := http.Client{Timeout: 3 * cluster.Patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	await(s.t, method+" "+path, func() bool {
		request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
		must(s.t, err)
		request.Header = http.Header{"Authorization": {"Bearer token"}, "Content-Type": {"application/json"}}
		response, err = client.Do(request)
		return err == nil && slices.Contains(wanted, response.StatusCode)
	})
	return response
}

func TestAnAPIServerServesThroughALeadersDeath(t *testing.T) {
	if _, err := exec.LookPath("kube-apiserver"); err != nil {
		t.Skip("needs kube-apiserver or micromamba on the PATH")
	}
	var shards int
	_, _ = fmt.Sscan(os.Getenv("BLINDLOG_SHARDS"), &shards)
	c := cluster.ForTest(t, cluster.Options{AsInit: true, Shards: shards})
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	s := startAPIServer(t, c)
	s.insist("GET", "/readyz", "", http.StatusOK)
	watch := bufio.NewScanner(s.insist("GET", namespace+"configmaps?watch=true", "", http.StatusOK).Body)

	// Each keeper dies in turn, so the leader does too.
	for round, keeper := range c.Keepers() {
		cluster.Nodes{keeper}.Kill()
		for number := range 10 {
			name := fmt.Sprintf(`"name":"map-%d-%d"`, round, number)
			s.insist("POST", namespace+"configmaps", `{"metadata":{`+name+`}}`, http.StatusCreated, http.StatusConflict)
			if !watch.Scan() || !strings.Contains(watch.Text(), name) {
				t.Fatalf("in place of %s, the watch said %q, %v", name, watch.Text(), watch.Err())
			}
		}
		must(t, cluster.Nodes{keeper}.Start())
		must(t, c.AwaitHealthy())
	}

	const event = `{"metadata":{"name":"leased"},"involvedObject":{"namespace":"default"}}`
	s.insist("POST", namespace+"events", event, http.StatusCreated, http.StatusConflict)
	s.insist("GET", namespace+"events/leased", "", http.StatusNotFound)
	await(t, "a compaction", func() bool {
		_, err := client.Get(t.Context(), "/registry/", clientv3.WithRev(1))
		return strings.Contains(fmt.Sprint(err), "compacted")
	})
}
