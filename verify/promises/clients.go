package main

// Scenarios with a client that is costly, slow, revoked, or a stranger.

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keepDoing repeats something in the background, until the function that it returns is called.
func keepDoing(callers int, action func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				action(ctx)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

// putMany saves records in one transaction.
func (l *load) putMany(c caller, keys []string, size int) *call {
	it, request := l.newCall("many puts", keys[0]), do()
	it.puts = keys
	for _, key := range keys {
		request.Success = append(request.Success, putOp(key, value(it.id, size)))
	}
	return l.perform(c, it, func(ctx context.Context) (*pb.ResponseHeader, error) {
		response, err := c.kv.Txn(ctx, request)
		it.changed = err == nil
		return response.GetHeader(), err
	})
}

func nestedThrice(op *pb.RequestOp, width int) *pb.RequestOp {
	for range 3 {
		op = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: do(slices.Repeat([]*pb.RequestOp{op}, width)...)}}
	}
	return op
}

// Thousands of deleted keys lie between the registers. Recorded puts, deletes and reads go on among
// them, while other clients send requests that cross such keys tens of thousands of times.
func costlyRequests(r *run) {
	const keys = 8000
	l, padding := r.load, strings.Repeat("x", 200)
	key := func(i int) string { return fmt.Sprintf("%s/%05d%s", register(0, 4), i, padding) }
	emptied, bare := span{key(0), key(keys)}, span{"c/", "c0"} // in the second no key comes to life again
	for first := 0; first < keys; first += 125 {
		var batch []string
		for i := range 125 {
			batch = append(batch, key(first+i))
		}
		l.putMany(l.anyEndpoint().caller(), batch, 32)
		request := do()
		for i := range 60 {
			request.Success = append(request.Success, putOp(fmt.Sprint(bare.from, strings.Repeat(padding, 5), first+i), nil))
		}
		transact(l.anyEndpoint().caller().kv, request)
	}
	withTimeout(func(ctx context.Context) (any, error) {
		return l.anyEndpoint().caller().kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(bare.from), RangeEnd: []byte(bare.to)})
	})
	await(patience, 0.1, func() bool { return l.delete(l.anyEndpoint().caller(), emptied, false).outcome == answered })
	deleted := l.latest[0].Load()
	await(patience, 0.5, func() bool { return l.compacting.Load() > deleted })
	sleep(2)

	defer keepDoing(2, func(context.Context) {
		c, from := l.anyEndpoint().caller(), rand.IntN(keys)
		switch part := (span{key(from / 4), key(keys - rand.IntN(keys/4))}); rand.IntN(8) {
		case 0:
			l.delete(c, part, coin())
		case 1:
			l.get(c, part, &pb.RangeRequest{})
		case 2:
			l.delete(c, only(key(from)), true)
		default:
			l.put(c, key(from), 64, true)
		}
		sleep(0.05)
	})()

	scanning := func(revision int64) *pb.RequestOp {
		op := rangeOp(bare, false)
		// A plain count visits few keys. With a filter that no record passes, a range visits all.
		op.GetRequestRange().Revision, op.GetRequestRange().MaxCreateRevision = revision, 1
		return op
	}
	comparing := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{
		Key: []byte(bare.from), RangeEnd: []byte(bare.to), Target: pb.Compare_VERSION}}, 30)}
	compare := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: comparing}}
	for _, it := range []struct {
		name    string
		request func() *pb.TxnRequest
	}{
		{"reads of 27,000 scans", func() *pb.TxnRequest { return do(nestedThrice(scanning(0), 30)) }},
		{"writes with 27,000 scans", func() *pb.TxnRequest { return do(nestedThrice(scanning(0), 30), putOp("costly", nil)) }},
		{"writes with 30,000 comparisons", func() *pb.TxnRequest { return do(nestedThrice(compare, 10), putOp("costly", nil)) }},
		{"writes that scan at an old revision", func() *pb.TxnRequest {
			return do(nestedThrice(scanning(l.latest[0].Load()-50), 28), putOp("costly", nil))
		}},
	} {
		stop := keepDoing(2, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, seconds(1+4*rand.Float64()))
			defer cancel()
			_, err := l.anyEndpoint().caller().kv.Txn(ctx, it.request())
			say("one of the %s: %v", it.name, err)
			sleep(0.5)
		})
		sleep(5)
		held := r.mustServe("L9", r.keepers(), "beside %s", it.name)
		leader := r.leader()
		r.kill(leader)
		held = held && r.mustServe("L9", r.keepers().running(), "beside %s, with %s killed", it.name, leader)
		stop()
		if !held {
			r.kill(r.keepers()...)
		}
		r.settle()
	}
}

// tangledChain has so many levels of issuers, each with so many namesakes, and no authority's signature.
func tangledChain(levels, namesakes, bytes int) *tls.Certificate {
	var chain tls.Certificate
	add := func(subject, issuer string, isAuthority bool) ed25519.PrivateKey {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, SubjectKeyId: []byte{0},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), IsCA: isAuthority, BasicConstraintsValid: isAuthority}
		parent := &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
		chain.Certificate = append(chain.Certificate, checked(x509.CreateCertificate(nil, template, parent, public, private)))
		return private
	}
	chain.PrivateKey = add("leaf", "0", false)
	for i := range levels * namesakes {
		add(fmt.Sprint(i/namesakes), fmt.Sprint(i/namesakes+1), true)
	}
	for len(slices.Concat(chain.Certificate...)) < bytes {
		add("x", "y", false)
	}
	return &chain
}

