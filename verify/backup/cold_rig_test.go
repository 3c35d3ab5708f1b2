package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"blindlog/verify/cluster"
)

// By role: how many acceptors' shares of the values a node holds, and so its `hot_bytes` in MiB.
var shares = map[any]int64{"acceptor": 1, "keeper": 3}

type coldSite struct {
	site
	// Their buckets have really lost values, for which they may be named.
	harmed cluster.Nodes
}

// startColdSite has small files, a short history and a quick scrub.
func startColdSite(t *testing.T, options cluster.Options) *coldSite {
	options.Tuning = map[string]any{
		"segment_bytes": "384KiB", "history_age": "1s", "log_bytes_floor": "4MiB", "scrub_interval": "1s",
		"reserve_bytes": "16MiB",
	}
	if options.ColdStorage {
		options.Tuning["hot_bytes"], options.Tuning["cache_bytes"] = "1MiB", "64KiB"
	}
	return &coldSite{site: startSite(t, options)}
}

// setColdStorage gives each node PLACE/NAME, or with no place turns cold storage off.
func (s *coldSite) setColdStorage(place string) {
	var config map[string]any
	text, err := os.ReadFile(s.Config())
	must(s.t, errors.Join(err, toml.Unmarshal(text, &config)))
	companies := map[any]any{}
	for _, zone := range config["zone"].([]any) {
		zone := zone.(map[string]any)
		if companies[zone["name"]] = zone["provider"]; zone["provider"] == nil {
			companies[zone["name"]] = zone["name"]
		}
	}
	for _, node := range config["node"].([]any) {
		node := node.(map[string]any)
		delete(node, "cold_storage")
		delete(node, "cold_storage_company")
		if place != "" {
			node["cold_storage"] = fmt.Sprint(place, "/", node["name"])
			node["cold_storage_company"], node["hot_bytes"] = companies[node["zone"]], fmt.Sprint(shares[node["role"]], "MiB")
		}
	}
	config["pretend_buckets"] = true
	text, err = toml.Marshal(config)
	must(s.t, errors.Join(err, os.WriteFile(s.Config(), text, 0o644)))
	s.run("apply", "--yes").succeeds("")
}

type nodeReport struct {
	Name, Role, State  string
	ColdBytes          *int64 `json:"cold_bytes"`
	Offences, Warnings []string
}

func isInService(it nodeReport) bool {
	return slices.Contains([]string{"voting", "leader", "standby"}, it.State)
}

// awaitNodes waits until `status` shows each of these as wanted. No other may be taken for a liar meanwhile.
func (s *coldSite) awaitNodes(nodes cluster.Nodes, what string, wanted func(*cluster.Node, nodeReport) bool) {
	s.t.Helper()
	await(s.t, func() error {
		var report struct{ Nodes []nodeReport }
		output, _ := s.Command("status", "--json")
		if err := json.Unmarshal([]byte(output[max(0, strings.Index(output, "{")):]), &report); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		for _, it := range report.Nodes {
			isHarmed := slices.ContainsFunc(s.harmed, func(n *cluster.Node) bool { return n.Name == it.Name })
			if isHarmed && slices.Equal(it.Offences, []string{"missing-shares"}) {
				it.Warnings = slices.DeleteFunc(it.Warnings, func(it string) bool { return strings.Contains(it, "lacks shares") })
			} else if len(it.Offences) > 0 {
				s.t.Fatalf("%s is accused: %v", it.Name, it.Offences)
			}
			for _, n := range nodes {
				if n.Name == it.Name && !wanted(n, it) {
					return fmt.Errorf("%s never %s: %+v, with %d bytes of values", n, what, it, localBytes(n))
				}
			}
		}
		return nil
	})
}

// awaitCold waits until each node is well, and has most of its values in its bucket.
func (s *coldSite) awaitCold() {
	s.t.Helper()
	s.awaitNodes(s.Nodes, "moved its values", func(n *cluster.Node, it nodeReport) bool {
		isWell := isInService(it) && len(it.Warnings) == 0
		hotBytes := shares[n.Role] << 20
		return isWell && it.ColdBytes != nil && *it.ColdBytes > 2*hotBytes && localBytes(n) <= hotBytes
	})
}

func (s *coldSite) awaitWarning(nodes cluster.Nodes, text string) {
	s.t.Helper()
	s.awaitNodes(nodes, "said "+text, func(_ *cluster.Node, it nodeReport) bool {
		warnings := strings.Join(it.Warnings, "; ")
		if strings.Contains(warnings, "damaged") {
			s.t.Fatalf("%s takes values for lost: %s", it.Name, warnings)
		}
		return strings.Contains(warnings, text)
	})
}

// loseKeepers leaves the records nowhere but at the acceptors.
func (s *coldSite) loseKeepers() {
	must(s.t, errors.Join(s.Keepers().Wipe(), s.Keepers().Start(), s.AwaitHealthy()))
}

func localBytes(n *cluster.Node) (bytes int64) {
	for _, size := range filesBelow(n.Data(), ".values", ".cold") {
		bytes += size
	}
	return bytes
}

// filesBelow gives the sizes, by path, of the files that have one of these in their names.
func filesBelow(folder string, parts ...string) map[string]int64 {
	files := map[string]int64{}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		for _, part := range parts {
			if err == nil && !entry.IsDir() && strings.Contains(entry.Name(), part) {
				if info, err := entry.Info(); err == nil {
					files[path] = info.Size()
				}
			}
		}
		return nil
	})
	return files
}

// awaitOneObjectForEachStub holds the folders below place against the nodes' disks.
func (s *coldSite) awaitOneObjectForEachStub(place string) {
	s.t.Helper()
	await(s.t, func() error {
		for _, n := range s.Nodes {
			objects, stubs := filesBelow(filepath.Join(place, n.Name), ".cold"), filesBelow(n.Data(), ".cold")
			if len(objects) != len(stubs) {
				return fmt.Errorf("%s has %d objects for %d stubs", n, len(objects), len(stubs))
			}
		}
		return nil
	})
}

// A valve passes connections on to the S3 server. While it is shut it takes them, and says nothing.
type valve struct {
	sync.RWMutex
	address string
}

func openValve(t *testing.T, server string) *valve {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	v := &valve{address: listener.Addr().String()}
	pump := func(from, to net.Conn) {
		defer to.Close()
		_, _ = io.Copy(heldWriter{v, to}, from)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", server)
			if err != nil {
				near.Close()
				continue
			}
			go pump(near, far)
			go pump(far, near)
		}
	}()
	return v
}

type heldWriter struct {
	valve *valve
	to    io.Writer
}

func (w heldWriter) Write(bytes []byte) (int, error) {
	w.valve.RLock()
	w.valve.RUnlock()
	return w.to.Write(bytes)
}
