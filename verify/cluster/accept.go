package cluster

import (
	"errors"
	"log"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// accept outlasts a shortage of descriptors. A relay that gave up then would make its node seem down for good.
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

// passUnlessAbandoned holds a new call at a cut, but only while its caller waits. Nodes dial again several
// times a second, and those calls would use up the descriptors that all tests of a process share.
func (g *gate) passUnlessAbandoned(call net.Conn) bool {
	for healed := g.cut(); healed != nil; {
		select {
		case <-healed:
			return true
		case <-time.After(time.Second):
			if hasHungUp(call) {
				return false
			}
		}
	}
	return true
}

func hasHungUp(call net.Conn) (hungUp bool) {
	if socket, err := call.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			hungUp = ready > 0
		})
	}
	return hungUp
}
