// What `blindlog status` says of each shard.

package cluster

import (
	"fmt"
	"slices"
)

// Shard is one log, and the nodes that have a seat in it now.
type Shard struct {
	ID      int
	Leader  string // empty if there is none
	Serving bool
	Moving  *struct{ From, To string }
	Pass    string // how far it has come with dealing afresh
	Nodes   []Seat
	// The acceptors that `declare-lost` must name for a stalled recovery to end.
	DeclareLost []string `json:"declare_lost"`
}

// Seat is a node's state in one shard.
type Seat struct{ Name, State string }

// Shards runs `blindlog status --json`.
func (c *Cluster) Shards() ([]Shard, error) {
	report, err := c.survey()
	return report.Shards, err
}

// Seats says whether the node belongs to the shard.
func (s Shard) Seats(n *Node) bool {
	return slices.ContainsFunc(s.Nodes, func(seat Seat) bool { return seat.Name == n.Name })
}

func (s survey) shardsInService() bool {
	for _, state := range s.status() {
		if state == "down" {
			return false
		}
	}
	return !slices.ContainsFunc(s.Shards, func(shard Shard) bool { return !shard.inService() })
}

// inService says whether one keeper leads, and all else is well but for a seat that is moving.
func (s Shard) inService() bool {
	leaders := 0
	for _, seat := range s.Nodes {
		isMoving := s.Moving != nil && (seat.Name == s.Moving.From || seat.Name == s.Moving.To)
		if seat.State == "leader" {
			leaders++
		} else if seat.State != "standby" && seat.State != "voting" && !isMoving {
			return false
		}
	}
	return leaders == 1
}

func (s Shard) String() string {
	return fmt.Sprintf("[shard %d: %v, moving %v]", s.ID, s.Nodes, s.Moving)
}
