// Rolling restarts all ten nodes in turn, under load and with WAN delays, checks that no client
// noticed, and says how long the slowest write took around each restart.
//
//	go run ./rolling
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

const stallTarget = 500 * time.Millisecond

func main() {
	runs := flag.Int("runs", 3, "how many clusters to restart, one after the other")
	teams := flag.Int("teams", 100, "teams of three clients, each sending as fast as it is answered")
	shards := flag.Int("shards", 0, "that many shards, and a fourth keeper that forwards all its requests")
	flag.Parse()

	// The defaults of `blindlog dev`, in place of a trial's tiny log.
	tuning := map[string]any{"segment_bytes": "64MiB", "log_bytes_floor": "2GB", "history_bytes": "128MiB"}
	var worst time.Duration
	for seed := range uint64(*runs) {
		restarts, err := run(trial.Options{
			Tuning: tuning, Load: load.Options{Teams: *teams}, Seed: seed, Shards: *shards, SpareKeeper: *shards > 0,
		})
		fmt.Printf("run %d\n", seed+1)
		for _, r := range restarts {
			fmt.Println(" ", r)
			worst = max(worst, r.slowestWrite)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	fmt.Printf("the slowest write of all: %v (target %v)\n", worst.Round(time.Millisecond), stallTarget)
	if worst > stallTarget {
		log.Fatal("the target was missed")
	}
}
