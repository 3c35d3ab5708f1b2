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

// Status runs `blindlog status --json`.
func (c *Cluster) Status() (Status, error) {
	// An unwell cluster may be reported with a non-zero exit code, so only the output counts.
	output, exit := exec.Command(Binary(), "status", "--config", c.Config(), "--json").Output()
	var report struct {
		Nodes []struct{ Name, State string }
	}
	if err := json.Unmarshal(output, &report); err != nil {
		return nil, fmt.Errorf("`blindlog status` (%v): %w", exit, err)
	}
	status := Status{}
	for _, node := range report.Nodes {
		status[node.Name] = node.State
	}
	return status, nil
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

// AwaitHealthy waits until one keeper leads, the others stand by and all acceptors vote.
func (c *Cluster) AwaitHealthy() error { return c.AwaitInService(c.Nodes) }

// AwaitInService is AwaitHealthy for some of the nodes, which must include a keeper.
func (c *Cluster) AwaitInService(nodes Nodes) error {
	return c.await(fmt.Sprint("service from ", nodes), func(status Status) bool {
		following := nodes.Where(func(n *Node) bool {
			return status[n.Name] == "standby" || status[n.Name] == "voting"
		})
		return len(status.leaders(nodes)) == 1 && len(following) == len(nodes)-1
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
