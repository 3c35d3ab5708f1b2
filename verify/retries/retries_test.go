// Package retries runs the feeds of examples/clients, on the real libraries, while keepers are killed.
package retries

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// The first run fetches each library.
const installPatience = 5 * time.Minute

type feed struct {
	library string
	input   io.Closer
	count   atomic.Int64
	told    map[string]int64 // each key's revision; read it after ended
	ended   chan error
}

func TestNoLibraryDoublesOrLosesAWriteWhileKeepersAreKilled(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var feeds []*feed
	for _, library := range []string{"go", "python", "asyncio", "java", "node"} {
		feed, err := start(c, library)
		must(err)
		defer feed.input.Close()
		feeds = append(feeds, feed)
	}
	awaitWrites := func(patience time.Duration) {
		t.Helper()
		for _, feed := range feeds {
			must(feed.awaitWrites(patience))
		}
	}
	awaitWrites(installPatience)

	// While no acceptor answers, writes gather that are executed but not answered. Some of them
	// commit after their keeper has died, and a retry without an id would apply those again.
	for round := range 6 {
		victims := cluster.Nodes{c.Keepers()[round%3]}
		if round == 5 {
			victims = c.Keepers()
		}
		c.Acceptors().Freeze()
		time.Sleep(200 * time.Millisecond)
		victims.Kill()
		c.Acceptors().Thaw()
		must(errors.Join(victims.Start(), c.AwaitHealthy()))
		awaitWrites(cluster.Patience)
	}

	// Its connections stay open, so only the deadline of each try tells a client to go elsewhere.
	leader, err := c.Leader()
	must(err)
	cluster.Nodes{leader}.Freeze()
	time.Sleep(200 * time.Millisecond)
	for _, feed := range feeds {
		feed.input.Close()
	}

	client, err := c.Client(c.Keepers().Except(leader)...)
	must(err)
	defer client.Close()
	for _, feed := range feeds {
		must(feed.end())
		ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
		stored, err := client.Get(ctx, "feed/"+feed.library+"/", clientv3.WithPrefix())
		cancel()
		must(err)
		doubled, mistold := 0, 0
		for _, record := range stored.Kvs {
			if record.Version != 1 {
				doubled++
			} else if record.ModRevision != feed.told[string(record.Key)] {
				mistold++
			}
		}
		t.Logf("%s: %d writes, %d stored, %d doubled, %d told another revision", feed.library, len(feed.told), len(stored.Kvs), doubled, mistold)
		if doubled+mistold > 0 || len(stored.Kvs) != len(feed.told) {
			t.Fail()
		}
	}
}

func variables(c *cluster.Cluster, endpoints ...string) []string {
	return append(os.Environ(), "ETCDCTL_ENDPOINTS="+strings.Join(endpoints, ","), "ETCDCTL_CACERT="+c.PKI("ca.pem"),
		"ETCDCTL_CERT="+c.PKI("client.pem"), "ETCDCTL_KEY="+c.PKI("client-key.pem"))
}

func start(c *cluster.Cluster, library string) (*feed, error) {
	var endpoints []string
	for _, keeper := range c.Keepers() {
		endpoints = append(endpoints, "https://"+keeper.Client)
	}
	program := exec.Command("../../examples/clients/run", library+"-feed")
	program.Env = variables(c, endpoints...)
	program.Stderr = os.Stderr
	input, inputErr := program.StdinPipe()
	output, outputErr := program.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, program.Start()); err != nil {
		return nil, err
	}
	f := &feed{library: library, input: input, told: map[string]int64{}, ended: make(chan error, 1)}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var key string
			var revision int64
			// Maven puts colour codes before the first line.
			if _, line, found := strings.Cut(lines.Text(), "feed/"); found {
				fmt.Sscan(line, &key, &revision)
				f.told["feed/"+key] = revision
				f.count.Add(1)
			}
		}
		f.ended <- program.Wait()
	}()
	return f, nil
}

// end fails if any write was left without an answer.
func (f *feed) end() error {
	f.input.Close()
	select {
	case err := <-f.ended:
		return err
	case <-time.After(cluster.Patience):
		return fmt.Errorf("the %s feed does not end", f.library)
	}
}

func (f *feed) awaitWrites(patience time.Duration) error {
	for due, deadline := f.count.Load()+100, time.After(patience); f.count.Load() < due; {
		select {
		case err := <-f.ended:
			return fmt.Errorf("the %s feed ended early: %v", f.library, err)
		case <-deadline:
			return fmt.Errorf("the %s feed saves nothing", f.library)
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}
