package backup

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

const identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}]}]}`

// startS3 runs SeaweedFS on loopback, and gives a vault in its one bucket. ./check installs it.
func startS3(t *testing.T) vault {
	weed := cmp.Or(os.Getenv("BLINDLOG_WEED"), filepath.Join(filepath.Dir(cluster.Binary()), "../s3/bin/weed"))
	if _, err := os.Stat(weed); err != nil {
		t.Log("S3 is left out, and a folder used: run ./check with micromamba on the PATH, or set BLINDLOG_WEED")
		return newVault(t)
	}
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	dir := t.TempDir()
	must(t, os.WriteFile(dir+"/s3.json", []byte(identities), 0o600))
	arguments := []string{"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + dir + "/s3.json", "-s3.port.iceberg=0"}
	for i, service := range []string{"s3", "filer", "master", "volume"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port+i), fmt.Sprintf("-%s.port.grpc=%d", service, port+4+i))
	}
	server := launch(t, []string{"HOME=" + dir}, weed, arguments...)
	direct := http.Client{Transport: &http.Transport{}, Timeout: cluster.Patience}
	awaitStatus := func(method, url string, status int) {
		await(t, func() error {
			request, _ := http.NewRequest(method, url, strings.NewReader("not ours"))
			response, err := direct.Do(request)
			if err == nil && response.Body.Close() == nil && response.StatusCode == status {
				return nil
			}
			return fmt.Errorf("%s: %v, %v\n%s", url, response, err, server.says(""))
		})
	}
	endpoint := fmt.Sprint("http://127.0.0.1:", port)
	// A folder of its filer is a bucket.
	awaitStatus("PUT", fmt.Sprintf("http://127.0.0.1:%d/buckets/vault/other", port+1), http.StatusCreated)
	awaitStatus("GET", endpoint+"/vault/other", http.StatusForbidden)
	v := newVault(t)
	v.place = "s3://vault/larkspur/main"
	v.env = []string{"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=test-id", "AWS_SECRET_ACCESS_KEY=test-secret"}
	return v
}
