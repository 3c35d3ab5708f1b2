// Command traffic offers load through etcd's stock Go client, open-loop, and checks every answer.
//
// It is a second opinion on `blindlog bench`, and shares no code with it. It takes the same flags,
// uses the same keys and values, and prints the same JSON, so it runs on a store that bench loaded:
//
//	blindlog bench --config DIR/cluster.toml --load 100000 --duration 0s
//	go run ./traffic --endpoints HOST:PORT --cacert DIR/pki/ca.pem --cert DIR/pki/client.pem \
//	    --key DIR/pki/client-key.pem --rate 20000 --mix insert=1,recent=1,cold=1
//
// It keeps the whole history and checks it at the end, so it suits runs of seconds, not of hours.
package main

import (
	"crypto/tls"
	"encoding/json"
	"flag"
	"log"
	"os"
	"runtime"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

var (
	endpoints   = flag.String("endpoints", "", "HOST:PORT, separated by commas; plain HTTP without --cacert")
	cacert      = flag.String("cacert", "", "the authority that signed the endpoints' certificates")
	cert        = flag.String("cert", "", "the client's certificate")
	certKey     = flag.String("key", "", "the client's private key")
	connections = flag.Int("connections", 30, "in all; a client has one to each endpoint, or just one if there are under ten")
	timeout     = flag.Duration("timeout", 10*time.Second, "how long a request may take")

	rate       = flag.Float64("rate", 1000, "requests a second, reads and writes together")
	duration   = flag.Duration("duration", 10*time.Second, "how long to measure")
	warmUp     = flag.Duration("warm-up", 3*time.Second, "how long to run first, checked but not measured")
	burstRate  = flag.Float64("burst-rate", 0, "requests a second during bursts")
	burstEvery = flag.Duration("burst-every", 10*time.Second, "the time from one burst's start to the next")
	burstFor   = flag.Duration("burst-for", time.Second, "how long a burst lasts")

	mix         = flag.String("mix", "overwrite=2,read=1", "weights of "+strings.Join(kindNames, ", "))
	valueSize   = flag.String("value-size", "8KiB", "one size, a range such as 16..1MiB, or fhir")
	records     = flag.Int("records", 100_000, "records to choose from, ten to a patient")
	skew        = flag.Float64("skew", 0.99, "the Zipf exponent by which patients are chosen; 0 is uniform")
	scanRecords = flag.Int("scan-records", 500, "the most records that a scan returns")
	watchers    = flag.Int("watchers", 0, "watch this many patients")
	prefix      = flag.String("prefix", "blindlog-bench", "keys are PREFIX/<patient>/<record>")

	_ = flag.Bool("json", true, "the report is always JSON")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	r := newRun(connect(), plan())
	defer runtime.KeepAlive(warmHeap())
	r.watch()
	r.pace()
	r.awaitEvents()
	r.check()
	must(json.NewEncoder(os.Stdout).Encode(r.report()))
	if len(r.wrong) > 0 {
		log.Fatalf("%d wrong answers", len(r.wrong))
	}
}

// warmHeap touches the memory that the run will use: a VM can be so slow to supply new pages that
// requests pile up, and those need more. It returns ballast, which keeps collections rare.
func warmHeap() []byte {
	const ballastBytes = 768 << 20
	ballast := make([]byte, ballastBytes)
	touched := make([]byte, ballastBytes*3/2)
	for at := 0; at < len(touched); at += 4096 {
		touched[at] = 1
	}
	runtime.GC()
	return ballast
}

// connect makes clients with the library's defaults, and opens their connections.
func connect() (clients []*clientv3.Client) {
	var identity *tls.Config
	scheme := "http://"
	if *cacert != "" {
		var err error
		identity, err = transport.TLSInfo{TrustedCAFile: *cacert, CertFile: *cert, KeyFile: *certKey}.ClientConfig()
		must(err)
		scheme = "https://"
	}
	all := strings.Split(scheme+strings.ReplaceAll(*endpoints, ",", ","+scheme), ",")
	for opened := 0; opened < *connections; {
		some := all
		if *connections < 10 {
			some = all[opened%len(all):][:1]
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: some, TLS: identity, Logger: zap.NewNop()})
		must(err)
		ctx, cancel := bounded()
		_, err = client.Get(ctx, *prefix)
		cancel()
		must(err)
		clients, opened = append(clients, client), opened+len(some)
	}
	return clients
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
