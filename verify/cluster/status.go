// What `blindlog status` says, and waiting for it to say something.

package cluster

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"time"
)

// Status is each node's state by name: leader, standby, voting, catching-up or down.
type Status map[string]string

// Details is what a node reports about itself. All is zero for one that is down.
type Details struct {
	Ballot, Committed int // a keeper's
	InFlight          int `json:"in_flight"`
	Promised, End     int // an acceptor's
}

type nodeReport struct {
	Name, State string
	Details     Details
}

// Status runs `blindlog status --json`.
func (c *Cluster) Status() (Status, error) {
	reports, err := c.survey()
	status := Status{}
	for _, report := range reports {
		status[report.Name] = report.State
	}
	return status, err
}

// Details runs the same command, for each node's figures by name.
func (c *Cluster) Details() (map[string]Details, error) {
	reports, err := c.survey()
	details := map[string]Details{}
	for _, report := range reports {
		details[report.Name] = report.Details
	}
	return details, err
}

func (c *Cluster) survey() ([]nodeReport, error) {
	// An unwell cluster may be reported with a non-zero exit code, so only the output counts.
	output, exit := exec.Command(Binary(), "status", "--config", c.Config(), "--json").Output()
	var report struct{ Nodes []nodeReport }
	if err := json.Unmarshal(output, &report); err != nil {
		return nil, fmt.Errorf("`blindlog status` (%v): %w", exit, err)
	}
	return report.Nodes, nil
}

// Leader waits until exactly one keeper says that it leads.
func (c *Cluster) Leader() (*Node, error) { return c.LeaderAmong(c.Keepers()) }

// LeaderAmong waits until exactly one of these keepers says that it leads.
func (c *Cluster) LeaderAmong(keepers Nodes) (leader *Node, err error) {
	err = c.await(fmt.Sprint("one leader among ", keepers), func(status Status) bool {
		leaders := status.leaders(keepers)
		if len(leaders) == 1 {
			leader = leaders[0]
		}
		return leader != nil
	})
	return leader, err
}

// AwaitHealthy waits until a keeper leads (or one for each shard), the others stand by and all acceptors vote.
func (c *Cluster) AwaitHealthy() error { return c.AwaitInService(c.Nodes) }

// AwaitInService is AwaitHealthy for some of the nodes, which must include a keeper.
func (c *Cluster) AwaitInService(nodes Nodes) error {
	return c.await(fmt.Sprint("service from ", nodes), func(status Status) bool {
		following := nodes.Where(func(n *Node) bool {
			return status[n.Name] == "standby" || status[n.Name] == "voting"
		})
		leaders := len(status.leaders(nodes))
		return 1 <= leaders && leaders <= c.shards && leaders+len(following) == len(nodes)
	})
}

func (s Status) leaders(nodes Nodes) Nodes {
	return nodes.Where(func(n *Node) bool { return s[n.Name] == "leader" })
}

func (c *Cluster) await(what string, reached func(Status) bool) error {
	for deadline := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		status, err := c.Status()
		if err != nil || reached(status) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v for %s; status: %v", Patience, what, status)
		}
	}
}
