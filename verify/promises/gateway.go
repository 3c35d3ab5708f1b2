package main

// The recorded clients speak JSON, or compress their requests.

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/protoadapt"
)

// gateways is nil while all calls are plain gRPC.
var gateways atomic.Pointer[[]*http.Client]

// inEveryForm sends a third of a script's requests as JSON over HTTP/1.1, a third over HTTP/2, and the rest with gzip.
func inEveryForm(script func(*run)) func(*run) {
	return func(r *run) {
		gateways.Store(&[]*http.Client{r.httpClient(false), r.httpClient(true)})
		script(r)
	}
}

func (c *cluster) httpClient(http2 bool) *http.Client {
	keepalive := &http.HTTP2Config{SendPingTimeout: seconds(2), PingTimeout: seconds(3)}
	return &http.Client{Timeout: seconds(10), Transport: &http.Transport{
		TLSClientConfig: c.clientTLS(), ForceAttemptHTTP2: http2, HTTP2: keepalive, MaxConnsPerHost: 50, MaxIdleConnsPerHost: 50,
	}}
}

func inAnyForm(ctx context.Context, method string, request, reply any, to *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	clients := gateways.Load()
	if _, isCompact := request.(*etcdserverpb.CompactionRequest); clients == nil || isCompact || !strings.Contains(method, ".KV/") {
		return invoke(ctx, method, request, reply, to, options...)
	}
	form := rand.IntN(len(*clients) + 1)
	if form == len(*clients) {
		return invoke(ctx, method, request, reply, to, append(options, grpc.UseCompressor(gzip.Name))...)
	}
	url := "https://" + path.Base(to.Target()) + "/v3/kv/" + strings.ToLower(path.Base(method))
	body := checked(protojson.Marshal(protoadapt.MessageV2Of(request.(protoadapt.MessageV1))))
	post := checked(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(body)))
	headers, _ := metadata.FromOutgoingContext(ctx)
	for name, values := range headers {
		post.Header.Set(name, values[0])
	}
	response, err := (*clients)[form].Do(post)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return grpcstatus.Error(codes.Unavailable, "error reading from server: "+err.Error())
	}
	if response.StatusCode != http.StatusOK {
		var refusal struct {
			Code    codes.Code
			Message string
		}
		must(json.Unmarshal(body, &refusal))
		return grpcstatus.Error(refusal.Code, refusal.Message)
	}
	must(protojson.Unmarshal(body, protoadapt.MessageV2Of(reply.(protoadapt.MessageV1))))
	return nil
}
