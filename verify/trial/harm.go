// The things that can happen to a node.

package trial

import (
	"time"

	"blindlog/verify/cluster"
)

// Harm takes nodes out of service until Restore.
type Harm string

const (
	Kill     Harm = "kill"
	Freeze   Harm = "freeze"
	Isolate  Harm = "isolate"
	Mute     Harm = "mute"   // it hears, but is not heard
	Deafen   Harm = "deafen" // it is heard, but hears nothing
	Wipe     Harm = "wipe"
	RollBack Harm = "roll-back" // to the image saved by Prepare

	Reinstall Harm = "reinstall" // wipes it, and puts back its first cluster.toml; needs shards or spares
)

var (
	// Outages leave a node's disk alone.
	Outages = []Harm{Kill, Freeze, Isolate, Mute, Deafen}
	// Harms also has those that make a node forget.
	Harms = append([]Harm{Wipe, RollBack}, Outages...)
)

// Prepare saves images of the nodes' disks, and lets the cluster move on from them.
func (t *Trial) Prepare(nodes cluster.Nodes) {
	t.Note("saving images of %v", nodes)
	t.Must(nodes.SaveImage())
	t.Must(t.AwaitHealthy())
	t.Work(t.Keepers())
}

// Inflict harms all the victims together, as one fault.
func (t *Trial) Inflict(harm Harm, victims cluster.Nodes) {
	t.Must(t.unexpectedExits())
	t.Note("%s %v", harm, victims)
	t.report.Faults++
	switch others := t.Outside(victims); harm {
	case Kill:
		victims.Kill()
	case Freeze:
		victims.Freeze()
	case Isolate:
		t.Isolate(victims)
	case Mute:
		t.CutOneWay(victims, others)
	case Deafen:
		t.CutOneWay(others, victims)
	case Wipe:
		t.Must(victims.Wipe())
	case RollBack:
		t.Must(victims.RollBack())
	case Reinstall:
		t.Must(victims.Reinstall())
	}
}

// Sever cuts only the links between two groups, as one fault.
func (t *Trial) Sever(these, those cluster.Nodes) {
	t.Note("cut %v from %v", these, those)
	t.report.Faults++
	t.Cut(these, those)
}

// Revive starts nodes that are down, without waiting for the result.
func (t *Trial) Revive(nodes cluster.Nodes) {
	t.Note("start %v", nodes)
	t.Must(nodes.Start())
}

// Survive harms victims that are within the budget: the other keepers must go on serving, and
// afterwards the victims must come back.
func (t *Trial) Survive(harm Harm, victims cluster.Nodes) {
	t.Inflict(harm, victims)
	t.ExpectService(t.Keepers().Except(victims...))
	t.Restore()
}

// Outlast harms more victims than the budget allows: nothing may be saved until they are back.
func (t *Trial) Outlast(harm Harm, victims cluster.Nodes) {
	t.Inflict(harm, victims)
	t.ExpectNoSaves(SeveralElections)
	t.Restore()
}

// SeveralElections is long enough for every keeper to try to lead.
const SeveralElections = 3 * time.Second
