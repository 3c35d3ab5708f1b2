// Wan runs a command in a network namespace of its own, where packets take time and get lost. Unlike
// `blindlog dev --wan`, this lies beneath TCP, so windows and congestion control matter. It needs root.
//
//	go run ./wan -loss 20=1 -- COMMAND...
//
// Every address 10.9.MS.X leads back to the namespace itself, with a round trip of MS milliseconds.
// So a server listens on 0.0.0.0, and is called at such an address.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Where an IPv4 header has the two addresses.
const source, destination = 12, 16

type packet struct {
	bytes []byte
	due   time.Time
}

func main() {
	var lossPercent [256]float64
	mtu := flag.Int("mtu", 1500, "the largest packet")
	congestion := flag.String("congestion", "", "TCP's default congestion control, if not the machine's")
	flag.Func("loss", "MS=PERCENT: lose so many packets each way, at the addresses with that round trip", func(text string) error {
		var ms uint8
		var percent float64
		_, err := fmt.Sscanf(text, "%d=%g", &ms, &percent)
		lossPercent[ms] = percent
		return err
	})
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("give a command to run")
	}

	// Only this thread enters the namespace, and the processes that it starts.
	runtime.LockOSThread()
	must(unix.Unshare(unix.CLONE_NEWNET))
	device := openDevice("wan")
	run("ip", "link", "set", "lo", "up")
	run("ip", "address", "add", "10.9.0.1/16", "dev", "wan")
	run("ip", "link", "set", "wan", "mtu", fmt.Sprint(*mtu), "txqueuelen", "20000", "up")
	if *congestion != "" {
		run("sysctl", "-q", "net.ipv4.tcp_congestion_control="+*congestion)
	}
	go reflect(device, &lossPercent)
	run(flag.Args()...)
}

func openDevice(name string) int {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	must(err)
	request, err := unix.NewIfreq(name)
	must(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(device, unix.TUNSETIFF, request))
	return device
}

// reflect sends each packet back with its addresses swapped, which leaves its checksums right.
func reflect(device int, lossPercent *[256]float64) {
	var paths [256]chan packet
	for buffer := make([]byte, 1<<16); ; {
		length, err := unix.Read(device, buffer)
		must(err)
		ms := buffer[destination+2]
		if buffer[0]>>4 != 4 || rand.Float64()*100 < lossPercent[ms] {
			continue
		}
		if paths[ms] == nil {
			paths[ms] = make(chan packet, 1<<16)
			go deliver(device, paths[ms])
		}
		bytes := slices.Clone(buffer[:length])
		copy(bytes[source:], buffer[destination:destination+4])
		copy(bytes[destination:], buffer[source:source+4])
		paths[ms] <- packet{bytes, time.Now().Add(time.Duration(ms) * time.Millisecond / 2)}
	}
}

func deliver(device int, path <-chan packet) {
	for p := range path {
		time.Sleep(time.Until(p.due))
		_, err := unix.Write(device, p.bytes)
		must(err)
	}
}

func run(words ...string) {
	command := exec.Command(words[0], words[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		log.Fatalf("%s: %v", words[0], err)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
