// The verdict on a copy of the store, such as a restored backup.

package history

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// CheckCopy is given a read of each folder of the copy. It must have every write that was
// acknowledged by `from`, with its version and revision, and none that was sent after `until`.
func CheckCopy(operations, copied []Operation, from, until time.Duration, drawingDir string) error {
	isLate := map[Value]bool{}
	settled := map[int]time.Duration{} // by folder: a write that was sent in time may take effect later
	for _, o := range operations {
		if o.Sent > until {
			for _, value := range o.Puts {
				isLate[value] = value != 0
			}
		} else if o.Writes() {
			settled[o.Folder] = max(settled[o.Folder], o.Returned)
		}
	}
	operations = slices.Clone(operations)
	var late error
	for _, read := range copied {
		if slices.ContainsFunc(read.Saw[:], func(it Record) bool { return isLate[it.Value] }) {
			late = fmt.Errorf("a later write is in %v", read)
		}
		read.Sent, read.Returned = from, max(until, settled[read.Folder])
		operations = append(operations, read)
	}
	if err := errors.Join(late, valuesHaveAnOrigin(operations), linearizable(operations, drawingDir)); err != nil {
		return fmt.Errorf("the copy as of %v to %v is wrong: %w", from, until, err)
	}
	return nil
}
