package importing

import (
	"context"
	"io"
	"net"
	"path"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"blindlog/verify/cluster"
)

// laggingMember passes calls on to etcd. It lists no lease unless the last range was its own, for which it had to catch up.
func laggingMember(t *testing.T, etcd *grpc.ClientConn, lastToRead *atomic.Value) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address = listener.Addr().String()
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, near grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(near)
		if path.Base(method) == "Range" {
			lastToRead.Store(address)
		} else if path.Base(method) == "LeaseLeases" && lastToRead.Load() != address {
			return near.SendMsg(&emptypb.Empty{})
		}
		far, err := etcd.NewStream(near.Context(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			pass(near.RecvMsg, far.SendMsg)
			far.CloseSend()
		}()
		return pass(far.RecvMsg, near.SendMsg)
	}))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return address
}

func pass(receive, send func(any) error) (err error) {
	for err == nil {
		var message emptypb.Empty
		if err = receive(&message); err == nil {
			err = send(&message)
		} else if err == io.EOF {
			return nil
		}
	}
	return err
}

func TestLeasesAreListedByAMemberThatIsCurrent(t *testing.T) {
	t.Parallel()
	from := startEtcd(t)
	c, ours := startTarget(t, cluster.Options{})
	lease, err := from.Grant(bounded(t), 3600)
	must(t, err)
	put(t, from.Client, "consent/1", "", clientv3.WithLease(lease.ID))
	var lastToRead atomic.Value
	member := func() string { return laggingMember(t, from.ActiveConnection(), &lastToRead) }
	from.flags = []string{"--endpoints", member() + "," + member()}
	from.importInto(t, c, "--yes").awaitEnd(true, opened)
	persist(t, func(ctx context.Context) error { _, err := ours.KeepAliveOnce(ctx, lease.ID); return err })
}
