// Reading what was done to the machines, and when.

package main

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"blindlog/verify/load"
)

// fault has its times by the load's clock. It is judged until the next one, or the end.
type fault struct {
	kind                   string
	applied, lifted, until time.Duration
}

func readFaults(input io.Reader, l *load.Load) (faults []fault, err error) {
	for lines := bufio.NewScanner(input); ; {
		line := "end"
		if lines.Scan() {
			line = lines.Text()
		}
		word, at := parse(line, l)
		isInForce := len(faults) > 0 && faults[len(faults)-1].lifted == 0
		if isInForce != (word == "lifted") {
			return nil, fmt.Errorf("%q is out of place: each fault must be followed by one \"lifted\"", word)
		}
		if isInForce {
			faults[len(faults)-1].lifted = at
			continue
		}
		if len(faults) > 0 {
			faults[len(faults)-1].until = at
		}
		if word == "end" {
			return faults, nil
		}
		if promises[word] == nil {
			return nil, fmt.Errorf("%q is not a kind of fault", word)
		}
		faults = append(faults, fault{kind: word, applied: at})
	}
}

func parse(line string, l *load.Load) (word string, at time.Duration) {
	first, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
	if seconds, err := strconv.ParseFloat(first, 64); err == nil {
		return rest, l.At(time.UnixMilli(int64(seconds * 1000)))
	}
	return first, l.Now()
}
