// The JSON gateway and gzip.

package compat

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"

	"blindlog/verify/cluster"
)

type gateway struct {
	*http.Client
	url string
}

func gatewayOf(t *testing.T, c *cluster.Cluster, holder string, http2 bool) gateway {
	identity, err := c.TLS(holder)
	must(t, err)
	identity.NextProtos = nil
	transport := &http.Transport{TLSClientConfig: identity, ForceAttemptHTTP2: http2}
	t.Cleanup(transport.CloseIdleConnections)
	return gateway{&http.Client{Transport: transport}, "https://" + c.Keepers()[0].Client}
}

// open takes a method and a path, and a body in which <text> stands for that text in base64.
func (g gateway) open(t *testing.T, line, body string, headers ...string) *http.Response {
	t.Helper()
	body = regexp.MustCompile(`<[^>]*>`).ReplaceAllStringFunc(body, func(text string) string {
		return `"` + base64.StdEncoding.EncodeToString([]byte(text[1:len(text)-1])) + `"`
	})
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(bounded(t), method, g.url+path, strings.NewReader(body))
	must(t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := g.Do(request)
	must(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response
}

func (g gateway) ask(t *testing.T, line, body string, headers ...string) (int, string) {
	t.Helper()
	response := g.open(t, line, body, headers...)
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func requireSameJSON(t *testing.T, request, theirs, ours string) {
	t.Helper()
	var decoded [2]any
	for side, text := range []string{theirs, ours} {
		text = regexp.MustCompile(`"(cluster_id|member_id|raft_term)":"\d+"`).ReplaceAllString(text, `"$1":0`)
		must(t, json.Unmarshal([]byte(text), &decoded[side]))
	}
	if !reflect.DeepEqual(decoded[0], decoded[1]) {
		t.Errorf("%.200s\netcd:     %.500s\nblindlog: %.500s", request, theirs, ours)
	}
}

func TestTheGatewayAnswersAsEtcdsDoes(t *testing.T) {
	port, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	theirs := gateway{http.DefaultClient, fmt.Sprint("http://127.0.0.1:", port)}
	startEtcd(t, "--enable-grpc-gateway=true", "--listen-client-urls=unix://clients:1,"+theirs.url)
	c := cluster.ForTest(t, cluster.Options{})
	for _, http2 := range []bool{false, true} {
		ours := gatewayOf(t, c, "client", http2)
		var watches [2]*bufio.Reader
		for side, g := range []gateway{theirs, ours} {
			watches[side] = bufio.NewReader(g.open(t, "POST /v3/watch", `{"create_request": {"key": <w>, "prev_kv": true}}`).Body)
		}
		requireSameLine := func() {
			a, _ := watches[0].ReadString('\n')
			b, _ := watches[1].ReadString('\n')
			requireSameJSON(t, "a watch", a, b)
		}
		requireSameLine()
		for _, step := range [][2]string{
			{"v3/kv/put", `{"key": <w>, "value": <1>}`},
			{"v3/kv/put", `{"key": <a>, "value": <ada>, "unknown": [1]}`},
			{"v3beta/kv/put", `{"key": <a>, "value": <ann>, "prevKv": true}`},
			{"v3/kv/put", `{"key": <b>, "value": <` + strings.Repeat("large", 200_000) + `>}`},
			{"v3/kv/range", `{"key": <a>, "rangeEnd": <c>, "sort_order": "DESCEND", "sort_target": 0}`},
			{"v3/kv/range", `{"key": <a>, "range_end": <c>, "limit": 1, "revision": "5"}`},
			{"v3/kv/range", `{"key": <a>, "range_end": null, "limit": null}`},
			{"v3/kv/range", `{"key": <a>, "revision": 999}`},
			{"v3/kv/range", ``},
			{"v3/kv/txn", `{"compare": [{"key": <a>, "target": "CREATE", "result": "GREATER", "createRevision": "0"}],
				"success": [{"requestPut": {"key": <c>}}, {"request_range": {"key": <c>}}]}`},
			{"v3/kv/deleterange", `{"key": <w>, "prev_kv": true}`},
			{"v3/lease/grant", `{"ID": 7, "TTL": "6000"}`},
			{"v3/lease/keepalive", `{"ID": "7"}`},
			{"v3/lock/lock", `{"name": <l>, "lease": 7}`},
			{"v3/election/leader", `{"name": <l>}`},
			{"v3/lease/leases", `{}`},
			{"v3/kv/lease/revoke", `{"ID": 7}`},
			{"v3/lease/timetolive", `{"ID": 7}`},
			{"v3/kv/compaction", `{"revision": 3, "physical": true}`},
			{"v3/kv/range", `{"key": <a>, "revision": 2}`},
		} {
			wanted, a := theirs.ask(t, "POST /"+step[0], step[1])
			status, b := ours.ask(t, "POST /"+step[0], step[1])
			if requireSameJSON(t, step[1], a, b); status != wanted {
				t.Errorf("%.200s: HTTP's status is %d, and etcd's %d", step[1], status, wanted)
			}
			if strings.Contains(step[1], "<w>") {
				requireSameLine()
			}
		}
	}
}

func TestTheGatewayKeepsRightsAndRefusesBadInput(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	admin := table{"name": "client", "read": []string{""}, "write": []string{""}, "admin": true}
	admit(t, c, admin, table{"name": "ward", "read": []string{"r/"}})
	command(t, c, "cert", "issue", "ward")
	const put, once = "POST /v3/kv/put", "Grpc-Metadata-Blindlog-Request-Id: 7"
	var watches []*http.Response
	for _, http2 := range []bool{false, true} {
		all, ward := gatewayOf(t, c, "client", http2), gatewayOf(t, c, "ward", http2)
		for _, step := range []struct {
			by                 gateway
			line, body, header string
			status             int
			words              string
		}{
			{all, put, `{"key": <r/1>}`, once, 200, `"revision":"2"`},
			{all, put, "\ufeff{\"key\": <r/1>}\r\n", once, 200, `"revision":"2"`},
			{ward, put, `{"key": <r/1>}`, "", 403, "permission denied"},
			{ward, "POST /v3/kv/range", `{"key": <s>}`, "", 403, "permission denied"},
			{ward, "POST /v3/maintenance/status", `{}`, "", 403, "permission denied"},
			{all, put, `{"key": <k>}`, "Origin: https://example.com", 403, "web pages"},
			{all, put, `{"key": "not base64!"}`, "", 400, "base64"},
			{all, put, `{"key": <k>`, "", 400, "JSON"},
			{all, put, `{"key": <k>} {"key": <l>}`, "", 400, "one object"},
			{all, put, `{"key": <k>, "value": <` + strings.Repeat("v", 4<<20) + `>}`, "", 400, "too large"},
			{all, "POST /v3/kv/txn", strings.Repeat(`{"success": [{"request_txn": `, 10_000), "", 400, "JSON"},
			{all, "POST /v3/maintenance/status", "", "", 200, `"dbSize"`},
			{all, "POST /v3/cluster/member/list", "{}", "", 200, `"clientURLs"`},
			{ward, "GET /health", "", "", 200, `"health":"true"`},
			{ward, "GET /version", "", "", 200, `"etcdserver":"3.`},
			{ward, "POST /v3/kv/range", `{"key": <r/1>}`, "", 200, `"revision":"2"`},
		} {
			headers := strings.FieldsFunc(step.header, func(r rune) bool { return r == '\n' })
			if status, text := step.by.ask(t, step.line, step.body, headers...); status != step.status || !strings.Contains(text, step.words) {
				t.Errorf("%s %.100s: %d %s", step.line, step.body, status, text)
			}
		}
		watches = append(watches, ward.open(t, "POST /v3/watch", `{"create_request": {"key": <r/1>}}`))
	}
	admit(t, c, admin)
	gatewayOf(t, c, "client", false).ask(t, put, `{"key": <r/1>}`)
	for _, watch := range watches {
		if text, _ := io.ReadAll(watch.Body); strings.Contains(string(text), "events") || watch.Request.Context().Err() != nil {
			t.Errorf("a watch outlived its client's rights: %s", text)
		}
	}
	c.Acceptors().Kill()
	cluster.OutlastReadLeases()
	if status, text := gatewayOf(t, c, "client", false).ask(t, "GET /health", ""); status != 503 {
		t.Errorf("with no acceptors, /health says %d %s", status, text)
	}
}

func TestCompressedRequests(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	connection := connect(t, c, c.Keepers()[0]).ActiveConnection()
	options := append([]grpc.CallOption{grpc.UseCompressor(gzip.Name)}, patient...)
	key, value := []byte("k"), strings.Repeat("compressible", 100_000)
	_, err := pb.NewKVClient(connection).Put(bounded(t), &pb.PutRequest{Key: key, Value: []byte(value)}, options...)
	must(t, err)
	_, err = pb.NewKVClient(connection).Put(bounded(t), &pb.PutRequest{Key: key, Value: make([]byte, 64<<20)}, options...)
	if err == nil || !strings.Contains(err.Error(), "larger than max") {
		t.Errorf("a put that inflates past the limit: %v", err)
	}
	watch, err := pb.NewWatchClient(connection).Watch(bounded(t), options...)
	must(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: 1}}
	must(t, watch.Send(&pb.WatchRequest{RequestUnion: create}))
	response := &pb.WatchResponse{}
	for len(response.Events) == 0 {
		response, err = watch.Recv()
		must(t, err)
	}
	if string(response.Events[0].Kv.Value) != value {
		t.Error("the value came back changed")
	}
}

// AP13
func TestARenewalThatFailsHasItsErrorsStatus(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	_, err := connect(t, c, c.Keepers()[0]).Get(bounded(t), "k")
	must(t, err)
	c.Acceptors().Kill()
	cluster.OutlastReadLeases()
	if status, text := gatewayOf(t, c, "client", false).ask(t, "POST /v3/lease/keepalive", `{"ID": 7}`); status != 503 {
		t.Errorf("with no acceptors, a renewal got %d %s", status, text)
	}
}

func TestAJSONCallEndsAtItsGrpcTimeout(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	_, err := connect(t, c, c.Keepers()[0]).Get(bounded(t), "k")
	must(t, err)
	gateway := gatewayOf(t, c, "client", false)
	if status, text := gateway.ask(t, "POST /v3/lock/lock", `{"name": "bA=="}`); status != 200 {
		t.Fatalf("a free lock got %d %s", status, text)
	}
	if status, text := gateway.ask(t, "POST /v3/lock/lock", `{"name": "bA=="}`, "Grpc-Timeout: 200m"); status != 504 {
		t.Errorf("a lock that is held got %d %s", status, text)
	}
	if _, text := gateway.ask(t, "POST /v3/watch", `{"create_request": {"key": "aw=="}}`, "Grpc-Timeout: 1S"); !strings.Contains(text, "deadline exceeded") {
		t.Error("a watch got", text)
	}
}

// UD2: the refusal races the request's body inside the keeper.
func TestAJSONWatchThatIsRefusedAtOnceIsToldWhy(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	_, err := connect(t, c, c.Keepers()[0]).Get(bounded(t), "k")
	must(t, err)
	gateway := gatewayOf(t, c, "client", false)
	for range 300 {
		if status, text := gateway.ask(t, "POST /v3/watch", `{"create_request": {"key": "aw=="}}`, "Grpc-Metadata-Blindlog-Shard: 9"); status != 400 {
			t.Fatalf("a watch of a shard that does not exist got %d %s", status, text)
		}
	}
}

// UD3
func TestARevokedJSONClientDoesNotPassForTheProxy(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	admin := table{"name": "client", "read": []string{""}, "write": []string{""}, "admin": true}
	admit(t, c, admin, table{"name": "ward", "read": []string{""}})
	command(t, c, "cert", "issue", "ward")
	command(t, c, "cert", "revoke", "ward", "--yes")
	const probe = `{"create_request": {"key": <__lostleader>, "start_revision": "9223372036854775805"}}`
	if status, text := gatewayOf(t, c, "ward", false).ask(t, "POST /v3/watch", probe, "Grpc-Metadata-Blindlog-Shard: 9"); status != 403 {
		t.Errorf("the probe got %d %s", status, text)
	}
}

// RV8
func TestEveryKeeperListsTheAlarmWhenAcceptorsAreFull(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	c.Acceptors().Kill()
	must(t, c.Acceptors().Retune(map[string]any{"reserve_bytes": "1PB"}))
	must(t, c.Acceptors().Start())
	for _, keeper := range c.Keepers() {
		for client, ctx := connect(t, c, keeper), bounded(t); ; time.Sleep(50 * time.Millisecond) {
			if listed, err := client.AlarmList(ctx); err == nil && len(listed.Alarms) > 0 {
				break
			} else if ctx.Err() != nil {
				t.Fatalf("%s lists no alarm", keeper)
			}
		}
	}
}
