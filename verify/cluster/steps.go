// Following a shard's membership through the keepers' logs. A step of a move can be over sooner
// than `blindlog status` answers.

package cluster

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Membership is what a keeper logs when it signs or learns of a step.
type Membership struct {
	Version  int
	Incoming string // the acceptor that is joining, if any
	Joint    bool   // whether that one votes yet
	Keepers  []string
	Leader   *Node     // the first keeper to log it
	At       time.Time // when that one did
}

// Steps follows the keepers' logs.
type Steps struct {
	keepers Nodes
	offsets map[string]int64
	seen    []Membership
	shard   string
}

var stepLine = regexp.MustCompile(`(?m)^(\S+) (?:.*shard=(\d+))?.*the membership has changed version=(\d+) incoming=(?:None|Some\(\("(.*)", (\w+)\)\)) keepers=\["(.*)"\]`)

// Steps begins to follow one shard.
func (c *Cluster) Steps(shard int) *Steps {
	return &Steps{c.Machines().Keepers(), map[string]int64{}, []Membership{{}}, strconv.Itoa(shard)}
}

// Latest is the highest version that any keeper has logged, or zero for the founders.
func (s *Steps) Latest() Membership {
	for _, keeper := range s.keepers {
		for _, match := range stepLine.FindAllStringSubmatch(s.news(keeper.Log()), -1) {
			version, _ := strconv.Atoi(match[3]) // it is all digits
			last := s.seen[len(s.seen)-1]
			next := Membership{version, match[4], match[5] == "true", strings.Split(match[6], `", "`), last.Leader, last.At}
			if match[2] != s.shard && match[2] != "" {
				continue
			}
			if version < last.Version {
				// A keeper that skipped this step may have had its log read first.
				s.seen = slices.Insert(s.seen, len(s.seen)-1, next)
			} else if !reflect.DeepEqual(next, last) {
				// A new leader may sign another step with the version of one that was never established.
				next.Leader = keeper
				next.At, _ = time.Parse(time.RFC3339Nano, match[1]) // if unreadable, it seems long past
				s.seen = append(s.seen, next)
			}
		}
	}
	return s.seen[len(s.seen)-1]
}

// Await returns once a version above `after` has been as wanted, and says whether it still is.
func (s *Steps) Await(after int, wanted func(Membership) bool) (isCurrent bool, err error) {
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		latest := s.Latest()
		if s.Saw(after, wanted) {
			return wanted(latest), nil
		}
	}
	return false, fmt.Errorf("waited %v for a step of a move; the membership is %+v", Patience, s.Latest())
}

// Saw says whether Latest has met a version above `after` that is as wanted.
func (s *Steps) Saw(after int, wanted func(Membership) bool) bool {
	return slices.ContainsFunc(s.seen, func(m Membership) bool { return m.Version > after && wanted(m) })
}

// news are the whole lines that a log has gained.
func (s *Steps) news(path string) string {
	log, err := os.Open(path)
	if err != nil {
		return "" // it has not been started yet
	}
	defer log.Close()
	text, _ := io.ReadAll(io.NewSectionReader(log, s.offsets[path], math.MaxInt32)) // the next call reads the rest
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	s.offsets[path] += int64(len(text))
	return string(text)
}
