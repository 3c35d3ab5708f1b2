// What a node's process has cost so far, as Linux counts it.

package cluster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// Usage is the memory and CPU time of one run of a node.
type Usage struct {
	ResidentBytes, PeakBytes int64
	CPU                      time.Duration
}

// Usage needs the node to be running.
func (n *Node) Usage() (Usage, error) {
	const tick = 10 * time.Millisecond
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.process.Pid))
	if err := errors.Join(statusErr, statErr); err != nil {
		return Usage{}, err
	}
	var peakKiB, residentKiB, user, system int64
	_, memory, _ := strings.Cut(string(status), "VmHWM:")
	_, memoryErr := fmt.Sscanf(memory, "%d kB\nVmRSS: %d kB", &peakKiB, &residentKiB)
	_, cpuErr := fmt.Sscan(strings.Join(strings.Fields(string(stat))[13:15], " "), &user, &system)
	return Usage{residentKiB << 10, peakKiB << 10, time.Duration(user+system) * tick}, errors.Join(memoryErr, cpuErr)
}
