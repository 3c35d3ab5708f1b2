// Capped measures goodput when every keeper's link is capped, and the load is just under, and then
// twice, what those links carry. With -others, one standby is capped, and clients elsewhere are timed too.
// It needs `cargo build --release`.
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
	"sync"
	"time"

	"blindlog/verify/cluster"
)

// What a leader sends for one write of 8 KiB.
const bytesPerWrite = 3.5 * 8192

func main() {
	megabits := flag.Float64("mbit", 1000, "each keeper's cap")
	duration := flag.String("duration", "15s", "of each step")
	loads := flag.String("loads", "0.9,2", "as parts of what one such link allows")
	lift := flag.Duration("lift", 0, "lift the caps this long into each step, which begins with 5 s of warming up")
	others := flag.Int("others", 0, "cap and load only one standby, and offer the other keepers so many writes a second")
	flag.Parse()
	c, err := cluster.Start(cluster.Options{WAN: true})
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(c.Dir)
	defer c.Stop()
	capped := c.Keepers()
	if *others > 0 {
		leader, err := c.Leader()
		if err != nil {
			log.Print(err)
			return
		}
		capped = capped.Except(leader)[1:]
		fmt.Println("the others, before the cap:", bench(c, c.Keepers().Except(capped...), *others, *duration))
	}
	bytesPerSecond := *megabits * 1e6 / 8
	for load := range strings.SplitSeq(*loads, ",") {
		part, err := strconv.ParseFloat(load, 64)
		if err != nil {
			log.Print(err)
			return
		}
		capped.Shape(cluster.Uplink{BytesPerSecond: int64(bytesPerSecond)})
		if *lift > 0 {
			time.AfterFunc(*lift, func() { capped.Shape(cluster.Uplink{}) })
		}
		var beside sync.WaitGroup
		if *others > 0 {
			beside.Go(func() { fmt.Println("the others:", bench(c, c.Keepers().Except(capped...), *others, *duration)) })
		}
		fmt.Println(bench(c, capped, int(part*bytesPerSecond/bytesPerWrite), *duration))
		beside.Wait()
	}
}

// bench offers the keepers so many writes a second, and describes what came of them.
func bench(c *cluster.Cluster, keepers cluster.Nodes, rate int, duration string) string {
	var endpoints []string
	for _, keeper := range keepers {
		endpoints = append(endpoints, keeper.Client)
	}
	termsBefore := terms(c)
	text, err := exec.Command(cluster.Binary(), "bench", "--json", "--endpoints", strings.Join(endpoints, ","),
		"--cacert", c.PKI("ca.pem"), "--cert", c.PKI("client.pem"), "--key", c.PKI("client-key.pem"),
		"--rate", fmt.Sprint(rate), "--prefix", keepers[0].Name, "--mix", "overwrite=1", "--records", "10000",
		"--warm-up", "5s", "--duration", duration).Output()
	var report struct {
		Done     float64 `json:"writes_per_second"`
		Wrong    int     `json:"wrong_answers"`
		Failures map[string]int
		Writes   struct {
			P99       float64 `json:"answered_p99_ms"`
			FailedP99 float64 `json:"failed_p99_ms"`
		}
		Timeline []struct {
			Done   int `json:"writes_acknowledged"`
			Writes struct {
				P99 float64 `json:"answered_p99_ms"`
			}
		}
	}
	if json.Unmarshal(text, &report) != nil {
		return fmt.Sprint("no report: ", err)
	}
	line := fmt.Sprintf("offered %d, done %.0f, answers' p99 %.0f ms, failures' p99 %.0f ms %v, wrong %d, elections %d; by the second:",
		rate, report.Done, report.Writes.P99, report.Writes.FailedP99, report.Failures, report.Wrong, terms(c)-termsBefore)
	for _, second := range report.Timeline {
		line += fmt.Sprintf(" %d/%.0f", second.Done, second.Writes.P99)
	}
	return line
}

func terms(c *cluster.Cluster) (count int) {
	for _, keeper := range c.Keepers() {
		text, _ := os.ReadFile(keeper.Log())
		count += strings.Count(string(text), " leading ")
	}
	return count
}
