// What a node needs in a container: a configuration that it only reads, keys from commands, and probes.

package scenarios

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"blindlog/verify/cluster"
)

func filesOutsideRun(t *testing.T, folder string) (names []string) {
	must(t, fs.WalkDir(os.DirFS(folder), ".", func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasPrefix(path, "run") {
			names = append(names, path)
		}
		return err
	}))
	return names
}

func TestWithADataDirNothingIsWrittenBesideTheConfiguration(t *testing.T) {
	t.Parallel()
	c, volume := cluster.ForTest(t, cluster.Options{Direct: true}), t.TempDir()
	client := connect(t, c, c.Keepers()[0])
	_, err := client.Put(patiently(t), "dose", "20 mg")
	must(t, err)
	c.Nodes.Kill()
	for _, name := range []string{"data", "disk-keys"} {
		must(t, os.Rename(filepath.Join(c.Dir, name), filepath.Join(volume, name)))
	}
	// One keeper starts as on a new machine.
	must(t, os.RemoveAll(filepath.Join(volume, "data", c.Keepers()[0].Name)))
	must(t, os.Remove(filepath.Join(volume, "disk-keys", c.Keepers()[0].Name+".key")))
	must(t, c.ForgetBeginning())
	before := filesOutsideRun(t, c.Dir)
	for _, node := range c.Nodes {
		node.Flags = []string{"--data-dir", volume}
	}
	must(t, c.Nodes.Start())
	must(t, c.AwaitHealthy())
	if response, err := client.Get(patiently(t), "dose"); err != nil || response.Count != 1 {
		t.Fatalf("it read %v: %v", response, err)
	}
	eventually(t, "the note of the log's beginning", func() bool { _, err := os.Stat(filepath.Join(volume, "begun")); return err == nil })
	c.Nodes.Kill()
	if after := filesOutsideRun(t, c.Dir); !slices.Equal(before, after) {
		t.Errorf("the folder had %v, and has %v", before, after)
	}
	name := c.Keepers()[1].Name
	if output, err := c.Command("serve", "--node", name, "--data-dir", filepath.Join(volume, "data", name)); err == nil || !strings.Contains(output, "is a node's own folder") {
		t.Errorf("in its own folder: %s", output)
	}
}

func TestAKeeperGetsItsSiteKeyAndSigningKeyFromCommands(t *testing.T) {
	t.Parallel()
	c, vault := cluster.ForTest(t, cluster.Options{Direct: true}), t.TempDir()
	rogueCommand(t, c, "site-key", "change")
	rogueCommand(t, c, "site-key", "wait")
	_, err := connect(t, c, c.Keepers()[0]).Put(patiently(t), "dose", "20 mg")
	must(t, err)
	c.Keepers().Kill()
	keys, err := filepath.Glob(c.PKI("si*.key"))
	must(t, err)
	for _, key := range keys {
		must(t, os.Rename(key, filepath.Join(vault, filepath.Base(key))))
	}
	signing, site := "cat "+vault+"/signing.key", "cat "+vault+"/site*.key"
	for complaint, commands := range map[string][2]string{
		"does not give this cluster's key":                {site, site},
		"the signing key's command failed":                {"exit 3 # password", site},
		"the site key's command must give 64 hexadecimal": {signing, "echo password"},
	} {
		output, err := c.Command("serve", "--node", c.Keepers()[0].Name, "--signing-key-command", commands[0], "--site-key-command", commands[1])
		if err == nil || !strings.Contains(output, complaint) || strings.Contains(output, "password") {
			t.Errorf("in place of %q: %s", complaint, output)
		}
	}
	// Only the site key can then bring the record back.
	for _, keeper := range c.Keepers() {
		keeper.Flags = []string{"--signing-key-command", signing, "--site-key-command", site}
		must(t, os.RemoveAll(keeper.Data()))
	}
	must(t, c.Keepers().Start())
	must(t, c.AwaitHealthy())
	if response, err := connect(t, c, c.Keepers()[0]).Get(patiently(t), "dose"); err != nil || response.Count != 1 {
		t.Fatalf("it read %v: %v", response, err)
	}
}

func TestProbesTellALiveKeeperFromOneThatServes(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	keeper := c.Keepers()[0]
	service := health.NewHealthClient(connect(t, c, keeper).ActiveConnection())
	watch, err := service.Watch(patiently(t), &health.HealthCheckRequest{})
	must(t, err)
	expect := func(wanted health.HealthCheckResponse_ServingStatus) {
		eventually(t, wanted.String(), func() bool {
			change, err := watch.Recv()
			must(t, err)
			return change.Status == wanted
		})
		eventually(t, "a check to agree", func() bool {
			answer, err := service.Check(patiently(t), &health.HealthCheckRequest{Service: "etcdserverpb.KV"})
			must(t, err)
			return answer.Status == wanted
		})
		for _, node := range []*cluster.Node{keeper, c.Acceptors()[6]} {
			answer, err := http.Get("http://" + node.Monitor + "/livez")
			must(t, err)
			if answer.Body.Close(); answer.StatusCode != http.StatusOK {
				t.Errorf("%s is not live: %s", node, answer.Status)
			}
		}
	}
	expect(health.HealthCheckResponse_SERVING)
	if _, err := service.Check(patiently(t), &health.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("for an unknown service: %v", err)
	}
	c.Acceptors()[:3].Kill()
	expect(health.HealthCheckResponse_NOT_SERVING)
	must(t, c.Acceptors().Start())
	expect(health.HealthCheckResponse_SERVING)
}
