// Machines loads a cluster that runs on separate machines, while you harm them by whatever means
// you have. It checks every answer, and holds the cluster to what is promised for each fault.
// docs/separate-machines.md has the whole procedure.
//
//	my-faults | go run ./machines -cluster DIR
//
// It learns of the faults from its standard input, one line for each step, and stops at the end of it:
//
//	power-loss, power-cut, disk-cap, link-cap or partition    just before the fault is applied
//	lifted                                                    once it is lifted, or the machines are started again
//	end                                                       the same as the end of the input
//
// A line may start with the Unix time at which the step happened. Otherwise it happened just now.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/load"
)

const (
	// Each client sends this often, so the rate is set by how many there are.
	interval       = 100 * time.Millisecond
	expectedLength = 5 * time.Minute
)

func main() {
	dir := flag.String("cluster", "cluster", "the administrator's folder, as `blindlog init` made it, of an empty cluster")
	rate := flag.Int("rate", 4500, "requests a second, of which 65% are writes, spread evenly over the keepers")
	connections := flag.Int("connections", 32, "connections to each keeper")
	cold := flag.Int("cold", 0, "records to save before the faults; with any, every node must compact and trim during the faults")
	out := flag.String("out", ".", "the folder for timeline.txt, and for the drawing of a wrong history")
	flag.Parse()
	log.SetFlags(0)
	if err := run(*dir, *rate, *connections, *cold, *out); err != nil {
		log.Fatal("FAILED: ", err)
	}
	fmt.Println("PASSED")
}

func run(dir string, rate, connections, cold int, out string) error {
	c, err := cluster.Attach(dir)
	if err != nil {
		return err
	}
	if err := c.AwaitHealthy(); err != nil {
		return err
	}
	var servers []clientv3.KV
	var everyServer []int
	for i, keeper := range c.Keepers() {
		connected, err := connect(c, keeper, connections)
		if err != nil {
			return err
		}
		servers, everyServer = append(servers, connected), append(everyServer, i)
	}

	teams := int(float64(rate) * interval.Seconds() / float64(len(servers)))
	l := load.Start(servers, load.Options{Teams: teams, Interval: interval, Expected: rate * int(expectedLength.Seconds())})
	stopPolling := pollStatus(c, l)
	// Among the load's writes, so that every file keeps a few values when the rest die.
	if err := l.Fill(cold, 30*time.Second); err != nil {
		return fmt.Errorf("saving the cold records: %w", err)
	}
	stopWatching := watchCollection(c.Nodes, l)
	fmt.Println("The load is running. Leave it ten seconds to show the usual latency.")
	faults, misread := readFaults(os.Stdin, l)
	// Stopping cuts short the requests that are open, which must not count against the cluster.
	time.Sleep(time.Second)
	l.Stop()
	r := record{keepers: c.Keepers(), operations: l.History(), statuses: stopPolling()}
	failure := errors.Join(misread, r.writeTimeline(out, faults), r.judge(faults))
	if collection := stopWatching(); cold > 0 && len(faults) > 0 {
		failure = errors.Join(failure, collection.judge(faults[0].applied))
	}

	if err := l.ReadBack(everyServer, 30*time.Second); err != nil {
		failure = errors.Join(failure, fmt.Errorf("reading back: %w", err))
	} else {
		fmt.Println("Every record was read back from every keeper.")
	}
	wrong := history.Check(l.History(), out)
	if wrong == nil {
		fmt.Printf("No answer was wrong, in %d requests with %d acknowledged writes.\n", len(l.History()), r.saved())
	}
	return errors.Join(failure, wrong)
}
