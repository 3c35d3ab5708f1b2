// A client with `stale_reads = true` reads on while no leader can confirm anything.

package scenarios

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

const chart = "patient/7/allergy"

// enrolWard saves the chart, and adds a client that may read it in an outage. Every keeper has then caught up.
func enrolWard(t *testing.T, c *cluster.Cluster) *tls.Config {
	_, err := connect(t, c, c.Keepers()[0]).Put(patiently(t), chart, "penicillin")
	must(t, err)
	enrol(t, c, map[string]any{"name": "ward", "read": []string{"patient/"}, "stale_reads": true})
	identity, err := c.TLS("ward")
	must(t, err)
	// A keeper's first probe leaves with the grant. This read is confirmed after it.
	for _, keeper := range c.Keepers() {
		_, age, err := readOnce(t, rogueConnect(t, identity, keeper), staleRange(chart))
		if err != nil || age != 0 {
			t.Fatalf("with a leader, a read is %v old: %v", age, err)
		}
	}
	return identity
}

func staleRange(key string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(key), Serializable: true}
}

// readOnce does not retry. The age is zero unless the answer says that it is stale.
func readOnce(t *testing.T, client *clientv3.Client, request *pb.RangeRequest) (*pb.RangeResponse, time.Duration, error) {
	var header metadata.MD
	response, err := pb.NewKVClient(client.ActiveConnection()).Range(patiently(t), request, grpc.Header(&header), grpc.WaitForReady(true))
	seconds, _ := strconv.Atoi(strings.Join(header.Get("blindlog-stale-seconds"), ""))
	return response, time.Duration(seconds) * time.Second, err
}

func awaitStale(t *testing.T, client *clientv3.Client) {
	t.Helper()
	eventually(t, "a stale answer", func() bool { _, age, _ := readOnce(t, client, staleRange(chart)); return age > 0 })
}

func awaitRefusal(t *testing.T, client *clientv3.Client, reason string) {
	t.Helper()
	eventually(t, reason, func() bool {
		_, _, err := readOnce(t, client, staleRange(chart))
		return err != nil && strings.Contains(err.Error(), reason)
	})
}

func TestChartsAreReadWhileTheCloudsAreUnreachable(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{0, 2} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			t.Parallel()
			c := cluster.ForTest(t, cluster.Options{Shards: shards})
			identity, keepers := enrolWard(t, c), c.Keepers()
			c.Isolate(c.Zones("provider-a", "provider-b", "provider-c"))
			cutAt := time.Now()
			for _, keeper := range keepers {
				awaitStale(t, rogueConnect(t, identity, keeper))
			}

			ward, atLeast := rogueConnect(t, identity, keepers[0]), time.Since(cutAt)-time.Second
			all := &pb.RangeRequest{Key: []byte("patient/"), RangeEnd: []byte("patient0"), Serializable: true}
			// With shards, it waits for each to be cut off.
			response, age, err := readOnce(t, ward, all)
			if err != nil || age < atLeast || len(response.Kvs) != 1 || string(response.Kvs[0].Value) != "penicillin" {
				t.Fatalf("after %v it got %v, said to be %v old: %v", atLeast, response, age, err)
			}
			web := http.Client{Transport: &http.Transport{TLSClientConfig: identity.Clone()}}
			answer, err := web.Post("https://"+keepers[0].Client+"/v3/kv/range", "application/json",
				strings.NewReader(`{"key": "cGF0aWVudC83L2FsbGVyZ3k=", "serializable": true}`))
			must(t, err)
			if answer.Body.Close(); answer.StatusCode != 200 || answer.Header.Get("blindlog-stale-seconds") == "" {
				t.Errorf("in JSON it got %v", answer)
			}

			brief, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			refusals := make(chan error)
			for _, read := range []func() error{
				func() error { _, err := ward.Get(brief, chart); return err },
				func() error { _, err := ward.Get(brief, "staff/1", clientv3.WithSerializable()); return err },
				func() error {
					_, err := connect(t, c, keepers[0]).Get(brief, chart, clientv3.WithSerializable())
					return err
				},
			} {
				go func() { refusals <- read() }()
			}
			if <-refusals == nil || <-refusals == nil || <-refusals == nil {
				t.Fatal("a read was answered that has no claim to a stale answer")
			}

			// The events outlive a crash, and the next run vouches for nothing.
			keepers[:1].Kill()
			must(t, keepers[:1].Start())
			awaitRefusal(t, ward, "has not caught up since its start")
			c.HealAndReset()
			must(t, c.AwaitHealthy())
			eventually(t, "a confirmed answer", func() bool {
				_, age, err := readOnce(t, rogueConnect(t, identity, keepers[1]), staleRange(chart))
				return err == nil && age == 0
			})
			trail, err := c.Command("audit", "--client=ward")
			must(t, err)
			if !strings.Contains(trail, `"prefix":"patient/","outcome":"stale"`) {
				t.Errorf("the trail does not mark the stale read:\n%s", trail)
			}
		})
	}
}

