// The files that hold large values on a keeper and their fragments on an acceptor, and metrics.

package cluster

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// IsValues tells a file of values or fragments from all others.
func (f File) IsValues() bool { return filepath.Ext(f.Path) == ".values" }

// EndSlot is the slot after the last one that a file of values covers, as its name says. A file
// that is still being written has none.
func (f File) EndSlot() int {
	var first, end int
	if _, err := fmt.Sscanf(filepath.Base(f.Path), "%d-%d.", &first, &end); err != nil {
		return math.MaxInt
	}
	return end
}

// ValueFiles are in order of their first slots.
func (n *Node) ValueFiles() []File {
	return slices.DeleteFunc(n.Files(), func(file File) bool { return !file.IsValues() })
}

// Metric is the sum of one of the node's metrics over all its labels. The name leaves out "blindlog_".
func (n *Node) Metric(name string) (sum float64, err error) {
	response, err := http.Get("http://" + n.Monitor + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	for _, line := range regexp.MustCompile(`(?m)^blindlog_`+name+`(?:\{.*\})? (.*)$`).FindAllSubmatch(text, -1) {
		value, _ := strconv.ParseFloat(string(line[1]), 64) // Prometheus's format is Go's
		sum += value
	}
	return sum, err
}
