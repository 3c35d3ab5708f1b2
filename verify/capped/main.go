// Capped measures goodput when every keeper's link is capped, and the load is just under, and then
// twice, what those links carry. It needs `cargo build --release`.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"blindlog/verify/cluster"
)

// What a leader sends for one write of 8 KiB.
const bytesPerWrite = 3.5 * 8192

func main() {
	megabits := flag.Float64("mbit", 1000, "each keeper's cap")
	duration := flag.String("duration", "15s", "of each step")
	loads := flag.String("loads", "0.9,2", "as parts of what the cap allows")
	lift := flag.Duration("lift", 0, "lift the caps this long into each step, which begins with 5 s of warming up")
	flag.Parse()
	c, err := cluster.Start(cluster.Options{WAN: true})
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(c.Dir)
	defer c.Stop()
	bytesPerSecond := *megabits * 1e6 / 8
	for load := range strings.SplitSeq(*loads, ",") {
		part, err := strconv.ParseFloat(load, 64)
		if err != nil {
			log.Print(err)
			return
		}
		c.Keepers().Shape(cluster.Uplink{BytesPerSecond: int64(bytesPerSecond)})
		if *lift > 0 {
			time.AfterFunc(*lift, func() { c.Keepers().Shape(cluster.Uplink{}) })
		}
		rate, termsBefore := fmt.Sprint(int(part*bytesPerSecond/bytesPerWrite)), terms(c)
		text, err := exec.Command(cluster.Binary(), "bench", "--json", "--config", c.Config(), "--rate", rate,
			"--mix", "overwrite=1", "--records", "10000", "--warm-up", "5s", "--duration", *duration).Output()
		var report struct {
			Done     float64 `json:"writes_per_second"`
			Wrong    int     `json:"wrong_answers"`
			Answered struct {
				P99 float64 `json:"answered_p99_ms"`
			} `json:"writes"`
			Timeline []struct {
				Done   int `json:"writes_acknowledged"`
				Writes struct {
					P99 float64 `json:"answered_p99_ms"`
				}
			}
		}
		if json.Unmarshal(text, &report) != nil {
			log.Print("no report: ", err)
			return
		}
		fmt.Printf("offered %s, done %.0f, answers' p99 %.0f ms, wrong %d, elections %d; by the second:",
			rate, report.Done, report.Answered.P99, report.Wrong, terms(c)-termsBefore)
		for _, second := range report.Timeline {
			fmt.Printf(" %d/%.0f", second.Done, second.Writes.P99)
		}
		fmt.Println()
	}
}

func terms(c *cluster.Cluster) (count int) {
	for _, keeper := range c.Keepers() {
		text, _ := os.ReadFile(keeper.Log())
		count += strings.Count(string(text), " leading ")
	}
	return count
}
