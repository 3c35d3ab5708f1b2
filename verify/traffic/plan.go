// Draws every operation, and the time at which it is due, before the run begins.

package main

import (
	"cmp"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"blindlog/verify/history"
)

type kind int

const (
	overwrite kind = iota
	insert
	replace // puts a key and the next, and deletes the range of the two after them
	read
	recent // reads one of the latest keys whose puts were acknowledged
	cold   // reads any loaded record, whatever the skew
	patient
	scan
	cas     // puts a hot key if nobody has since it was last heard of
	lostCas // a cas whose compare failed, and that read the key instead
)

const hotKeys = 100

var kindNames = []string{"overwrite", "insert", "replace", "read", "recent", "cold", "patient", "scan", "cas"}

// operation holds no pointer, so that the garbage collector need not walk millions of them.
type operation struct {
	kind                kind
	key                 key
	size                int // of each value that it writes
	due, sent, returned time.Duration
	outcome             history.Outcome
	shard               uint64
	revision            int64
	hot                 int   // which hot key a cas is for
	expected            int64 // the revision that it compared with
	readBytes           int
	end                 key // a read has seen all that there is from `key` up to here
}

// puts is how many keys it writes, from `key` on.
func (o *operation) puts() int {
	switch o.kind {
	case overwrite, insert, cas:
		return 1
	case replace:
		return 2
	}
	return 0
}

func patients() int { return (*records + recordsPerPatient - 1) / recordsPerPatient }

// scanWidth spans about twice the limit: etcd's API has a store count all that is in a range.
func scanWidth() uint64 {
	return uint64(min(0.5, float64(2**scanRecords)/float64(*records)) * math.MaxUint64)
}

func plan() (operations []operation) {
	kinds, ranks := weighted(parseMix()), make([]float64, patients())
	for rank := range ranks {
		ranks[rank] = math.Pow(float64(rank+1), -*skew)
	}
	popular := weighted(ranks)
	size := parseSizes()
	nextInsert := rand.Uint64()>>2 | 1<<62
	for _, due := range arrivals() {
		o := operation{kind: kind(kinds()), due: due, key: keyOf(uint64(popular()), rand.IntN(recordsPerPatient))}
		o.size = size()
		switch o.kind {
		case insert:
			nextInsert++
			o.key = keyOf(nextInsert/recordsPerPatient, int(nextInsert%recordsPerPatient))
		case replace:
			o.key.record, o.size = rand.IntN(recordsPerPatient-3), min(o.size, 512<<10)
		case cas:
			o.hot = rand.IntN(hotKeys)
			o.key = keyOf(math.MaxUint64-uint64(o.hot), 0)
		case cold:
			o.key = keyOf(uint64(rand.IntN(patients())), o.key.record)
		case patient:
			o.key.record = 0
		case scan:
			o.key = key{position: rand.Uint64N(math.MaxUint64 - scanWidth())}
		}
		operations = append(operations, o)
	}
	return operations
}

// arrivals is a Poisson process at the highest rate, thinned out between the bursts.
func arrivals() (times []time.Duration) {
	peak := max(*rate, *burstRate)
	for seconds := 0.0; seconds < (*warmUp + *duration).Seconds(); seconds += rand.ExpFloat64() / peak {
		due, current := time.Duration(seconds*1e9), *rate
		if *burstRate > 0 && (due-*warmUp)%*burstEvery >= *burstEvery-*burstFor {
			current = *burstRate
		}
		if rand.Float64()*peak < current {
			times = append(times, due)
		}
	}
	return times
}

// weighted returns a function that draws indexes of the weights.
func weighted(weights []float64) func() int {
	for i := 1; i < len(weights); i++ {
		weights[i] += weights[i-1]
	}
	return func() int {
		index, _ := slices.BinarySearch(weights, (1-rand.Float64())*weights[len(weights)-1])
		return index
	}
}

func parseMix() []float64 {
	weights := make([]float64, len(kindNames))
	for part := range strings.SplitSeq(*mix, ",") {
		name, text, _ := strings.Cut(part, "=")
		weight, err := strconv.ParseFloat(cmp.Or(text, "1"), 64)
		if err != nil || !slices.Contains(kindNames, name) {
			log.Fatalf("--mix: %q is not KIND=WEIGHT", part)
		}
		weights[slices.Index(kindNames, name)] = weight
	}
	return weights
}

// parseSizes returns a function that draws the size of a value.
func parseSizes() func() int {
	if *valueSize == "fhir" {
		return func() int { return min(max(int(836*math.Exp(1.1*rand.NormFloat64())), 16), 64<<10) }
	}
	parse := func(text string) float64 {
		digits := strings.TrimRight(text, "KMiB")
		number, _ := strconv.ParseFloat(digits, 64)
		if number *= map[string]float64{"": 1, "KiB": 1 << 10, "MiB": 1 << 20}[text[len(digits):]]; number < 16 {
			log.Fatalf("--value-size: %q is not 16 bytes or more", text)
		}
		return number
	}
	low, high, _ := strings.Cut(*valueSize, "..")
	smallest, largest := parse(low), parse(cmp.Or(high, low))
	return func() int { return int(math.Round(smallest * math.Pow(largest/smallest, rand.Float64()))) }
}
