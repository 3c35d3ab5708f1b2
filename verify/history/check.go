// The verdict on a history, and the rules that reach across folders.

package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Check returns the first breach of each rule. A folder that is not linearizable is drawn as a
// web page in drawingDir.
func Check(operations []Operation, drawingDir string) error {
	return errors.Join(
		valuesHaveAnOrigin(operations),
		RevisionsFollowTime(operations),
		linearizable(operations, drawingDir))
}

// valuesHaveAnOrigin requires all that was read to come, intact, from a write that was not
// refused, and to carry the revision at which that write was acknowledged.
func valuesHaveAnOrigin(operations []Operation) error {
	origins := map[Value]*Operation{}
	for i := range operations {
		for _, value := range operations[i].Puts {
			origins[value] = &operations[i]
		}
	}
	for _, o := range operations {
		if o.Garbled != "" {
			return fmt.Errorf("corrupt answer: %s in %v", o.Garbled, o)
		}
		for _, record := range o.Saw {
			switch origin := origins[record.Value]; {
			case record.Value == 0:
			case origin == nil:
				return fmt.Errorf("corrupt answer: nobody wrote #%d in %v", record.Value, o)
			case origin.Outcome == Refused || origin.GuardFailed:
				return fmt.Errorf("a refused write appeared: %v was seen by %v", origin, o)
			case origin.wasCarriedOut() && origin.Revision != record.Revision:
				return fmt.Errorf("revision changed: %v has revision %d in %v", origin, record.Revision, o)
			}
		}
	}
	return nil
}

// RevisionsFollowTime ties the folders into one order: no answer has a revision below one that
// was returned before its request was sent, and each change has a new revision of its own.
func RevisionsFollowTime(operations []Operation) error {
	var bySent []*Operation
	for i := range operations {
		if operations[i].Outcome == Answered {
			bySent = append(bySent, &operations[i])
		}
	}
	byReturned := slices.Clone(bySent)
	slices.SortFunc(bySent, func(a, b *Operation) int { return cmp.Compare(a.Sent, b.Sent) })
	slices.SortFunc(byReturned, func(a, b *Operation) int { return cmp.Compare(a.Returned, b.Returned) })

	type position struct {
		shard    uint64
		revision int64
	}
	newest := map[uint64]*Operation{}
	changes := map[position]*Operation{}
	for _, o := range bySent {
		for ; byReturned[0].Returned < o.Sent; byReturned = byReturned[1:] {
			if done := byReturned[0]; newest[done.Shard] == nil || done.Revision > newest[done.Shard].Revision {
				newest[done.Shard] = done
			}
		}
		if before := newest[o.Shard]; before != nil &&
			(o.Revision < before.Revision || o.Revision == before.Revision && o.Saved()) {
			return fmt.Errorf("revision went back: %v came after %v", o, before)
		}
		if at := (position{o.Shard, o.Revision}); o.Saved() {
			if changes[at] != nil {
				return fmt.Errorf("revision used twice: %v and %v", changes[at], o)
			}
			changes[at] = o
		}
	}
	return nil
}
