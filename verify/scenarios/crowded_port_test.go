package scenarios

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// A stranger sends one costly hello again and again, on thousands of connections to one keeper.
// Meanwhile an honest client opens a new connection twice a second, and gives each five seconds.
func TestAFloodOfHandshakesKeepsNoNewConnectionOut(t *testing.T) {
	const strangers, attempts = 4000, 20
	c := cluster.ForTest(t, cluster.Options{})
	keeper := c.Keepers()[0]
	identity, err := c.TLS("client")
	must(t, err)
	identity.NextProtos = []string{"h2"}
	open := func() error {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", keeper.Client, identity)
		if err != nil {
			return err
		}
		defer conn.Close()
		// The keeper's settings show that it has finished the handshake too.
		_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
		if _, err = conn.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		return err
	}
	must(t, open())

	hello := splinteredHello(t)
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer callers.Wait()
	defer stop()
	for range strangers {
		callers.Go(func() {
			for ctx.Err() == nil {
				if floodHello(keeper.Client, hello) != nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	time.Sleep(3 * time.Second)

	outcomes := make(chan error, attempts)
	for range attempts {
		go func() { outcomes <- open() }()
		time.Sleep(500 * time.Millisecond)
	}
	var failures []error
	for range attempts {
		if err := <-outcomes; err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		t.Errorf("%d of %d new connections failed: %v", len(failures), attempts, failures[0])
	}
}

// splinteredHello is a true hello of some 9 KB, with a TLS record for each byte.
func splinteredHello(t *testing.T) (records []byte) {
	protocols := append(slices.Repeat([]string{strings.Repeat("p", 250)}, 30), "h2")
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}).Handshake() }()
	record := make([]byte, 16<<10)
	length, err := far.Read(record)
	must(t, err)
	for _, b := range record[5:length] {
		records = append(records, record[0], record[1], record[2], 0, 1, b)
	}
	return records
}
