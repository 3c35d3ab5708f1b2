package scenarios

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// confinement gives the environment of a node with a container's limits, and a way to set those.
func confinement(t *testing.T) (environment []string, set func(name, text string)) {
	folder := t.TempDir()
	library := filepath.Join(folder, "confined.so")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/confined.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, output)
	}
	return []string{"LD_PRELOAD=" + library, "CONFINED=" + folder}, func(name, text string) {
		must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
}

func untilDone(t *testing.T, call func(context.Context) error) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		err := call(ctx)
		if cancel(); err == nil || time.Now().After(deadline) {
			must(t, err)
			return
		}
	}
}

func TestNodesThatGetNoMoreThreadsServeAndFailOver(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	environment, set := confinement(t)
	c.Nodes.Kill()
	for _, node := range c.Nodes {
		node.Env = environment
	}
	must(t, c.Nodes.Start())
	must(t, c.AwaitHealthy())
	// A keeper has all its own threads once it answers a client.
	clients := map[*cluster.Node]*clientv3.Client{}
	for _, keeper := range c.Keepers() {
		client, err := c.Client(keeper)
		must(t, err)
		defer client.Close()
		untilDone(t, func(ctx context.Context) error { _, err := client.Put(ctx, "first", ""); return err })
		clients[keeper] = client
	}
	set("no-threads", "")

	// An answer of 6 MB is made away from the connection's thread.
	writeAndRead := func(keepers cluster.Nodes, prefix string) {
		for number := range 12 {
			untilDone(t, func(ctx context.Context) error {
				_, err := clients[keepers[number%len(keepers)]].Put(ctx, fmt.Sprint(prefix, number), strings.Repeat("v", 512<<10))
				return err
			})
		}
		for _, keeper := range keepers {
			untilDone(t, func(ctx context.Context) error {
				found, err := clients[keeper].Get(ctx, prefix, clientv3.WithPrefix())
				if err == nil && len(found.Kvs) != 12 {
					t.Fatalf("%v has %d records of 12", keeper, len(found.Kvs))
				}
				return err
			})
		}
	}
	writeAndRead(c.Keepers(), "before/")
	leader, err := c.Leader()
	must(t, err)
	cluster.Nodes{leader}.Kill()
	writeAndRead(c.Keepers().Except(leader), "after/")
	for _, node := range c.Nodes.Except(leader) {
		if node.Quit() {
			t.Errorf("%v has ended", node)
		}
	}
}

func TestANodeFitsItsContainersMemoryOrDoesNotStart(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"cache_bytes": "1GiB"}})
	environment, set := confinement(t)
	keeper := c.Keepers()[0]
	for node, megabytes := range map[*cluster.Node]int{keeper: 512, c.Acceptors()[0]: 128} {
		cluster.Nodes{node}.Kill()
		set("memory.max", fmt.Sprintln(megabytes*1e6))
		ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
		serve := exec.CommandContext(ctx, cluster.Binary(), "serve", "--config", filepath.Join(c.Dir, node.Name+".toml"), "--node", node.Name)
		serve.Env = append(os.Environ(), environment...)
		said, err := serve.CombinedOutput()
		if cancel(); err == nil || !strings.Contains(string(said), fmt.Sprintf("has %d.0 MB of memory, and this node needs at least", megabytes)) {
			t.Errorf("%v ended with %v, and said: %s", node, err, said)
		}
	}
	set("memory.max", "700000000\n")
	keeper.Env = environment
	must(t, cluster.Nodes{keeper, c.Acceptors()[0]}.Start())
	must(t, c.AwaitHealthy())
	if log, _ := os.ReadFile(keeper.Log()); !strings.Contains(string(log), "the cache takes 100.0 MB") {
		t.Errorf("%v said: %s", keeper, log)
	}
}
