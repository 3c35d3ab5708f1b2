package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

var firstKeepers = []string{"keeper-1", "keeper-2", "keeper-3"}

// takeForDead is step 1 of the runbook for the loss of both sites, onto the hosts from this one on.
func (d *deployment) takeForDead(host int) {
	for index, keeper := range firstKeepers {
		d.must("replace", "--node", keeper, "--old-is-dead", "--timeout", "100ms",
			"--address", d.peerAddress(host+index), "--client", d.clientAddress(host+index))
	}
}

// startAnew starts these nodes empty from their bundles, and returns the machines' names.
func (d *deployment) startAnew(prefix string, nodes ...string) (machines []string) {
	for _, node := range nodes {
		d.install(node, prefix+node)
		machines = append(machines, prefix+node)
	}
	d.start(machines...)
	return machines
}

func (d *deployment) textOf(path string) string {
	text, err := os.ReadFile(path)
	d.check(err)
	return string(text)
}

func TestAnOldFileWillDoAfterAReplacementFromAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	backup := filepath.Join(d.root, "backup")
	d.copy(d.admin, backup)
	records := d.ledger(8)
	d.check(records.writeAll(d.client(d.admin), cluster.Patience))
	d.kill(firstKeepers...)
	d.edit(func(text string) string { // what a clock decades ahead would give
		return strings.ReplaceAll(text, "role = \"keeper\"\n", "role = \"keeper\"\ngeneration = 2000000000\n")
	})
	d.takeForDead(31)
	ahead := d.startAnew("ahead-", firstKeepers...)
	d.awaitHealthy()
	d.must("apply")
	d.check(records.writeAll(d.client(d.admin), cluster.Patience))
	d.kill(append(ahead, "acceptor-1", "acceptor-2")...)

	d.admin = backup
	d.takeForDead(41)
	d.startAnew("new-", firstKeepers...)
	d.check(records.readAll(d.client(d.admin), cluster.Patience))
}

func TestCancellingGoesBackToNoKeeperThatIsShutOut(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	second := d.startAnew("second-", firstKeepers...)
	d.awaitHealthy()
	d.kill(second...)
	d.takeForDead(41)
	for index, keeper := range firstKeepers {
		if said := d.must("replace", "--node", keeper, "--cancel"); !strings.Contains(said, d.peerAddress(31+index)) {
			t.Fatal("it went back past the keeper that served:", said)
		}
	}
	d.start(second...)
	d.awaitHealthy()
	d.must("apply")
}

func TestARecoveredClusterHasNoReplacementToCancel(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	d.kill(firstKeepers...)
	d.takeForDead(31)
	arguments := []string{"recover", "--into", filepath.Join(d.root, "salvaged")}
	for number := 1; number <= 7; number++ {
		name := fmt.Sprint("acceptor-", number)
		d.kill(name)
		arguments = append(arguments, d.folder(name, "data", name))
	}
	d.must(arguments...)
	d.admin = arguments[2]
	if said, _ := d.try("replace", "--node", "keeper-2", "--cancel"); !strings.Contains(said, "no uncommitted replacement") {
		t.Error(said)
	}
}

func TestWaitingForASiteKeyHandsOutNoEdit(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.must("apply")
	d.edit(func(text string) string { return strings.Replace(text, d.peerAddress(2), d.peerAddress(99), 1) })
	d.must("site-key", "wait")
	if strings.Contains(d.textOf(filepath.Join(d.admin, "bundles", "keeper-1", "cluster.toml")), d.peerAddress(99)) {
		t.Error("the bundle has an address that nobody applied")
	}
}

// These commands apply pending edits only if they have something of their own to commit.
func TestACommandWithNothingToCommitSaysThatItLeavesEditsOut(t *testing.T) {
	t.Parallel()
	const warning = "does NOT apply the edits"
	d := deploy(t, deploymentOptions{})
	if said := d.must("site-key", "remove"); strings.Contains(said, warning) {
		t.Error("without an edit:", said)
	}
	d.edit(func(text string) string { return text + "\n# An edit.\n" })
	if said := d.must("site-key", "remove"); !strings.Contains(said, warning) {
		t.Error("with an edit:", said)
	}
	if said := d.must("redeal"); strings.Contains(said, warning) {
		t.Error("where it is applied:", said)
	}
	if said := d.must("site-key", "wait"); strings.Contains(said, warning) {
		t.Error("once it has been applied:", said)
	}
}

