// Isolated runs the scenarios of list/*.toml, each in its own process and on its own cores.
// They saturate a machine, measure its memory, mount disks, or show a bug that is still open.
//
//	go run ./isolated
//	go run ./isolated -only Hostile -v
//
// A test that is marked with an open bug is expected to fail. Any other failure fails the command.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/isolated/list"
)

func main() {
	only := flag.String("only", "", "run only the tests whose name or open bug matches this regular expression")
	verbose := flag.Bool("v", false, "print every test's output")
	flag.Parse()
	log.SetFlags(0)
	wanted, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	tests := slices.DeleteFunc(list.Tests(), func(test list.Test) bool {
		return !wanted.MatchString(test.Name) && !wanted.MatchString(test.OpenBug)
	})
	if len(tests) == 0 {
		log.Fatalf("no test matches %q", *only)
	}
	counts, err := runAll(tests, *verbose)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d failed as expected, %d passed though marked with an open bug\n",
		counts[failedAsExpected], counts[passedThoughMarked]+counts[passedThisTime])
	fmt.Printf("isolated: %d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	if counts[failed] > 0 {
		os.Exit(1)
	}
}

func runAll(tests []list.Test, verbose bool) (map[verdict]int, error) {
	folder, err := os.MkdirTemp("", "blindlog-isolated-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	program := filepath.Join(folder, "scenarios.test")
	if output, err := exec.Command("go", "test", "-c", "-o", program, "./scenarios").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the scenarios: %w\n%s", err, output)
	}
	cores, err := cluster.UsableCores()
	if err != nil {
		return nil, err
	}
	counts, began := map[verdict]int{}, time.Now()
	schedule(tests, cores,
		func(test list.Test, cores []int) outcome { return run(program, test, cores) },
		func(o outcome) {
			counts[o.verdict]++
			report(o, time.Since(began), verbose)
		})
	return counts, nil
}

func report(o outcome, elapsed time.Duration, verbose bool) {
	fmt.Printf("%4.0fs  %-62s %4.0fs  %s %s\n", elapsed.Seconds(), o.test.Name, o.took.Seconds(), o.verdict, o.test.OpenBug)
	switch {
	case verbose || o.verdict == failed:
		fmt.Println(o.output)
	case o.verdict == failedAsExpected || o.verdict == skipped:
		// Enough to see why it did not run, or that it failed for its bug and not for another reason.
		messages := regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: .*`).FindAllString(o.output, -1)
		messages = slices.DeleteFunc(messages, func(message string) bool { return strings.Contains(message, " are kept in ") })
		for _, message := range messages[max(0, len(messages)-2):] {
			fmt.Printf("         %.200s\n", strings.TrimSpace(message))
		}
	}
}
