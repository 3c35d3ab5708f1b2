// Whether garbage collection was at work during the faults. If not, they missed its writes.

package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
)

const metricsInterval = time.Second

// A node must be seen to compact, and to trim, in at least this part of its samples.
const busyPartMin = 0.1

// sample says whether a running node has compacted and trimmed since the sample before.
type sample struct {
	at                 time.Duration
	compacted, trimmed bool
}

type collection struct {
	nodes   cluster.Nodes
	samples [][]sample // by node
}

func watchCollection(nodes cluster.Nodes, l *load.Load) (stop func() collection) {
	c := collection{nodes, make([][]sample, len(nodes))}
	var watching sync.WaitGroup
	stopped := make(chan struct{})
	for i, node := range nodes {
		watching.Go(func() {
			var lastCompacted, lastTrim float64
			for ticks, wasUp := time.Tick(metricsInterval), false; ; {
				compacted, compactedErr := node.Metric("compacted_bytes_total")
				trim, trimErr := node.Metric("trim_slot")
				isUp := compactedErr == nil && trimErr == nil
				if wasUp && isUp {
					c.samples[i] = append(c.samples[i], sample{l.Now(), compacted > lastCompacted, trim > lastTrim})
				}
				lastCompacted, lastTrim, wasUp = compacted, trim, isUp
				select {
				case <-ticks:
				case <-stopped:
					return
				}
			}
		})
	}
	return func() collection {
		close(stopped)
		watching.Wait()
		return c
	}
}

func (c collection) judge(since time.Duration) (failure error) {
	for i, node := range c.nodes {
		var samples, compacted, trimmed int
		for _, s := range c.samples[i] {
			if s.at < since {
				continue
			}
			samples++
			if s.compacted {
				compacted++
			}
			if s.trimmed {
				trimmed++
			}
		}
		fmt.Printf("%s compacted in %d and trimmed in %d of %d seconds\n", node, compacted, trimmed, samples)
		if float64(min(compacted, trimmed)) <= busyPartMin*float64(samples) {
			failure = errors.New("garbage collection was too seldom at work: tune the cluster as docs/separate-machines.md says")
		}
	}
	return failure
}
