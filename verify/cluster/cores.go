// The cores that a test has, and that its nodes are held to.

package cluster

import (
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// UsableCores lists the cores on which this process may run.
func UsableCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// confine holds the nodes to the first `count` usable cores from their next start on, or to none in
// particular if that is zero. So the clusters of one test share the same cores.
func (nodes Nodes) confine(count int) error {
	cores, err := UsableCores()
	for _, n := range nodes {
		n.cores = cores[:min(count, len(cores))]
	}
	return err
}

func onCores(cores []int, command *exec.Cmd) *exec.Cmd {
	if len(cores) == 0 {
		return command
	}
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	return exec.Command("taskset", append([]string{"--cpu-list", strings.Join(list, ",")}, command.Args...)...)
}
