// Failover kills a leader that has 50,000 slots in flight, checks what its successor recovers, and
// says how soon writes resumed and in how much memory. stage.go shows how the slots get there.
//
//	go run ./failover
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"time"
)

const (
	resumptionTarget = 3 * time.Second
	extraBytesTarget = 1e9
)

func main() {
	var o options
	flag.StringVar(&o.sharing, "sharing", "ssms", "ssms or shamir")
	flag.IntVar(&o.slots, "slots", 50_000, "slots of 8 KiB in flight")
	flag.BoolVar(&o.interrupt, "interrupt", true, "kill the first successor too, in mid-recovery, and time the second")
	flag.Parse()
	if flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	r, err := run(o, log.Printf)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("from the kill to the first acknowledged write: %v (target %v)\n", r.resumption.Round(time.Millisecond), resumptionTarget)
	fmt.Printf("the new leader's extra memory: %d MB (target %d MB)\n", r.extraBytes/1e6, int(extraBytesTarget/1e6))
	fmt.Printf("CPU meanwhile: the new leader %v, all acceptors %v\n", r.leaderCPU, r.acceptorsCPU)
	if r.recovered < o.slots {
		log.Fatalf("only %d slots were recovered. That is safe, but no measure of recovering them all", r.recovered)
	}
	if r.resumption > resumptionTarget || r.extraBytes > extraBytesTarget {
		log.Fatal("a target was missed")
	}
}
