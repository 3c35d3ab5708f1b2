// Package sharded has the scripts that need several shards, for the scenarios and the campaign.
package sharded

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/trial"
)

// Trouble happens while shards are moving, and has been undone when it returns.
type Trouble func(t *trial.Trial, moving cluster.Shard)

// Enlarge adds the ten spares while a keeper and an acceptor are out of action, and so miss the news.
func Enlarge(t *trial.Trial) {
	t.Prepare(t.Nodes)
	t.Inflict(trial.OneOf(t, trial.Outages), t.Pick(1, t.Keepers()).And(t.Pick(1, t.Acceptors())...))
	spares := t.Spares
	t.Note("adding %v", spares)
	t.Must(t.Enlarge())
	t.Restore()
	t.Prepare(spares)
}

// Rebalance spreads the shards over all nodes but the drained ones, with one trouble after another
// for as long as moves are left. The command may fail meanwhile, but not once it is left in peace.
func Rebalance(t *trial.Trial, drained cluster.Nodes, troubles ...Trouble) {
	command := rebalance(drained)
	t.Note("%v", command)
	t.Must(t.BeginOperating(command...))
	for _, trouble := range troubles {
		moving, isMoving := awaitMove(t)
		if !isMoving {
			break
		}
		t.Note("shard %d, led by %s, is moving from %s to %s", moving.ID, moving.Leader, moving.Moving.From, moving.Moving.To)
		trouble(t, moving)
		t.Must(cluster.Nodes{t.Operator}.Start())
	}
	t.Note("leaving the moves in peace")
	t.Must(t.AwaitOperator(2 * cluster.Patience))
	t.Restore()
	for _, shard := range shards(t) {
		t.Require(shard.Moving == nil && len(drained.Where(shard.Seats)) == 0, "%v ended, but left %v", command, shard)
	}
	awaitErasure(t)
	AwaitEvenLeaders(t, t.Keepers())
}

func rebalance(drained cluster.Nodes) []string {
	command := []string{"rebalance"}
	for _, node := range drained {
		command = append(command, "--drain", node.Name)
	}
	return command
}

// awaitMove returns a shard that is moving, unless the command ends first.
func awaitMove(t *trial.Trial) (moving cluster.Shard, isMoving bool) {
	t.Eventually(func() error {
		all := slices.DeleteFunc(shards(t), func(shard cluster.Shard) bool { return shard.Moving == nil })
		if !t.Operator.Running() {
			t.Must(t.AwaitOperator(cluster.Patience))
		} else if isMoving = len(all) > 0; isMoving {
			moving = trial.OneOf(t, all)
		} else {
			return fmt.Errorf("no shard is moving, and the command has not ended; see %s", t.Operator.Log())
		}
		return nil
	})
	return moving, isMoving
}

// WithinBudget harms one keeper, acceptors of one share number, and perhaps the command. All
// shards must go on serving. Most victims have a part in the move.
func WithinBudget(t *trial.Trial, moving cluster.Shard) {
	involved := t.Nodes.Where(func(n *cluster.Node) bool {
		return n.Name == moving.Moving.From || n.Name == moving.Moving.To || n.Name == moving.Leader
	})
	var victims cluster.Nodes
	for _, n := range append(t.Pick(1+t.Random.IntN(len(involved)), involved), t.Pick(t.Random.IntN(3), t.Nodes)...) {
		isRival := func(v *cluster.Node) bool { return v.Role == n.Role && (n.Role == "keeper" || v.Share != n.Share) }
		if !slices.ContainsFunc(victims, isRival) {
			victims = victims.And(n)
		}
	}
	t.Pause(300 * time.Millisecond)
	for _, victim := range victims {
		t.Inflict(trial.OneOf(t, harms), cluster.Nodes{victim})
	}
	if t.Random.IntN(2) == 0 {
		t.Inflict(trial.OneOf(t, trial.Outages), cluster.Nodes{t.Operator})
	}
	t.ExpectService(t.Keepers().Except(victims...))
	t.Pause(time.Second)
	if t.Random.IntN(4) == 0 {
		t.Must(t.Pick(3, t.Nodes.Except(victims...)).SaveImage()) // so that some images are of half a move
	}
	restore(t)
}

var harms = append([]trial.Harm{trial.Reinstall, trial.RollBack}, trial.Harms...)

// BeyondBudget puts any number of nodes out of action, though none forgets.
func BeyondBudget(t *trial.Trial, _ cluster.Shard) {
	t.Pause(500 * time.Millisecond)
	for range 1 + t.Random.IntN(3) {
		t.Inflict(trial.OneOf(t, trial.Outages), t.Pick(1+t.Random.IntN(12), t.Nodes.And(t.Operator)))
	}
	t.Pause(trial.SeveralElections)
	restore(t)
}

