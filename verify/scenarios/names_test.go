package scenarios

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// namedDeployment knows acceptor-6 and acceptor-7 by the names six.test and seven.test. With
// acceptor-1 and acceptor-2 down, a write needs them both.
type namedDeployment struct {
	*deployment
	library string
}

// The port of acceptor-7 is reserved, so that it may listen on all interfaces.
func deployWithNames(t *testing.T) namedDeployment {
	sevensPort, _, release, err := cluster.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	d := namedDeployment{deploy(t, deploymentOptions{noStart: true}), filepath.Join(t.TempDir(), "names.so")}
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", d.library, "testdata/names.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatal(string(output))
	}
	d.edit(strings.NewReplacer(
		d.peerAddress(16), fmt.Sprint("six.test:", d.port+1),
		d.peerAddress(17), fmt.Sprint("seven.test:", sevensPort)).Replace)
	d.must("cert", "issue", "--all")
	for _, node := range d.nodes() {
		d.install(node.Name, node.Name)
	}
	return d
}

// answer sets what look-ups of a name get in one view of the network.
func (d namedDeployment) answer(view, name string, delay time.Duration, addresses ...string) {
	d.check(os.MkdirAll(filepath.Join(d.root, view), 0o700))
	text := fmt.Sprint(delay.Milliseconds(), " ", strings.Join(addresses, " "))
	d.check(os.WriteFile(filepath.Join(d.root, view, name), []byte(text), 0o600))
}

func (d namedDeployment) startIn(view string, machines ...string) {
	d.environment = []string{"LD_PRELOAD=" + d.library, "NAMES_FOLDER=" + filepath.Join(d.root, view)}
	d.start(machines...)
}

func (d namedDeployment) startTheOthers() {
	d.startIn("public", "keeper-1", "keeper-2", "keeper-3", "acceptor-1", "acceptor-2", "acceptor-3", "acceptor-4", "acceptor-5")
}

// awaitVoters waits until `status`, run in that view, says that the leader counts every acceptor.
func (d namedDeployment) awaitVoters(view string) {
	d.Helper()
	isHealthy := func() bool {
		status := exec.Command(cluster.Binary(), "status", "--config", d.config())
		status.Env = append(os.Environ(), "LD_PRELOAD="+d.library, "NAMES_FOLDER="+filepath.Join(d.root, view))
		said, _ := status.Output()
		return strings.Count(string(said), "voting") == 7
	}
	if !d.within(cluster.Patience, isHealthy) {
		d.Fatalf("not every acceptor votes:\n%s\n%s", d.lastWords("keeper-1", 9), d.lastWords("acceptor-7", 9))
	}
}

func (d namedDeployment) expectBothToVote() {
	d.Helper()
	d.awaitVoters("public")
	d.kill("acceptor-1", "acceptor-2")
	d.check(d.ledger(4).writeAll(d.client(d.admin), cluster.Patience))
}

// Five seconds is what glibc takes when the first of two name servers is dead.
func TestPeersAreFoundThoughNamesResolveSlowlyOrOnlyAtTimes(t *testing.T) {
	t.Parallel()
	d := deployWithNames(t)
	d.answer("public", "six.test", 5*time.Second, d.host(16))
	d.startTheOthers()
	d.startIn("public", "acceptor-6", "acceptor-7")
	time.Sleep(2 * time.Second)
	d.answer("public", "seven.test", 0, d.host(17))
	d.expectBothToVote()

	// The keepers can look up neither name any more, and the links must be made anew.
	d.startIn("public", "acceptor-1", "acceptor-2")
	d.awaitVoters("public")
	d.answer("own", "six.test", 0, d.host(16))
	d.answer("own", "seven.test", 0, d.host(17))
	d.check(os.RemoveAll(filepath.Join(d.root, "public")))
	d.kill("acceptor-6", "acceptor-7")
	time.Sleep(time.Second)
	d.startIn("own", "acceptor-6", "acceptor-7")
	d.awaitVoters("own")

	// A name that moves is followed.
	d.kill("acceptor-7")
	d.answer("public", "six.test", 0, d.host(16))
	d.answer("public", "seven.test", 0, d.host(18))
	d.startIn("public", "acceptor-7")
	d.expectBothToVote()
}

func TestPeersAreFoundAtOneOfSeveralAddresses(t *testing.T) {
	t.Parallel()
	d := deployWithNames(t)
	mute, err := net.Listen("tcp", d.peerAddress(20))
	d.check(err)
	defer mute.Close()
	// Nothing, another node, and something that takes connections and never answers.
	d.answer("public", "six.test", 0, d.host(19), d.host(13), d.host(20), d.host(16))
	d.answer("own", "six.test", 0, d.host(16))
	// It has two addresses, and the others know only the second.
	d.answer("public", "seven.test", 0, d.host(18))
	d.answer("own", "seven.test", 0, d.host(17), d.host(18))
	d.startTheOthers()
	d.startIn("own", "acceptor-6", "acceptor-7")
	d.expectBothToVote()
}

// As in the /etc/hosts of Debian and Ubuntu.
func TestANodeWhoseOwnNameIsLoopbackIsFound(t *testing.T) {
	t.Parallel()
	d := deployWithNames(t)
	d.answer("public", "six.test", 0, d.host(16))
	d.answer("public", "seven.test", 0, d.host(17))
	d.answer("own", "seven.test", 0, "127.0.1.1")
	d.startTheOthers()
	d.startIn("public", "acceptor-6")
	d.startIn("own", "acceptor-7")
	d.expectBothToVote()
}
