// Acceptors that lie. The plots are named in crates/testing/liar/src/plot.rs.

package trial

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"

	"blindlog/verify/cluster"
)

// Plots has each plot with a name. Any number is a plot too: the seed of ever new random ones.
var Plots = []string{
	"empty-a-store", "trim-too-early", "claim-a-high-trim", "drop-a-write", "flood", "hold-up-recovery",
	"outbid", "occupy", "discard", "store-nothing", "forge-shares", "ignore-fetches", "feign-damage",
	"lag", "spam", "bloat", "break-sessions", "serve-two-leaders",
}

// Untrusted are the acceptors at providers, the only nodes that may lie.
func (t *Trial) Untrusted() cluster.Nodes { return t.Zones("provider-a", "provider-b", "provider-c") }

// Corrupt puts a liar in the place of each acceptor, with its certificate and disk, until Restore.
func (t *Trial) Corrupt(plot string, acceptors cluster.Nodes) {
	t.Note("%v begin to lie: %s", acceptors, plot)
	t.report.Faults++
	acceptors.Kill()
	for _, acceptor := range acceptors {
		acceptor.Plot = plot
	}
	t.Must(acceptors.Start())
}

// ReplaceLeader kills the leader, requires service from the other keepers, and starts it again.
func (t *Trial) ReplaceLeader() {
	leader := cluster.Nodes{t.Leader()}
	t.Inflict(Kill, leader)
	t.ExpectService(t.Keepers().Except(leader...))
	t.Revive(leader)
	t.Work(t.Keepers())
}

// DeposeLeader cuts the leader off from all but the liars, which go on voting for it. Its clients
// keep asking it, while the other keepers must serve theirs.
func (t *Trial) DeposeLeader(liars cluster.Nodes) {
	leader := t.Leader()
	t.Sever(cluster.Nodes{leader}, t.Nodes.Except(liars.And(leader)...))
	t.ExpectService(t.Keepers().Except(leader))
	t.Heal()
	t.Work(t.Keepers())
}

// ExpectNamed requires status, and some keeper's metrics and log, to name each of the liars, and
// status to count none of them as a spare.
func (t *Trial) ExpectNamed(liars cluster.Nodes) {
	t.Note("expecting %v to be named", liars)
	t.Eventually(func() error {
		offences, spare, err := t.Offences()
		t.Must(err)
		for _, liar := range liars {
			if len(offences[liar.Name]) == 0 {
				return fmt.Errorf("status does not name %v: %v", liar, offences)
			}
			if !slices.ContainsFunc(t.Keepers(), func(keeper *cluster.Node) bool { return names(keeper, liar) }) {
				return fmt.Errorf("no keeper names %v in both its metrics and its log", liar)
			}
		}
		t.Require(spare <= 2-len(liars), "status counts %d to spare beside %v", spare, liars)
		return nil
	})
}

// ExpectNoneNamedBut requires that no keeper has ever logged another acceptor as a liar.
func (t *Trial) ExpectNoneNamedBut(liars cluster.Nodes) {
	for _, keeper := range t.Keepers() {
		log, err := os.ReadFile(keeper.Log())
		t.Must(err)
		for _, honest := range t.Acceptors().Except(liars...) {
			t.Require(!accusation(honest).Match(log), "%v says: %s", keeper, accusation(honest).Find(log))
		}
	}
}

func accusation(acceptor *cluster.Node) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`ERROR.*: an acceptor .* acceptor=%d\b`, acceptor.Share))
}

func names(keeper, liar *cluster.Node) bool {
	response, err := http.Get("http://" + keeper.Monitor + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// What cannot be read does not match.
	metrics, _ := io.ReadAll(response.Body)
	log, _ := os.ReadFile(keeper.Log())
	gauge := regexp.MustCompile(fmt.Sprintf(`acceptor_caught_lying\{.*acceptor="%s".*\} 1`, liar.Name))
	return gauge.Match(metrics) && accusation(liar).Match(log)
}

func (t *Trial) reformLiars() {
	liars := t.Nodes.Where(func(n *cluster.Node) bool { return n.Plot != "" })
	liars.Kill()
	for _, liar := range liars {
		liar.Plot = ""
	}
}
