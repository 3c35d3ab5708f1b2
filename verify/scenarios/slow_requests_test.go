// What an operator can find out about slow requests and busy clients.

package scenarios

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

func TestSlowRequestsGetAFewLinesWithNoKeyOrValue(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	keeper := c.Keepers()[0]
	client := connect(t, c, keeper)
	_, err := client.Put(patiently(t), "first", "")
	must(t, err)
	const puts = 100
	began := time.Now()
	c.Acceptors()[:3].Freeze()
	var all sync.WaitGroup
	brief, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	for range puts {
		all.Go(func() { _, _ = client.Put(brief, "patient/ada", strings.Repeat("penicillin", 100)) })
	}
	all.Wait()
	c.Acceptors()[:3].Thaw()
	eventually(t, "every put to be counted", func() bool { count, _ := keeper.Metric("client_requests_total"); return count > puts })
	log, err := os.ReadFile(keeper.Log())
	must(t, err)
	lines := regexp.MustCompile(`slow request client="client" method="put".* request_bytes=1016 .* shard_ms=(\d+) `).FindAllSubmatch(log, -1)
	if len(lines) == 0 || len(lines) > 2*int(time.Since(began).Seconds()+2) || regexp.MustCompile("patient/ada|penicillin").Match(log) {
		t.Fatalf("the log has %d such lines:\n%s", len(lines), log)
	}
	if !slices.ContainsFunc(lines, func(line [][]byte) bool { waited, _ := strconv.Atoi(string(line[1])); return waited >= 250 }) {
		t.Errorf("the wait for the acceptors is not put down to the shard:\n%s", log)
	}
	eventually(t, "every node's free space", func() bool {
		status, _ := c.Command("status", "--json")
		return len(regexp.MustCompile(`"free_bytes": [1-9]`).FindAllString(status, -1)) >= len(c.Nodes)
	})
	for name, least := range map[string]float64{"slow_requests_total": float64(len(lines)), "client_received_bytes_total": 1000 * puts} {
		if count, err := keeper.Metric(name); err != nil || count < least {
			t.Errorf("%s is %v: %v", name, count, err)
		}
	}
}

func TestEveryQueryOfTheDashboardFindsDataInPrometheus(t *testing.T) {
	t.Parallel()
	program := cmp.Or(os.Getenv("BLINDLOG_PROMETHEUS"), filepath.Join(filepath.Dir(cluster.Binary()), "../prometheus/bin/prometheus"))
	if _, err := os.Stat(program); err != nil {
		t.Skip("run ./check with micromamba on the PATH, or set BLINDLOG_PROMETHEUS")
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../docs/dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	alerts, err := filepath.Abs("../../docs/alerts.yml")
	must(t, err)

	c, folder := cluster.ForTest(t, cluster.Options{Direct: true}), t.TempDir()
	var targets []string
	for _, node := range c.Nodes {
		targets = append(targets, strconv.Quote(node.Monitor))
	}
	must(t, os.WriteFile(filepath.Join(folder, "prometheus.yml"), fmt.Appendf(nil,
		"rule_files: [%q]\nscrape_configs: [{job_name: blindlog, scrape_interval: 2s, static_configs: [{targets: [%s]}]}]\n",
		alerts, strings.Join(targets, ", ")), 0o600))
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	server := exec.Command(program, "--web.listen-address="+address, "--log.level=warn")
	server.Dir, server.Stderr, server.SysProcAttr = folder, t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Process.Kill(); _ = server.Wait() })

	client, queries := connect(t, c, c.Keepers()[0]), 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries++
			query := url.Values{"query": {strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")}}
			eventually(t, "a number from "+target.Expr, func() bool {
				_, _ = client.Put(patiently(t), "dose", "20 mg")
				_, _ = client.Get(patiently(t), "dose")
				response, err := http.PostForm("http://"+address+"/api/v1/query", query)
				if err != nil {
					return false
				}
				defer response.Body.Close()
				var answer struct {
					Data struct{ Result []struct{ Value [2]any } }
				}
				_ = json.NewDecoder(response.Body).Decode(&answer)
				for _, series := range answer.Data.Result {
					if series.Value[1] != "NaN" {
						return true
					}
				}
				return false
			})
		}
	}
	if queries == 0 {
		t.Error("the dashboard has no query")
	}
}
