// Isolated runs the tests of this module, each in its own process. The scenarios of list/*.toml also
// get their own cores. They saturate a machine, measure its memory, mount disks, or show a bug that is still open.
//
//	go run ./isolated
//	go run ./isolated -shared
//	go run ./isolated -only Hostile -count 30 -v
//
// A test that is marked with an open bug is expected to fail. Any other failure fails the command.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"time"

	"blindlog/verify/cluster"
)

var (
	shared  = flag.Bool("shared", false, "run the tests that share the cores, and not those that have their own")
	only    = flag.String("only", "", "run only the tests whose name, package or open bug matches this regular expression")
	count   = flag.Int("count", 1, "run each test so many times")
	verbose = flag.Bool("v", false, "print every test's output")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	outcomes, err := runAll()
	if err != nil {
		log.Fatal(err)
	}
	if sumUp(outcomes) > 0 {
		os.Exit(1)
	}
}

func runAll() (outcomes []outcome, err error) {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp("", "blindlog-isolated-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	tests, err := findJobs(folder)
	if err != nil {
		return nil, err
	}
	tests = slices.DeleteFunc(tests, func(test job) bool {
		isWanted := slices.ContainsFunc([]string{test.Name, test.dir, test.OpenBug}, wanted.MatchString)
		return !isWanted || test.OnRequest != "" || (test.Cores == 0) != *shared
	})
	if len(tests) == 0 {
		return nil, fmt.Errorf("no test matches %q with -shared=%v", *only, *shared)
	}
	cores, err := cluster.UsableCores()
	if err != nil {
		return nil, err
	}
	runEach, began := schedule, time.Now()
	if *shared {
		runEach = share
	}
	runEach(slices.Repeat(tests, *count), cores, run, func(o outcome) {
		outcomes = append(outcomes, o)
		report(o, time.Since(began), *verbose)
	})
	return outcomes, nil
}
