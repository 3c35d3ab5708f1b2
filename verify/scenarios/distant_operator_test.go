package scenarios

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// A relay cannot delay TCP's own handshake. So two round trips of 600 ms stand for three of 400.
func TestAcceptorsAreDeclaredLostFromFarAway(t *testing.T) {
	s := stallRecovery(t)
	must(t, s.late.Start())
	text, err := os.ReadFile(s.Config())
	must(t, err)
	address := regexp.MustCompile(`(?m)^address = ['"](.*)['"]`)
	if len(address.FindAll(text, -1)) != len(s.Nodes) {
		t.Fatal("the file's addresses were not found")
	}
	text = address.ReplaceAllFunc(text, func(line []byte) []byte {
		return []byte(`address = "` + distantRelay(t, string(address.FindSubmatch(line)[1]), 300*time.Millisecond) + `"`)
	})
	distant := filepath.Join(filepath.Dir(s.Config()), "distant.toml")
	must(t, os.WriteFile(distant, text, 0o600))
	command := exec.CommandContext(t.Context(), cluster.Binary(), "declare-lost", s.lost[0].Name, s.lost[1].Name, "--config", distant)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	must(t, s.put(cluster.Patience))
}

// distantRelay returns an address that leads to the node's, with this delay each way.
func distantRelay(t *testing.T, node string, delay time.Duration) string {
	host, _, err := net.SplitHostPort(node)
	listener, failure := net.Listen("tcp", net.JoinHostPort(host, "0"))
	must(t, errors.Join(err, failure))
	t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn) {
		steps := make(chan func(), 1024)
		go func() {
			for step := range steps {
				step()
			}
			to.Close()
		}()
		defer close(steps)
		for err := error(nil); err == nil; {
			count, bytes := 0, make([]byte, 64<<10)
			count, err = from.Read(bytes)
			due := time.Now().Add(delay)
			steps <- func() { time.Sleep(time.Until(due)); _, _ = to.Write(bytes[:count]) }
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if called, err := net.Dial("tcp", node); err != nil {
				caller.Close()
			} else {
				go carry(called, caller)
				go carry(caller, called)
			}
		}
	}()
	return listener.Addr().String()
}
