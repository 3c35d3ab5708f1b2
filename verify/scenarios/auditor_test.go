// A client with `audit = true` reads the trail, and nothing else.

package scenarios

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// editConfig changes the administrator's cluster.toml, and applies nothing.
func editConfig(t *testing.T, c *cluster.Cluster, edit func(config map[string]any)) {
	var config map[string]any
	text, err := os.ReadFile(c.Config())
	must(t, errors.Join(err, toml.Unmarshal(text, &config)))
	edit(config)
	text, err = toml.Marshal(config)
	must(t, errors.Join(err, os.WriteFile(c.Config(), text, 0o644)))
}

// enrol adds a client, and returns the folder of its bundle.
func enrol(t *testing.T, c *cluster.Cluster, client map[string]any) string {
	editConfig(t, c, func(config map[string]any) { config["client"] = append(config["client"].([]any), client) })
	name := client["name"].(string)
	rogueCommand(t, c, "apply")
	rogueCommand(t, c, "cert", "issue", name)
	return filepath.Join(c.Dir, "bundles", name)
}

func commandIn(bundle string, words ...string) *exec.Cmd {
	return exec.Command(cluster.Binary(), append(words, "--config", filepath.Join(bundle, "cluster.toml"))...)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(cluster.Patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func TestAnAuditorReadsTheTrailAndNothingElse(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	bundle := enrol(t, c, map[string]any{"name": "auditor", "audit": true})
	_, err := connect(t, c, c.Keepers()[0]).Put(patiently(t), "patient/7/dose", "20 mg")
	must(t, err)
	for words, expected := range map[string]string{"--prefix=patient/7/": "patient/7/dose", "--verify": "The trail is whole"} {
		output, err := commandIn(bundle, "audit", words).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) || strings.Contains(string(output), "missing") {
			t.Errorf("audit %s: %v: %s", words, err, output)
		}
	}
	for _, words := range [][]string{{"erase", "--prefix=patient/7/", "--yes"}, {"erase", "--status"}, {"apply"}, {"fetch"}} {
		if output, err := commandIn(bundle, words...).CombinedOutput(); err == nil {
			t.Errorf("an auditor could %v: %s", words, output)
		}
	}
	identity, err := c.TLS("auditor")
	must(t, err)
	auditor := rogueConnect(t, identity, c.Keepers()[0])
	_, read := auditor.Get(patiently(t), "patient/7/dose")
	_, written := auditor.Put(patiently(t), "patient/7/dose", "")
	_, compacted := auditor.Compact(patiently(t), 1)
	for _, err := range []error{read, written, compacted} {
		if !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("an auditor's call ended with %v", err)
		}
	}
	if outcomes := outcomesInTrail(t, c); len(outcomes["Search"]) == 0 {
		t.Errorf("the auditor's search is not in the trail: %v", outcomes)
	}
	eventually(t, "a forecast", func() bool {
		status, _ := c.Command("status")
		return strings.Contains(status, "At the present rate, history lasts")
	})

	editConfig(t, c, func(config map[string]any) {
		clients := config["client"].([]any)
		delete(clients[len(clients)-1].(map[string]any), "audit")
	})
	kept := t.TempDir()
	must(t, os.CopyFS(kept, os.DirFS(bundle)))
	rogueCommand(t, c, "apply")
	for _, words := range []string{"--verify", "--follow"} {
		if output, err := commandIn(kept, "audit", words).CombinedOutput(); err == nil || !strings.Contains(string(output), "permission denied") {
			t.Errorf("audit %s without the right: %v: %s", words, err, output)
		}
	}
}

func TestAFollowerOfTheTrailMissesNothingAcrossRestartsAndFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	bundle, folder := enrol(t, c, map[string]any{"name": "auditor", "audit": true}), t.TempDir()
	cursor := filepath.Join(folder, "cursor")
	feed, err := os.OpenFile(filepath.Join(folder, "feed"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(t, err)
	defer feed.Close()
	follow := func() *exec.Cmd {
		follower := commandIn(bundle, "audit", "--follow", "--cursor", cursor, "--prefix", "patient/")
		follower.Stdout, follower.Stderr = feed, t.Output()
		must(t, follower.Start())
		t.Cleanup(func() { _ = follower.Process.Kill(); _ = follower.Wait() })
		return follower
	}
	fed := func() map[string]int {
		text, err := os.ReadFile(feed.Name())
		must(t, err)
		counts := map[string]int{}
		for text := range strings.Lines(string(text)) {
			var line struct{ Method, Key, Outcome string }
			if json.Unmarshal([]byte(text), &line) == nil && line.Outcome == "ok" {
				counts[line.Method+" "+line.Key]++
			}
		}
		return counts
	}
	var calls []string
	call := func() {
		client, err := c.Client()
		must(t, err)
		defer client.Close()
		for range 20 {
			key := fmt.Sprint("patient/", len(calls), "/dose")
			eventually(t, "a put", func() bool { _, err := client.Put(patiently(t), key, "20 mg"); return err == nil })
			eventually(t, "a get", func() bool { _, err := client.Get(patiently(t), key); return err == nil })
			calls = append(calls, "Put "+key, "Range "+key)
		}
	}
	awaitAll := func() {
		eventually(t, "every call to be printed", func() bool {
			counts := fed()
			for _, call := range calls {
				if counts[call] == 0 {
					return false
				}
			}
			return true
		})
	}

	call()
	follower := follow()
	awaitAll()
	must(t, follower.Process.Signal(syscall.SIGTERM))
	must(t, follower.Wait())
	before := fed()
	call()
	follower = follow()
	awaitAll()
	for call, count := range fed() {
		if slices.Contains(calls, call) && before[call] > 0 && count != before[call] {
			t.Errorf("%s was printed again after a clean stop", call)
		}
	}

	leader, err := c.Leader()
	must(t, err)
	call()
	cluster.Nodes{leader}.Kill()
	call()
	must(t, follower.Process.Kill())
	must(t, cluster.Nodes{leader}.Start())
	must(t, c.AwaitHealthy())
	follow()
	call()
	awaitAll()
	c.Keepers().Kill()
	must(t, c.Keepers().Start())
	must(t, c.AwaitHealthy())
	call()
	awaitAll()

	// A cursor that does not fit is refused, or it would skip calls.
	text, err := os.ReadFile(cursor)
	must(t, err)
	for _, edit := range [][2]string{{`"next_page":`, `"next_page":99`}, {`"link":"`, `"link":"00`}, {`"cluster":"`, `"cluster":"0`}, {`{`, `[`}} {
		other := filepath.Join(folder, "other")
		must(t, os.WriteFile(other, []byte(strings.ReplaceAll(string(text), edit[0], edit[1])), 0o600))
		if output, err := commandIn(bundle, "audit", "--follow", "--cursor", other).Output(); err == nil || len(output) > 0 {
			t.Errorf("with %s in the cursor: %v: %s", edit[1], err, output)
		}
	}
}
