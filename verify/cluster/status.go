// What `blindlog status` says, and waiting for it to say something.

package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"syscall"
	"time"
)

// Status is each node's state by name: leader, standby, voting, catching-up or down.
type Status map[string]string

// Details is what a node reports about itself. All is zero for one that is down.
type Details struct {
	Ballot, Committed int // a keeper's
	InFlight          int `json:"in_flight"`
	Trim              int // a keeper's
	Start             int // an acceptor's
	Promised, End     int // an acceptor's
}

type survey struct {
	Nodes []struct {
		Name, State string
		Details     Details
		Offences    []string
		// A leader has this only until it is known to lack no value.
		PercentDone *int `json:"percent_done"`
	}
	Shards []Shard
	Spare  int `json:"failures_to_spare"`
}

func (s survey) status() Status {
	status := Status{}
	for _, node := range s.Nodes {
		status[node.Name] = node.State
	}
	return status
}

// Status runs `blindlog status --json`.
func (c *Cluster) Status() (Status, error) {
	report, err := c.survey()
	return report.status(), err
}

// Details runs the same command, for each node's figures by name.
func (c *Cluster) Details() (map[string]Details, error) {
	report, err := c.survey()
	details := map[string]Details{}
	for _, node := range report.Nodes {
		details[node.Name] = node.Details
	}
	return details, err
}

// Offences runs the same command, for what each acceptor has been caught doing, and for how many
// more machines may fail.
func (c *Cluster) Offences() (byName map[string][]string, spare int, err error) {
	report, err := c.survey()
	byName = map[string][]string{}
	for _, node := range report.Nodes {
		byName[node.Name] = node.Offences
	}
	return byName, report.Spare, err
}

func (c *Cluster) survey() (report survey, err error) {
	// An unwell cluster may be reported with a non-zero exit code, so only the output counts.
	output, exit := exec.Command(Binary(), "status", "--config", c.Config(), "--json").Output()
	if err := json.Unmarshal(output, &report); err != nil {
		return report, fmt.Errorf("`blindlog status` (%v): %w", exit, err)
	}
	return report, nil
}

// Leader waits until exactly one keeper says that it leads; with shards, the first of them.
func (c *Cluster) Leader() (*Node, error) { return c.LeaderAmong(c.Keepers()) }

// LeaderAmong waits until exactly one of these keepers says that it leads.
func (c *Cluster) LeaderAmong(keepers Nodes) (leader *Node, err error) {
	err = c.await(fmt.Sprint("one leader among ", keepers), func(report survey) bool {
		leaders := report.status().leaders(keepers)
		if c.Sharded() {
			leaders = keepers.Where(func(n *Node) bool { return n.Name == report.Shards[0].Leader })
		}
		if len(leaders) == 1 {
			leader = leaders[0]
		}
		return leader != nil
	})
	return leader, err
}

// AwaitHealthy waits until one keeper leads, the others stand by, all take clients, and all acceptors vote.
func (c *Cluster) AwaitHealthy() error {
	if c.Sharded() {
		return c.await("service in every shard", func(s survey) bool {
			return s.shardsInService() && s.leadersAreWhole() && c.Nodes.takeClients()
		})
	}
	return c.AwaitInService(c.Nodes)
}

// AwaitInService is AwaitHealthy for some of one shard's nodes, which must include a keeper.
func (c *Cluster) AwaitInService(nodes Nodes) error {
	return c.await(fmt.Sprint("service from ", nodes), func(report survey) bool {
		status := report.status()
		following := nodes.Where(func(n *Node) bool {
			return status[n.Name] == "standby" || status[n.Name] == "voting"
		})
		return len(status.leaders(nodes)) == 1 && len(following) == len(nodes)-1 && report.leadersAreWhole() && nodes.takeClients()
	})
}

// takeClients says whether each keeper that runs here has opened its port for clients, which it does last.
func (nodes Nodes) takeClients() bool {
	for _, n := range nodes.Keepers().Where((*Node).Running) {
		conn, err := net.DialTimeout("tcp", n.Client, time.Second)
		if err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
}

// RequireWholeLeader fails unless a keeper leads that lacks no value.
func (c *Cluster) RequireWholeLeader() error {
	report, err := c.survey()
	if err == nil && (len(report.status().leaders(c.Keepers())) == 0 || !report.leadersAreWhole()) {
		return fmt.Errorf("no leader has all values: %v", report.status())
	}
	return err
}

func (s survey) leadersAreWhole() bool {
	for _, node := range s.Nodes {
		if node.State == "leader" && node.PercentDone != nil {
			return false
		}
	}
	return true
}

func (s Status) leaders(nodes Nodes) Nodes {
	return nodes.Where(func(n *Node) bool { return s[n.Name] == "leader" })
}

func (c *Cluster) await(what string, reached func(survey) bool) error {
	for deadline := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		report, err := c.survey()
		if err != nil || reached(report) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v for %s; status: %v %v", Patience, what, report.status(), report.Shards)
		}
	}
}
