// Package keepers connects etcd's own client to blindlog, so that each write is applied once.
package keepers

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An id is remembered for ten minutes, so the tries must end well before that.
const patience, tryTimeout = 5 * time.Minute, 10 * time.Second

// Connect reads the variables that etcdctl does.
func Connect() (*clientv3.Client, error) {
	identity, err := transport.TLSInfo{
		TrustedCAFile: os.Getenv("ETCDCTL_CACERT"),
		CertFile:      os.Getenv("ETCDCTL_CERT"),
		KeyFile:       os.Getenv("ETCDCTL_KEY"),
	}.ClientConfig()
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{
		Endpoints:   strings.Split(os.Getenv("ETCDCTL_ENDPOINTS"), ","),
		TLS:         identity,
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(once)},
	})
}

// once gives a call an id, and sends it until it is answered. Keepers ignore the id of a read.
func once(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// It carries its time, so a try that comes too late is refused.
	id := uuid.Must(uuid.NewV7()).String()
	ctx, stop := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", id), patience)
	defer stop()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		err := invoke(try, method, request, reply, conn, options...)
		cancel()
		if !isPassing(status.Convert(err)) {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			// Not as a gRPC status, or the library might start over, with a new id.
			return fmt.Errorf("the outcome is unknown: %w, after %v", ctx.Err(), err)
		}
	}
}

func isPassing(answer *status.Status) bool {
	switch answer.Code() {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal, codes.Unknown:
		return true
	}
	return strings.Contains(answer.Message(), "too many request")
}
