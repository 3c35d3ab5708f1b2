// What the command prints.

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Lines of `go test -v` that say nothing of a failure.
var chatter = regexp.MustCompile(`^\s*(=== |--- PASS|PASS$|FAIL$|$)`)

func report(o outcome, elapsed time.Duration, verbose bool) {
	fmt.Printf("%4.0fs  %-72s %4.0fs %4.0fs of CPU  %s %s\n", elapsed.Seconds(), o.test.dir+"."+o.test.Name,
		o.took.Seconds(), o.cpu.Seconds(), o.verdict, o.test.OpenBug)
	switch {
	case verbose || o.verdict == failed:
		fmt.Println(o.output)
	case o.verdict == failedAsExpected || o.verdict == skipped:
		// Enough to see why it did not run, or how its bug showed.
		messages := regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: .*`).FindAllString(o.output, -1)
		messages = slices.DeleteFunc(messages, func(message string) bool { return strings.Contains(message, " are kept in ") })
		printLast(2, messages)
	}
}

// sumUp ends with each failed test's last lines, since CI keeps only the end of the output. It returns how many failed.
func sumUp(outcomes []outcome) (failures int) {
	counts := map[verdict]int{}
	for _, o := range outcomes {
		counts[o.verdict]++
	}
	fmt.Printf("%d failed as expected, %d passed though marked with an open bug\n",
		counts[failedAsExpected], counts[passedThoughMarked]+counts[passedThisTime])
	fmt.Printf("isolated: %d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	for _, o := range outcomes {
		if o.verdict.fails() {
			failures++
			fmt.Printf("---- %s.%s %s ----\n", o.test.dir, o.test.Name, o.verdict)
			printLast(16, slices.DeleteFunc(strings.Split(o.output, "\n"), chatter.MatchString))
		}
	}
	return failures
}

func printLast(count int, lines []string) {
	for _, line := range lines[max(0, len(lines)-count):] {
		fmt.Printf("         %.300s\n", strings.TrimSpace(line))
	}
}