// One site returns when the other's new keepers have started.
func TestNewKeepersFindOneWhoseReplacementWasCancelled(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	d.startAnew("new-", firstKeepers[:2]...)
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	d.start("keeper-3")
	d.must("replace", "--node", "keeper-3", "--cancel")
	d.must("apply")
	d.edit(strings.NewReplacer( // so that the client calls only that one
		d.clientAddress(31), d.clientAddress(3), d.clientAddress(32), d.clientAddress(3)).Replace)
	kept := d.client(d.admin)
	if !d.within(5*time.Second, func() bool { return d.put(kept, "patient/7/allergy", "none") == nil }) {
		t.Error("the keeper that was kept takes no write:\n" + d.lastWords("keeper-3", 3))
	}
}

func TestAnAcceptorStartedBeforeACancellationObeysTheKeepersThatWereKept(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(append([]string{"acceptor-1"}, firstKeepers...)...)
	d.takeForDead(31)
	d.startAnew("new-", "acceptor-1")
	d.start(firstKeepers...)
	for _, keeper := range firstKeepers {
		d.must("replace", "--node", keeper, "--cancel")
	}
	d.must("apply")
	isRefused := func() bool {
		return strings.Contains(d.textOf(d.folder("new-acceptor-1")+".log"), "has been replaced by")
	}
	if !d.within(5*time.Second, d.isHealthy) && isRefused() {
		t.Error("it turns the keepers away:\n" + d.lastWords("new-acceptor-1", 3))
	}
}

// Its bundle names a replacement of each other keeper, one of which was replaced once more.
func TestAKeeperThatStartsAfterACancellationJoinsTheKeepersThatWereKept(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	records := d.ledger(8)
	d.check(records.writeAll(d.client(d.admin), cluster.Patience))
	d.kill(firstKeepers...)
	d.takeForDead(31)
	d.install("keeper-1", "new")
	d.install("keeper-2", "abandoned")
	d.must("replace", "--node", "keeper-3", "--old-is-dead", "--timeout", "100ms", "--address", d.peerAddress(43))
	d.start("keeper-2", "keeper-3")
	d.must("replace", "--node", "keeper-2", "--cancel")
	d.must("replace", "--node", "keeper-3", "--cancel")
	d.must("fetch")
	d.must("apply")

	d.start("abandoned")
	d.awaitWords("abandoned", "has been revoked")
	d.start("new")
	d.awaitHealthy()
	for _, host := range []int{31, 2, 3} {
		d.check(records.writeAll(d.clientOf(host), cluster.Patience))
		d.check(records.readAll(d.clientOf(host), cluster.Patience))
	}
}

func TestAnEmptyAcceptorShutsOutAKeeperWhoseReplacementIsCommitted(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	second := d.startAnew("second-", firstKeepers...)
	d.awaitHealthy()
	d.must("apply")
	d.kill(second...)
	d.kill("acceptor-1")
	d.startAnew("new-", "acceptor-1")
	d.signal(syscall.SIGSTOP, "acceptor-2", "acceptor-3", "acceptor-4") // or the old keeper would stop too soon
	d.start("keeper-1")
	d.awaitWords("keeper-1", "cannot reach acceptor-1 at "+d.peerAddress(11)+": refused: generation 0 of keeper-1")
}

func TestNoCancellationGoesBackToAKeeperWhoseSuccessorHasRun(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	second := d.startAnew("second-", firstKeepers...)
	d.awaitHealthy()
	d.kill(second...)
	if said, _ := d.try("replace", "--node", "keeper-1", "--cancel"); !strings.Contains(said, "has shut the old one out") {
		t.Error(said)
	}
}

// Step 1 is run twice, and the bundles of the first time are started.
func TestNoCancellationGoesBackPastAKeeperThatTheFileNoLongerNames(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	var second []string
	for _, keeper := range firstKeepers {
		second = append(second, "second-"+keeper)
		d.install(keeper, "second-"+keeper)
	}
	records, client := d.ledger(8), d.client(d.admin)
	d.takeForDead(41)
	d.start(second...)
	d.check(records.writeAll(client, cluster.Patience))
	for _, keeper := range firstKeepers { // so that each has called the acceptors
		d.awaitWords("second-"+keeper, "connected to acceptor-7")
	}
	if said, _ := d.try("replace", "--node", "keeper-1", "--cancel"); !strings.Contains(said, "has shut the old one out") {
		t.Error(said)
	}
}

