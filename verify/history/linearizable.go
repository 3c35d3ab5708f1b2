// The sequential model of one folder, and Porcupine's search for an order that fits it.

package history

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A search that runs out of time is a failure, never a pass.
const searchTimeMax = time.Minute

type folder [FolderKeys]struct {
	value   Value
	version int64
}

var model = porcupine.Model{
	Init:              func() any { return folder{} },
	Step:              func(state, input, _ any) (bool, any) { return step(state.(folder), input.(*Operation)) },
	DescribeOperation: func(input, _ any) string { return input.(*Operation).String() },
}

func step(state folder, o *Operation) (possible bool, next folder) {
	guardFails := o.Guard != nil && state[o.Guard.Key].value != o.Guard.Record.Value
	if o.wasCarriedOut() && guardFails != o.GuardFailed {
		return false, state
	}
	if o.Outcome == Answered {
		for key, held := range state {
			if o.Looks[key] && (o.Saw[key].Value != held.value || o.Saw[key].Version != held.version) {
				return false, state
			}
		}
	}
	if guardFails {
		return true, state
	}
	for key := range state {
		if o.Puts[key] != 0 {
			state[key].value = o.Puts[key]
			state[key].version++
		} else if o.Deletes[key] {
			state[key].value, state[key].version = 0, 0
		}
	}
	return true, state
}

// linearizable leaves refused requests out, so any trace of one makes the history impossible. A
// write of unknown outcome never returns: ordering it last is the same as its never happening.
func linearizable(operations []Operation, drawingDir string) error {
	var end time.Duration
	for _, o := range operations {
		end = max(end, o.Returned+time.Millisecond)
	}
	folders := map[int][]porcupine.Operation{}
	for i := range operations {
		o := &operations[i]
		entry := porcupine.Operation{ClientId: o.Server, Input: o, Call: int64(o.Sent), Return: int64(o.Returned)}
		if o.Outcome == Unknown && o.Writes() {
			entry.Return = int64(end)
		} else if !o.wasCarriedOut() {
			continue
		}
		folders[o.Folder] = append(folders[o.Folder], entry)
	}
	for _, number := range slices.Sorted(maps.Keys(folders)) {
		if porcupine.CheckOperationsTimeout(model, folders[number], searchTimeMax) == porcupine.Ok {
			continue
		}
		verdict, attempts := porcupine.CheckOperationsVerbose(model, folders[number], searchTimeMax)
		drawing := filepath.Join(drawingDir, fmt.Sprintf("folder-%d.html", number))
		return errors.Join(
			fmt.Errorf("not linearizable: Porcupine's verdict on folder %d is %s; see %s", number, verdict, drawing),
			porcupine.VisualizePath(model, attempts, drawing))
	}
	return nil
}
