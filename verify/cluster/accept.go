package cluster

import (
	"errors"
	"log"
	"net"
	"syscall"
	"time"
)

// accept outlasts a shortage of descriptors. Calls pile up behind a long cut, and all go on at once
// when it heals. A relay that gave up then would make its node seem down for good.
func accept(listener net.Listener) (net.Conn, error) {
	for {
		conn, err := listener.Accept()
		if !errors.Is(err, syscall.EMFILE) {
			return conn, err
		}
		log.Print("a relay waits: ", err)
		time.Sleep(100 * time.Millisecond)
	}
}
