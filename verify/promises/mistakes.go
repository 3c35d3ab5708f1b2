package main

// Scenarios in which a caller or an operator makes an everyday mistake.

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Callers who go by HTTP's status send puts, as to etcd's JSON gateway, its v2 API or a gRPC-Web proxy.
// A put must be saved if it looks like a success, and only then.
func notGRPC(r *run) {
	const key, json = "own/plain", `{"key": "b3duL3BsYWlu", "value": "dg=="}`
	message := checked((&pb.PutRequest{Key: []byte(key), Value: []byte("v")}).Marshal())
	framed := string(append([]byte{0, 0, 0, 0, byte(len(message))}, message...))
	requests := []struct{ method, path, contentType, body string }{
		{"POST", "/v3/kv/put", "application/json", json},
		{"POST", "/v3/kv/put", "application/x-www-form-urlencoded", json},
		{"POST", "/v3/kv/put", "", json},
		{"POST", "/v3/kv/put", "application/grpc", json},
		{"POST", "/v3/kv/put", "application/json", json + strings.Repeat(" ", 1<<20)},
		{"PUT", "/v2/keys/own/plain", "application/x-www-form-urlencoded", "value=v"},
		{"GET", "/v3/kv/put", "application/json", json},
		{"POST", "/v3/kv/put", "application/json", json[:len(json)-1]},
		{"POST", "/v3/kv/put", "application/json", `{"key": "own/plain", "value": "v"}`},
		{"POST", "/v3/kv/put", "application/json", ""},
		{"HEAD", "/", "", ""},
		{"POST", "/etcdserverpb.KV/Put", "application/json", json},
		{"POST", "/etcdserverpb.KV/Put", "application/grpc+json", json},
		{"POST", "/etcdserverpb.KV/Put", "application/grpc", json},
		{"POST", "/etcdserverpb.KV/Put", "application/grpc", ""},
		{"POST", "/etcdserverpb.KV/Put", "application/grpc-web+proto", framed},
		{"POST", "/etcdserverpb.KV/Put", "application/proto", string(message)},
		{"POST", "/etcdserverpb.Watch/Watch", "application/grpc", json},
		{"POST", "/etcdserverpb.KV/Save", "application/grpc", framed},
		{"PUT", "/etcdserverpb.KV/Put", "application/grpc", framed},
	}
	keeper := r.keepers().any()
	for _, way := range []string{"https with HTTP/2", "https with HTTP/1.1", "http with HTTP/1.1"} {
		client, kv := r.httpClient(strings.HasSuffix(way, "2")), r.load.at(keeper).caller().kv
		for _, it := range requests {
			request := checked(http.NewRequest(it.method, fmt.Sprintf("%s://%s%s", strings.Fields(way)[0], clientAddress(keeper.host), it.path), strings.NewReader(it.body)))
			request.Header.Set("Content-Type", it.contentType)
			response, err := client.Do(request)
			outcome := fmt.Sprint(err)
			if err == nil {
				text, _ := io.ReadAll(response.Body)
				response.Body.Close()
				outcome = fmt.Sprintf("%s %.80s", response.Status, bytes.TrimSpace(text))
			}
			var saved int64
			if err == nil && response.StatusCode < 400 {
				saved = 1
			}
			mayBeSaved := it.path == "/v3/kv/put" && it.contentType != "application/grpc" && strings.HasPrefix(way, "https") && strings.TrimSpace(it.body) == json
			r.judge("L16", (saved == 0 || mayBeSaved) && hasCount(kv, key, saved), "%s %s as %q, by %s: %s", it.method, it.path, it.contentType, way, outcome)
			await(patience, 0.1, func() bool { _, err := transact(kv, do(deleteOp(key))); return err == nil })
		}
	}
}

// Edits that would cost history or refuse writes are made with no terminal. The clients' record then
// shows whether any old revision has gone.
func slips(r *run) {
	good := read(r.config())
	tuned := func(line string) string { return strings.Replace(good, "\n[tuning]\n", "\n[tuning]\n"+line+"\n", 1) }
	unchanged := func(what string) {
		write(r.config(), good)
		output, ok := r.command(40, "fetch")
		r.judge("O11", ok && read(r.config()) == good, "after %s, the committed file is the old one: %.100s", what, output)
	}
	r.command(40, "fetch")
	good = read(r.config())
	sleep(3)
	for _, line := range []string{`history_age = "1s"`, `history_bytes = "8KiB"`, `quota_bytes = "1MiB"`, `reserve_bytes = "100TB"`} {
		for _, command := range [][]string{{"apply"}, {"redeal"}, {"site-key", "add"}, {"cert", "revoke", "clinic"}} {
			write(r.config(), tuned(line))
			output, ok := r.command(40, command...)
			r.judge("O11", !ok && strings.Contains(output, "--yes"), "%v with %s: %.200s", command, line, output)
			unchanged(fmt.Sprint(command, " with ", line))
		}
		write(r.config(), tuned(line))
		r.command(40, "apply", "--dry-run", "--yes")
		unchanged("a dry run with " + line)
	}
	for _, text := range []string{
		tuned(`quota_bytes = 500`), tuned(`history_bytes = 64`), tuned(`history_age = "6m"`), tuned(`history_age = 7`),
		strings.Replace(good, `"k/0/"`, `"k/*"`, 1),
	} {
		require(text != good, "cluster.toml has changed its form")
		write(r.config(), text)
		output, ok := r.command(40, "apply", "--yes")
		r.judge("O11", !ok, "a value that cannot be meant: %.200s", output)
		unchanged("a value that cannot be meant")
	}
	write(r.config(), tuned(`history_age = "30days"`))
	output, ok := r.command(40, "apply")
	r.judge("O11", ok, "a longer history needs no confirmation: %.200s", output)
}
