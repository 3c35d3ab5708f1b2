// Package keepers connects etcd's own client to blindlog, so that each write is applied once.
package keepers

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An id is remembered for ten minutes, so the tries must end well before that.
const patience, tryTimeout = 5 * time.Minute, 10 * time.Second

// A lease of 15 s is renewed after 5, and then has time for another keeper.
const renewalTimeout = 5 * time.Second

// UNKNOWN is the code of some broken connections, but also of an election's answers, and of any through etcd's proxy.
var (
	passingText = regexp.MustCompile(`too many request|request timed out|etcdserver: no leader`)
	answerText  = regexp.MustCompile(`etcdserver:|election:|mutex:|"leader" field`)
)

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
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(once), grpc.WithChainStreamInterceptor(timeRenewals)},
		// The library gives up a lease whose first renewal takes longer, whatever its TTL.
		DialTimeout: 4 * renewalTimeout,
		// Only pings tell a watch or a waiting lock that its keeper has frozen.
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 5 * time.Second,
		MaxCallSendMsgSize:   33 << 20,
	})
}

// once gives a call an id, and sends it until it is answered. Keepers ignore the id of a read.
func once(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	limited, waits := context.WithTimeout, strings.HasSuffix(method, "/Lock") || strings.HasSuffix(method, "/Campaign")
	if waits {
		// It may wait for days, and a try that ends gives up its place in the queue.
		limited = func(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
			return context.WithCancel(ctx)
		}
	}
	ctx, stop := limited(ctx, patience)
	defer stop()
	named, namedAt, timeout := withID(ctx), time.Now(), tryTimeout
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		try, cancel := limited(named, timeout)
		err := invoke(try, method, request, reply, conn, options...)
		cancel()
		if !isPassing(status.Convert(err)) {
			return err
		}
		if conn.GetState() == connectivity.Shutdown {
			// The client was closed, so no try can be answered.
			stop()
		}
		if status.Code(err) == codes.DeadlineExceeded {
			// It may be too large to cross its link in that time.
			timeout = min(2*timeout, patience)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			// Not as a gRPC status, or the library might start over, with a new id.
			return fmt.Errorf("the outcome is unknown: %w, after %v", ctx.Err(), err)
		}
		if waits && time.Since(namedAt) > patience {
			// The id would be refused as too old. The lease still finds its key in the queue.
			named, namedAt = withID(ctx), time.Now()
		}
	}
}

func isPassing(answer *status.Status) bool {
	switch answer.Code() {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal:
		return true
	}
	return passingText.MatchString(answer.Message()) || answer.Code() == codes.Unknown && !answerText.MatchString(answer.Message())
}

// withID also repeats blindlog's metadata in the only field that `etcd grpc-proxy` forwards.
func withID(ctx context.Context) context.Context {
	if given, _ := metadata.FromOutgoingContext(ctx); given["blindlog-request-id"] == nil {
		// It carries its time, so a try that comes too late is refused.
		ctx = metadata.AppendToOutgoingContext(ctx, "blindlog-request-id", uuid.Must(uuid.NewV7()).String())
	}
	ours := url.Values{}
	all, _ := metadata.FromOutgoingContext(ctx)
	for name, values := range all {
		if strings.HasPrefix(name, "blindlog-") {
			ours[name] = values
		}
	}
	return metadata.AppendToOutgoingContext(ctx, "token", ours.Encode())
}

// timeRenewals ends a call whose renewals go unanswered. The library then makes another, at the next keeper.
func timeRenewals(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !strings.HasSuffix(method, "/LeaseKeepAlive") {
		return open(ctx, kind, conn, method, options...)
	}
	ctx, cancel := context.WithCancel(ctx)
	overdue := time.AfterFunc(renewalTimeout, cancel)
	overdue.Stop()
	call, err := open(ctx, kind, conn, method, options...)
	if err != nil {
		cancel()
		return nil, err
	}
	return &renewals{ClientStream: call, overdue: overdue}, nil
}

type renewals struct {
	grpc.ClientStream
	overdue   *time.Timer
	isWaiting atomic.Bool
}

func (r *renewals) SendMsg(request any) error {
	if !r.isWaiting.Swap(true) {
		r.overdue.Reset(renewalTimeout)
	}
	return r.ClientStream.SendMsg(request)
}

func (r *renewals) RecvMsg(answer any) error {
	err := r.ClientStream.RecvMsg(answer)
	wasOverdue := !r.overdue.Stop()
	if r.isWaiting.Swap(false) && wasOverdue && err != nil {
		// After CANCELLED, KeepAliveOnce would not try again.
		return status.Error(codes.Unavailable, "a renewal was not answered")
	}
	return err
}
