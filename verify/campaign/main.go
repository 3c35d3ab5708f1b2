// Campaign is the long black-box test: every combination of failures that the promises cover,
// failures beyond them, and a random soak, all under recorded load.
//
//	go run ./campaign -soak 1000 -parallel 4
//	go run ./campaign -ids -parallel 4
//	go run ./campaign -leases -parallel 4
//	go run ./campaign -shards 4 -parallel 4
//	go run ./campaign -steps 1000 -only ^steps -parallel 4
package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"blindlog/verify/leased"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

type result struct {
	part   string
	report trial.Report
	failed bool
}

func main() {
	soakFaults := flag.Int("soak", 100, "random faults at the least, after the fixed combinations")
	stepFaults := flag.Int("steps", 1, "faults aimed at the steps of a move, rounded up so that each kind meets each step equally often")
	seed := flag.Uint64("seed", 1, "decides the faults and the requests")
	// This finds faults that only show at saturation; how many more was not measured. It is off
	// because each round then needs far more of the machine. Turn it on after a change to flow
	// control or catching up. See journal/fault-campaign.md.
	heavy := flag.Bool("heavy", false, "300 clients that never pause, instead of about 1,000 requests a second")
	ids := flag.Bool("ids", false, "give every write a request id, and send it again until it is answered")
	leases := flag.Bool("leases", false, "hold, renew, revoke and abandon leases throughout")
	parallel := flag.Int("parallel", 1, "clusters at a time")
	shards := flag.Int("shards", 1, "logs in each cluster; more than one adds the rounds that move them")
	cache := flag.String("cache", "", "the keepers' cache_bytes. With 64KiB nearly every read is of the disk, and writes step aside")
	spread := flag.Bool("spread", false, "batches of 16KiB, so that keepers send their own values even under this load")
	hot := flag.String("hot", "", "give every node cold storage, and these hot_bytes. The least is 1MiB")
	only := flag.String("only", "", "run only the rounds whose names match this regular expression")
	flag.Parse()
	wanted, err := regexp.Compile(*only)
	if err != nil || *parallel < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	weight := load.Light
	if *heavy {
		weight = load.Heavy
	}

	var results []result
	var mutex sync.Mutex
	var clusters errgroup.Group
	clusters.SetLimit(*parallel)
	began := time.Now()
	rounds := append(plan(*soakFaults, *shards), stepRounds(*stepFaults, *seed)...)
	// How many those are depends on the seed, and must not decide the modes of the rest.
	others := len(rounds)
	for number, r := range slices.Concat(rounds, valueRounds(), crowdRounds(), custodyRounds(*shards)) {
		if number >= others {
			number -= others
		}
		// Modes alternate, so two runs with consecutive seeds put every round through both.
		sharing := []string{"ssms", "shamir"}[(*seed+uint64(number))%2]
		options := r.layout
		options.Sharing, options.Load, options.Seed = sharing, cmp.Or(options.Load, weight), *seed<<16+uint64(number)
		options.Load.IDs = *ids
		options.Tuning = map[string]any{}
		if *cache != "" {
			options.Tuning["cache_bytes"] = *cache
		}
		if options.ColdStorage = *hot != ""; options.ColdStorage {
			options.Tuning["hot_bytes"] = *hot
		}
		if *spread {
			options.Tuning["batch_bytes_max"] = "16KiB"
		}
		maps.Copy(options.Tuning, r.layout.Tuning)
		if !wanted.MatchString(r.name()) {
			continue
		}
		clusters.Go(func() error {
			script := r.script
			if *leases {
				script = leased.Beside(script)
			}
			report, err := trial.Run(options, script)
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result{r.part, report, err != nil})
			fmt.Printf("%6.0fs  %-22s %-6s %3d faults %8d requests  ",
				time.Since(began).Seconds(), r.name(), sharing, report.Faults, report.Requests)
			if err != nil {
				fmt.Printf("FAILED (again: -seed %d -soak %d -steps %d -shards %d -heavy=%t -ids=%t -leases=%t -spread=%t -cache=%s -hot=%s -only '^%s$')\n%v\n", *seed, *soakFaults, *stepFaults, *shards, *heavy, *ids, *leases, *spread, *cache, *hot, r.name(), err)
			} else {
				fmt.Println("ok")
			}
			return err
		})
	}
	failure := clusters.Wait()
	if len(results) == 0 {
		fmt.Fprintf(os.Stderr, "no round matches %q\n", *only)
		os.Exit(2)
	}
	summarize(results)
	tabulateMeetings(results)
	if failure != nil {
		os.Exit(1)
	}
}

func summarize(results []result) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\n\trounds\tfailed\tfaults\trequests\twrites saved\trefused\tunknown\tanswer gone\tevents watched\tresumed: median\tslowest\t")
	var parts []string
	for _, r := range results {
		if !slices.Contains(parts, r.part) {
			parts = append(parts, r.part)
		}
	}
	for _, part := range append(parts, "all") {
		var sum trial.Report
		var rounds, failed int
		for _, r := range results {
			if part == r.part || part == "all" {
				sum.Add(r.report)
				if rounds++; r.failed {
					failed++
				}
			}
		}
		median, slowest := "-", "-"
		if times := slices.Sorted(slices.Values(sum.Resumptions)); len(times) > 0 {
			median = times[len(times)/2].Round(time.Millisecond).String()
			slowest = times[len(times)-1].Round(time.Millisecond).String()
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t\n",
			part, rounds, failed, sum.Faults, sum.Requests, sum.Saved, sum.Refused, sum.Unknown, sum.AnswerGone, sum.Events, median, slowest)
	}
	table.Flush()
	var all trial.Report
	for _, r := range results {
		all.Add(r.report)
	}
	fmt.Printf("\nChecked: %d restores, %d erasures, %d lines of the audit trail.\n", all.Restores, all.Erasures, all.Audited)
}