func TestFetchingDropsAReplacementThatAnotherFolderHasCancelled(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	d.takeForDead(31)
	backup := filepath.Join(d.root, "backup")
	d.copy(d.admin, backup)
	d.startAnew("new-", firstKeepers[:2]...)
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	d.start("keeper-3")
	d.must("replace", "--node", "keeper-3", "--cancel")
	d.must("apply")

	d.admin = backup
	if said := d.must("fetch"); strings.Contains(said, "Kept the replacement") {
		t.Error(said)
	}
}

// Three acceptors are down, which stands for a long rebuild.
func TestANewKeeperShutsOutOneThatWasTakenForDead(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	for _, keeper := range firstKeepers {
		d.must("replace", "--node", keeper, "--old-is-dead", "--timeout", "100ms")
	}
	d.kill("acceptor-5", "acceptor-6", "acceptor-7")
	d.startAnew("new-", "keeper-1")
	d.awaitWords("new-keeper-1", "connected to acceptor-1")
	log := d.folder("keeper-3") + ".log"
	before := len(d.textOf(log))
	d.start("keeper-3")
	if d.within(3*time.Second, func() bool { return strings.Contains(d.textOf(log)[before:], "connected to keeper-1") }) {
		t.Error("the new keeper-1 admits the old keeper-3")
	}
}

// The rebuild has ended, and the file is older than what it brought.
func TestANewKeeperThatServesShutsOutOneThatWasTakenForDead(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	backup := filepath.Join(d.root, "backup")
	d.copy(d.admin, backup)
	d.edit(func(text string) string { return text + "# a later version\n" })
	d.must("apply")
	d.kill(firstKeepers...)
	d.admin = backup
	for _, keeper := range firstKeepers {
		d.must("replace", "--node", keeper, "--old-is-dead", "--timeout", "100ms")
	}
	d.startAnew("new-", firstKeepers[:2]...)
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	log := d.folder("keeper-3") + ".log"
	before := len(d.textOf(log))
	d.start("keeper-3")
	says := func(words string) bool { return strings.Contains(d.textOf(log)[before:], words) }
	isAdmitted := func() bool { return says("connected to keeper-") }
	isRefused := func(host int) bool { return says(d.peerAddress(host) + ": refused: generation 0 of keeper-3") }
	if !d.within(cluster.Patience, func() bool { return isAdmitted() || isRefused(1) && isRefused(2) }) || isAdmitted() {
		t.Fatal("the new keepers do not both refuse the old keeper-3:\n" + d.lastWords("keeper-3", 20))
	}
	d.awaitWords("new-keeper-1", "generation 0 of keeper-3 has been replaced")

	d.must("replace", "--node", "keeper-3", "--cancel")
	d.must("fetch")
	d.must("apply")
	d.awaitHealthy()
}

// The kept keepers lead and commit the cancellation, so only acceptors can tell the new one of it.
func TestARunningNewKeeperHearsOfACancellationFromAcceptors(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	d.kill(firstKeepers...)
	for _, keeper := range firstKeepers {
		d.must("replace", "--node", keeper, "--old-is-dead", "--timeout", "100ms")
	}
	d.start(firstKeepers[1:]...)
	records := d.ledger(8)
	d.check(records.writeAll(d.clientOf(2), cluster.Patience))
	d.startAnew("new-", "keeper-1")
	d.awaitWords("new-keeper-1", "has been replaced by generation")
	d.must("replace", "--node", "keeper-2", "--cancel")
	d.must("replace", "--node", "keeper-3", "--cancel")
	d.must("apply")
	d.awaitHealthy()
	d.check(records.readAll(d.clientOf(1), cluster.Patience))
}

func (d *deployment) awaitWords(machine, words string) {
	d.Helper()
	if !d.within(cluster.Patience, func() bool { return strings.Contains(d.lastWords(machine, 1000), words) }) {
		d.Fatalf("%s does not say %q:\n%s", machine, words, d.lastWords(machine, 10))
	}
}

// clientOf calls only the keeper at this host.
func (d *deployment) clientOf(host int) *clientv3.Client {
	return d.connect(d.admin, "https://"+d.clientAddress(host))
}