func TestStaleReadsEndAtTheirBoundOrWhenTheTrailHasNoRoom(t *testing.T) {
	t.Parallel()
	t.Run("age", func(t *testing.T) {
		t.Parallel()
		c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"stale_reads_age": "1s"}})
		ward := rogueConnect(t, enrolWard(t, c), c.Keepers()[0])
		c.Isolate(c.Acceptors())
		awaitRefusal(t, ward, "older than stale_reads_age")
	})
	t.Run("trail", func(t *testing.T) {
		t.Parallel()
		c := cluster.ForTest(t, cluster.Options{Tuning: map[string]any{"reserve_bytes": "16MiB", "segment_bytes": "1MiB"}})
		ward := rogueConnect(t, enrolWard(t, c), c.Keepers()[0])
		c.Isolate(c.Acceptors())
		awaitStale(t, ward)
		key, answered := "patient/"+strings.Repeat("x", 240), 0
		for ; ; answered++ {
			if _, _, err := readOnce(t, ward, staleRange(key)); err != nil && strings.Contains(err.Error(), "audit trail") {
				break
			} else if err != nil || answered > 10_000 {
				t.Fatalf("after %d answers: %v", answered, err)
			}
		}
		c.Keepers()[:1].Kill()
		c.HealAndReset()
		must(t, c.Keepers().Start())
		must(t, c.AwaitHealthy())
		if recorded := strings.Count(fmt.Sprint(outcomesInTrail(t, c)["Range "+key]), "stale"); answered == 0 || recorded < answered {
			t.Errorf("the trail has %d of %d stale reads", recorded, answered)
		}
	})
}

func TestNoCommandReportsSuccessThatACutOffKeeperCouldBelie(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	identity := enrolWard(t, c)
	leader, err := c.Leader()
	must(t, err)
	lonely := c.Keepers().Except(leader)[0]
	ward := rogueConnect(t, identity, lonely)
	c.Isolate(cluster.Nodes{lonely})
	awaitStale(t, ward)
	expectNamed := func(words ...string) {
		t.Helper()
		output, err := c.Command(words...)
		if err == nil || !strings.Contains(output, "applied it: "+lonely.Name+".") || strings.Contains(output, "No client can read") {
			t.Fatalf("%v: %s", words, output)
		}
	}
	expectNamed("cert", "revoke", "ward", "--timeout=4s")
	editConfig(t, c, func(config map[string]any) {
		clients := config["client"].([]any)
		delete(clients[len(clients)-1].(map[string]any), "stale_reads")
	})
	expectNamed("apply", "--timeout=4s")
	// No client has the right any more, which that keeper does not know.
	expectNamed("erase", "--prefix=patient/7/", "--yes", "--no-wait")
	if response, err := connect(t, c, leader).Get(patiently(t), chart); err != nil || response.Count != 0 {
		t.Fatalf("the erasure did not commit: %v, %v", response, err)
	}
	if response, _, err := readOnce(t, ward, staleRange(chart)); err != nil || response.Count != 1 {
		t.Fatalf("the commands failed for no reason: %v, %v", response, err)
	}

	c.HealAndReset()
	must(t, c.AwaitHealthy())
	rogueCommand(t, c, "erase", "--status", "--no-wait")
	rogueCommand(t, c, "apply")
	if text, err := os.ReadFile(c.Config()); err != nil || strings.Contains(string(text), "stale_reads") {
		t.Fatalf("later commands would still wait for every keeper: %v\n%s", err, text)
	}
	c.Isolate(cluster.Nodes{lonely})
	rogueCommand(t, c, "erase", "--prefix=patient/8/", "--yes", "--no-wait")
}
