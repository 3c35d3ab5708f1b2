// Acceptors that lie. The plots are named in crates/liar/src/plot.rs.

package trial

import "blindlog/verify/cluster"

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

func (t *Trial) reformLiars() {
	liars := t.Nodes.Where(func(n *cluster.Node) bool { return n.Plot != "" })
	liars.Kill()
	for _, liar := range liars {
		liar.Plot = ""
	}
}
