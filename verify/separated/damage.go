// Damage to the files of values alone, while the log beside them stays sound.

package separated

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// Damage is something that happens to a node's files of values.
type Damage string

const (
	Rot      Damage = "rot"       // bits flip in every file, while the node runs
	RotDown  Damage = "rot-down"  // or while it is down
	Cut      Damage = "cut"       // every file loses its end, and so its table
	LoseSome Damage = "lose-some" // every other file
	LoseAll  Damage = "lose-all"
	Unlink   Damage = "unlink"   // every other file, while the node runs
	Swap     Damage = "swap"     // neighbours trade contents
	Restore  Damage = "restore"  // they are those of an earlier image
	Overlay  Damage = "overlay"  // those of an earlier image are copied over them
	Neighbor Damage = "neighbor" // they are those of another node of the same role
)

// Damages are all of them.
var Damages = []Damage{Rot, RotDown, Cut, LoseSome, LoseAll, Unlink, Swap, Restore, Overlay, Neighbor}

// Spoil damages the victims as one fault. All but Rot and Unlink leave them down.
func Spoil(t *trial.Trial, damage Damage, victims cluster.Nodes) {
	images := map[*cluster.Node]map[string][]byte{}
	for _, victim := range victims {
		switch damage {
		case Restore, Overlay:
			images[victim] = imageOf(t, victim)
		case Neighbor:
			images[victim] = imageOf(t, t.Nodes.Where(func(n *cluster.Node) bool { return n.Role == victim.Role && n != victim })[0])
		}
	}
	if damage == Restore || damage == Overlay {
		t.Inflict(trial.Kill, cluster.Nodes{t.Leader()}) // so that some slots get other dealings
		t.Restore()
		AwaitTrim(t, t.Leader())
	}
	if damage == Rot || damage == Unlink {
		victims.Freeze()
		defer victims.Thaw()
	} else {
		t.Inflict(trial.Kill, victims)
	}
	t.Note("%s: the values of %v", damage, victims)
	for _, victim := range victims {
		files := victim.ValueFiles()
		t.Require(len(files) > 2, "%v has only %d files of values", victim, len(files))
		for i := range files {
			spoilFile(t, damage, files, i)
		}
		for name, content := range images[victim] {
			t.Must(os.WriteFile(filepath.Join(filepath.Dir(files[0].Path), name), content, 0o600))
		}
	}
}

func spoilFile(t *trial.Trial, damage Damage, files []cluster.File, i int) {
	switch file := files[i]; {
	case file.Size == 0 || damage == Overlay:
	case damage == Rot || damage == RotDown:
		for range 3 {
			t.FlipBit(file, t.Random.Int64N(file.Size))
		}
	case damage == Cut:
		t.Must(os.Truncate(file.Path, t.Random.Int64N(file.Size)))
	case damage == Swap && i%2 == 1:
		other, aside := files[i-1].Path, file.Path+".aside"
		t.Must(errors.Join(os.Rename(file.Path, aside), os.Rename(other, file.Path), os.Rename(aside, other)))
	case damage != Swap && (damage != LoseSome && damage != Unlink || i%2 == 0):
		t.Must(os.Remove(file.Path))
	}
}

func imageOf(t *trial.Trial, node *cluster.Node) map[string][]byte {
	cluster.Nodes{node}.Freeze()
	defer cluster.Nodes{node}.Thaw()
	image := map[string][]byte{}
	for _, file := range node.ValueFiles() {
		content, err := os.ReadFile(file.Path)
		if !errors.Is(err, fs.ErrNotExist) {
			t.Must(err)
			image[filepath.Base(file.Path)] = content
		}
	}
	return image
}

// DamagedAcceptors must be repaired with nobody asking for the values.
func DamagedAcceptors(t *trial.Trial, damage Damage) {
	victims := t.Pick(2, t.Acceptors())
	Spoil(t, damage, victims)
	t.Restore()
	ProveHolders(t, victims)
}

// DamagedKeepers hits the leader alone, and then every keeper, so that a damaged one has to lead.
func DamagedKeepers(t *trial.Trial, damage Damage) {
	for _, victims := range []cluster.Nodes{{t.Leader()}, t.Keepers()} {
		Spoil(t, damage, victims)
		t.Restore()
		t.ReadBack(t.Keepers())
	}
	// An acceptor is given what the keepers now have.
	fresh := t.Pick(1, t.Acceptors())
	t.Survive(trial.Wipe, fresh)
	ProveHolders(t, fresh)
}

// DamageEverywhere has the acceptors repaired by a leader that must first be repaired from them.
func DamageEverywhere(t *trial.Trial, damage Damage) {
	victims := t.Pick(2, t.Acceptors())
	Spoil(t, damage, victims.And(t.Keepers()...))
	t.Restore()
	t.ReadBack(t.Keepers())
	ProveHolders(t, victims)
}
