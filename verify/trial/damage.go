// Disks that misbehave. Nothing here knows the formats: any file may be hit, anywhere.

package trial

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"blindlog/verify/cluster"
)

// Damage is something that happens to the files of a node that is down.
type Damage string

const (
	FlipBits     Damage = "flipped-bits"     // one bit in each of a few files
	FlipSegments Damage = "flipped-segments" // one bit in each segment, so that the node may start unaware
	FlipMetadata Damage = "flipped-metadata" // one bit in each other file
	TearTail     Damage = "torn-tail"        // the segment written last loses its end
	LoseFile     Damage = "missing-file"     // a segment
	LoseMetadata Damage = "missing-metadata" // any other file
)

// Damages are all of them.
var Damages = []Damage{FlipBits, FlipSegments, FlipMetadata, TearTail, LoseFile, LoseMetadata}

const tornBytesMax = 16 << 10

// Spoil kills the victims and damages their folders, as one fault.
func (t *Trial) Spoil(damage Damage, victims cluster.Nodes) {
	t.Inflict(Kill, victims)
	for _, victim := range victims {
		for _, file := range t.targets(damage, victim) {
			t.Note("%s: %s", damage, file.Path)
			if damage == LoseFile || damage == LoseMetadata {
				t.Must(os.Remove(file.Path))
			} else if damage == TearTail {
				t.Must(os.Truncate(file.Path, max(0, int64(len(t.written(file)))-1-t.Random.Int64N(tornBytesMax))))
			} else {
				t.FlipBit(file, t.Random.Int64N(int64(max(1, len(t.written(file))))))
			}
		}
	}
}

func (t *Trial) targets(damage Damage, victim *cluster.Node) []cluster.File {
	files := slices.DeleteFunc(victim.Files(), func(file cluster.File) bool {
		wantSegment := damage != FlipMetadata && damage != LoseMetadata
		return file.Size == 0 || damage != FlipBits && wantSegment != file.IsSegment()
	})
	t.Require(len(files) > 0, "%s has no file to suffer %s", victim, damage)
	t.Random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	switch damage {
	case FlipBits:
		return files[:min(3, len(files))]
	case TearTail:
		return []cluster.File{slices.MaxFunc(files, func(a, b cluster.File) int { return a.Changed.Compare(b.Changed) })}
	case LoseFile, LoseMetadata:
		return files[:1]
	default:
		return files
	}
}

// written is the file without the zeros of space that is only reserved.
func (t *Trial) written(file cluster.File) []byte {
	content, err := os.ReadFile(file.Path)
	t.Must(err)
	return bytes.TrimRight(content, "\x00")
}

// FlipBit changes one bit in place.
func (t *Trial) FlipBit(file cluster.File, offset int64) {
	t.Note("flip a bit at %d of %s", offset, file.Path)
	handle, err := os.OpenFile(file.Path, os.O_RDWR, 0)
	t.Must(err)
	var one [1]byte
	_, readErr := handle.ReadAt(one[:], offset)
	one[0] ^= 1 << t.Random.IntN(8)
	_, writeErr := handle.WriteAt(one[:], offset)
	t.Must(errors.Join(readErr, writeErr, handle.Close()))
}

// Nurse starts damaged nodes and watches over them during some steps, which must not act on nodes.
// Each may repair itself or stop; one that stops gets an empty disk, as from an operator, once.
func (t *Trial) Nurse(damaged cluster.Nodes, steps func()) {
	t.Revive(damaged)
	finished, outcome := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			stopped := damaged.Where((*cluster.Node).Quit)
			damaged = damaged.Except(stopped...)
			if err := errors.Join(stopped.Wipe(), stopped.Start()); err != nil {
				outcome <- err
				return
			}
			select {
			case <-finished:
				outcome <- nil
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	defer func() {
		close(finished)
		t.Must(<-outcome)
	}()
	steps()
}

// Recuperate requires damaged nodes to return to service, all records to read back, and the
// cluster to clean its whole log, after which no damage can be left in it.
func (t *Trial) Recuperate(damaged cluster.Nodes) {
	t.Nurse(damaged, func() {
		t.Must(t.AwaitHealthy())
		t.ReadBack(t.Keepers())
		t.AwaitFullPass(t.Keepers())
		t.Must(t.AwaitHealthy())
	})
}