// PowerCut kills every node and the command.
func PowerCut(t *trial.Trial, _ cluster.Shard) {
	t.Pause(time.Second)
	t.Inflict(trial.Kill, t.Nodes.And(t.Operator))
	restore(t)
}

// Interruptions kill the command again and again, often just after it has lost touch with the nodes.
func Interruptions(t *trial.Trial, _ cluster.Shard) {
	command := cluster.Nodes{t.Operator}
	for range 10 {
		t.Revive(command)
		t.Pause(time.Second)
		t.Inflict(trial.OneOf(t, trial.Outages), command)
		t.Pause(300 * time.Millisecond)
		command.Kill()
		t.HealAndReset()
	}
}

// restore ends the command too, lest the moves be over by the time that all is well again. So
// shards must also recover while a move is left half done.
func restore(t *trial.Trial) {
	t.Release()
	cluster.Nodes{t.Operator}.Thaw()
	t.Pause(time.Second)
	cluster.Nodes{t.Operator}.Kill()
	t.Restore()
}

// Ghosts kills or isolates these nodes one by one and drains them, until all run where they can
// hear only each other. Each remembers its seats, and together they would fill them all.
func Ghosts(t *trial.Trial, harm trial.Harm, ghosts cluster.Nodes) {
	ghosts = t.Pick(len(ghosts), ghosts)
	for i, ghost := range ghosts {
		t.Inflict(harm, cluster.Nodes{ghost})
		t.Rejoin(ghosts[:i], cluster.Nodes{ghost})
		t.Must(t.Operate(rebalance(ghosts[:i+1])...))
		t.Work(t.Keepers().Except(ghosts[:i+1]...))
	}
	t.Inflict(trial.Isolate, ghosts)
	t.Revive(ghosts)
	since, before := t.Load.Now(), len(t.Load.History())
	time.Sleep(3 * trial.SeveralElections)
	for _, o := range t.Load.History()[before:] {
		isGhost := slices.Contains(ghosts, t.Keepers()[o.Server])
		t.Require(!isGhost || o.Sent <= since || o.Outcome != history.Answered, "a drained keeper answered, cut off: %v", o)
	}
	t.Restore()
	awaitErasure(t)
}

// awaitErasure requires each node to end up with the data of its own shards alone.
func awaitErasure(t *trial.Trial) {
	t.Eventually(func() error {
		for _, shard := range shards(t) {
			for _, node := range t.Nodes.Except(t.Nodes.Where(shard.Seats)...) {
				if err := checkErased(node, shard.ID); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// checkErased allows an acceptor its hard state, which has the opening that retired it, and empty files.
func checkErased(node *cluster.Node, shard int) error {
	folder := filepath.Join(node.Data(), fmt.Sprint("shard-", shard))
	for _, file := range node.Files() {
		isHardState := strings.HasPrefix(filepath.Base(file.Path), "ledger.")
		if node.Role == "acceptor" && (isHardState || file.Size == 0) {
			continue
		}
		if strings.HasPrefix(file.Path, folder+"/") || strings.HasPrefix(file.Path, folder+".erasing/") {
			return fmt.Errorf("%s is no member of shard %d, but still has %s", node, shard, file.Path)
		}
	}
	return nil
}

// AwaitEvenLeaders waits until these keepers lead every shard, and none leads two more than
// another who could take one of them over.
func AwaitEvenLeaders(t *trial.Trial, keepers cluster.Nodes) {
	t.Note("waiting for leaders to spread over %v", keepers)
	t.Eventually(func() error {
		all, leads := shards(t), map[string]int{}
		for _, shard := range all {
			leads[shard.Leader]++
		}
		for _, shard := range all {
			isIdler := func(n *cluster.Node) bool { return leads[n.Name]+2 <= leads[shard.Leader] }
			if !slices.Contains(keepers, t.Named(shard.Leader)) || slices.ContainsFunc(keepers.Where(shard.Seats), isIdler) {
				return fmt.Errorf("the numbers of shards led are %v, with %v", leads, shard)
			}
		}
		return nil
	})
}

// LeadersSpread takes a keeper away and brings it back.
func LeadersSpread(t *trial.Trial) {
	victim := cluster.Nodes{t.Leader()}
	t.Inflict(trial.OneOf(t, []trial.Harm{trial.Kill, trial.Freeze, trial.Wipe}), victim)
	t.ExpectService(t.Keepers().Except(victim...))
	AwaitEvenLeaders(t, t.Keepers().Except(victim...))
	t.Restore()
	AwaitEvenLeaders(t, t.Keepers())
}

func shards(t *trial.Trial) []cluster.Shard {
	all, err := t.Shards()
	t.Must(err)
	return all
}
