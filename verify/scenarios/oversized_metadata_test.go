// Metadata beyond what HTTP/2 takes, from a client that does not heed the limit which it was told.

package scenarios

import (
	"bytes"
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"blindlog/verify/cluster"
)

// answerToMetadata calls Put on a new connection, and returns the headers of the answer.
func answerToMetadata(t *testing.T, c *cluster.Cluster, tokenBytes int) map[string]string {
	identity, err := c.TLS("client")
	must(t, err)
	identity.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", c.Keepers()[0].Client, identity)
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(cluster.Patience)))

	var block bytes.Buffer
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "keeper"}, {":path", "/etcdserverpb.KV/Put"}, {"content-type", "application/grpc"}, {"x-token", strings.Repeat("t", tokenBytes)}} {
		must(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	const frameBytes = 16 << 10
	_, err = conn.Write([]byte(http2.ClientPreface))
	must(t, err)
	frames := http2.NewFramer(conn, conn)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	must(t, frames.WriteSettings())
	must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Next(frameBytes), EndStream: true}))
	for block.Len() > 0 {
		fragment := block.Next(frameBytes)
		must(t, frames.WriteContinuation(1, block.Len() == 0, fragment))
	}
	for {
		frame, err := frames.ReadFrame()
		must(t, err)
		if headers, ok := frame.(*http2.MetaHeadersFrame); ok {
			answer := map[string]string{}
			for _, field := range headers.Fields {
				answer[field.Name] = field.Value
			}
			return answer
		}
	}
}

// K169. The first call is the control.
func TestMetadataOfOver64KiBIsRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Direct: true})
	if answer := answerToMetadata(t, c, 60_000); !strings.Contains(answer["grpc-message"], "metadata") {
		t.Fatalf("60,000 bytes got %v", answer)
	}
	answer := answerToMetadata(t, c, 70_000)
	if answer[":status"] == "431" {
		t.Fatal("the refusal is a bare 431")
	}
	if !strings.Contains(answer["grpc-message"], "metadata") {
		t.Fatalf("70,000 bytes got %v", answer)
	}
}