// Callers with no certificate of the cluster shake hands at every port, also while a new leader makes its links.
func strangers(r *run) {
	var ports []string
	for _, n := range r.all() {
		if ports = append(ports, peerAddress(n.host)); n.keeper {
			ports = append(ports, clientAddress(n.host))
		}
	}
	for _, shape := range [][3]int{{3, 2, 0}, {6, 1, 0}, {5, 6, 15_000}, {6, 8, 60_000}} {
		chain := tangledChain(shape[0], shape[1], shape[2])
		caller := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"},
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return chain, nil }}}
		stop := keepDoing(8, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			port := ports[rand.IntN(len(ports))]
			if silent, err := new(net.Dialer).DialContext(ctx, "tcp", port); err == nil {
				silent.Write([]byte{22, 3, 1, 0x3f, 0xff, 1}) // a handshake that never goes on
				time.AfterFunc(5*time.Second, func() { silent.Close() })
			}
			if connection, err := caller.DialContext(ctx, "tcp", port); err == nil {
				time.AfterFunc(time.Second, func() { connection.Close() })
			}
			sleep(0.1)
		})
		what := fmt.Sprintf("strangers show chains of %d levels with %d namesakes each", shape[0], shape[1])
		sleep(4)
		held := r.mustServe("T2", r.keepers(), "%s", what)
		restarted := r.acceptors().pick(3).and(r.leader())
		r.kill(restarted...)
		r.start(restarted...)
		held = held && r.mustServe("T2", r.keepers(), "%s, and %v restart", what, restarted)
		if stop(); !held {
			r.kill(r.all()...)
		}
		r.settle()
	}
}

// Two folders issue certificates for one client, and a third, which is older than both, revokes it.
func revokedFromAnOldFolder(r *run) {
	shell("cd %s && cp -a admin old && cp -a admin other", r.dir)
	for round := range 2 {
		var connections []pb.KVClient
		var watches []pb.Watch_WatchClient
		ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
		defer cancel()
		var identities []*tls.Config
		for _, folder := range []string{r.admin(), r.dir + "/other"} {
			output, ok := commandWith(folder+"/cluster.toml", 30, "cert", "issue", "clinic")
			require(ok, "could not issue a certificate: %s", output)
			identities = append(identities, tlsConfig(folder+"/bundles/clinic/pki", "client"))
			for _, keeper := range r.keepers() {
				connection := dial(identities[len(identities)-1], keeper)
				kv := pb.NewKVClient(connection)
				_, reads := await(10, 0.2, func() bool { return count(kv, only("own/a")) >= 0 })
				r.judge("O7", reads, "a certificate that was issued after %d revocations reads at %s: %v", round, keeper, reads)
				if stream, _, err := r.openWatch(ctx, pb.NewWatchClient(connection), watchRequest(span{"own/", "own0"}, 0, false)); err == nil {
					connections, watches = append(connections, kv), append(watches, stream)
				}
			}
		}
		away := r.keepers().any()
		r.pause(away)
		r.serves(patience, r.keepers().except(away))
		output, ok := commandWith(r.dir+"/old/cluster.toml", 60, "cert", "revoke", "clinic")
		if !r.judge("S7", ok, "revoking from an old folder: %.200s", output) {
			return
		}
		_, err := transact(r.load.at(r.keepers().except(away).any()).caller().kv, do(putOp("own/a", nil)))
		say("a write after the revocation: %v", err)
		r.resume(away)
		for _, stream := range watches {
			told := 0
			for response, err := stream.Recv(); err == nil && !response.Canceled && told == 0; response, err = stream.Recv() {
				told += len(response.Events)
			}
			r.judge("S7", told == 0, "a revoked client's watch was told of %d writes", told)
		}
		r.settle()
		for _, identity := range identities {
			for _, keeper := range r.keepers() {
				connections = append(connections, pb.NewKVClient(dial(identity, keeper)))
			}
		}
		served := slices.DeleteFunc(connections, func(kv pb.KVClient) bool { return count(kv, only("own/a")) == -1 })
		if !r.judge("S7", len(served) == 0, "%d connections of a revoked client still read", len(served)) {
			return
		}
	}
}

// Every keeper reaches the clients over a slow and lossy link, and a response takes ten seconds or more.
func slowClients(r *run) {
	resume := r.quiesce()
	r.load.noWatching.Store(true)
	all := span{prefix(0) + "big/", prefix(0) + "big0"}
	for i := range 40 {
		r.load.put(r.load.anyEndpoint().caller(), fmt.Sprint(all.from, i), 50_000, false)
	}
	sleep(4) // the watchers leave
	clients := nodes{{host: clientHost}}
	for _, link := range []struct{ kilobits, records, callers, loss int64 }{{1500, 40, 1, 0}, {600, 5, 4, 1}} {
		r.capLinks(r.keepers(), clients, link.kilobits*125)
		r.delay(r.keepers(), clients, 60*time.Millisecond)
		r.lose(r.keepers(), clients, link.loss)
		var callers sync.WaitGroup
		calls := make([]*call, 3*link.callers)
		for k, keeper := range r.keepers() {
			c := caller{r.load.at(keeper), pb.NewKVClient(dial(r.clientTLS(), keeper)), 2 * patience * time.Second}
			for i := range link.callers {
				callers.Go(func() { calls[int64(k)*link.callers+i] = r.load.get(c, all, &pb.RangeRequest{Limit: link.records}) })
			}
		}
		callers.Wait()
		s := summarize(calls)
		r.judge("L10", s.failed == 0, "reads of %d kB over %d kbit/s: %v", link.records*50, link.kilobits, s)
	}
	r.load.noWatching.Store(false)
	resume()
}
