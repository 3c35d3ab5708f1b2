// Wires shows what the machines and their network can do without blindlog. Run it on each of them.
//
//	wires -seconds 10 -send 10.1.0.12=110,10.2.0.11=110 -ping b1.example.net
//
// It takes in whatever the others send, and answers their pings. Each second it prints a line of JSON.
// Without -send it can run beside blindlog, to show the loaded ping and the stolen CPU.
package main

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	batchInterval = 3 * time.Millisecond
	pingInterval  = 20 * time.Millisecond
)

type second struct {
	Unix          int64     `json:"unix"`
	ReceivedBytes int64     `json:"received_bytes"`
	PingsMs       []float32 `json:"pings_ms"`
	BusyPercent   int64     `json:"busy_percent"`
	StolenPercent int64     `json:"stolen_percent"`
}

func main() {
	port := flag.String("port", "2390", "for TCP and UDP")
	send := flag.String("send", "", "HOST=MEGABYTES_PER_SECOND, separated by commas")
	streams := flag.Int("streams", 2, "TCP connections to each host")
	ping := flag.String("ping", "", "a host to ping over UDP")
	seconds := flag.Int("seconds", 10, "how long to run")
	flag.Parse()

	var received atomic.Int64
	go sink(must(net.Listen("tcp", ":"+*port)), &received)
	go echo(must(net.ListenPacket("udp", ":"+*port)))
	for flow := range strings.FieldsFuncSeq(*send, func(r rune) bool { return r == ',' }) {
		host, rate, _ := strings.Cut(flow, "=")
		for range *streams {
			go pour(net.JoinHostPort(host, *port), 1e6*must(strconv.ParseFloat(rate, 64))/float64(*streams))
		}
	}
	pings := make(chan time.Duration, 1000)
	if *ping != "" {
		go timePings(must(net.Dial("udp", net.JoinHostPort(*ping, *port))), pings)
	}

	before, ticks := readCPU(), time.Tick(time.Second)
	for range *seconds {
		at, now := <-ticks, readCPU()
		all := max(1, now.busy+now.idle+now.stolen-before.busy-before.idle-before.stolen)
		s := second{at.Unix(), received.Swap(0), nil, 100 * (now.busy - before.busy) / all, 100 * (now.stolen - before.stolen) / all}
		for range len(pings) {
			s.PingsMs = append(s.PingsMs, float32((<-pings).Microseconds()/100)/10)
		}
		fmt.Println(string(must(json.Marshal(s))))
		before = now
	}
}

func sink(listener net.Listener, received *atomic.Int64) {
	for {
		connection := must(listener.Accept())
		go func() {
			for buffer := make([]byte, 256<<10); ; {
				length, err := connection.Read(buffer)
				if received.Add(int64(length)); err != nil {
					return
				}
			}
		}()
	}
}

// pour sends a batch at each tick, and catches up if it falls behind.
func pour(address string, bytesPerSecond float64) {
	connection, err := net.Dial("tcp", address)
	for ; err != nil; connection, err = net.Dial("tcp", address) {
		time.Sleep(pingInterval)
	}
	batch := make([]byte, int(bytesPerSecond*batchInterval.Seconds()))
	for due := time.Now(); err == nil; due = due.Add(batchInterval) {
		time.Sleep(time.Until(due))
		_, err = connection.Write(batch)
	}
}

func echo(socket net.PacketConn) {
	for buffer := make([]byte, 8); ; {
		if length, from, err := socket.ReadFrom(buffer); err == nil {
			_, _ = socket.WriteTo(buffer[:length], from)
		}
	}
}

// timePings leaves out those that are lost.
func timePings(socket net.Conn, pings chan<- time.Duration) {
	began := time.Now()
	go func() {
		for range time.Tick(pingInterval) {
			_ = binary.Write(socket, binary.LittleEndian, time.Since(began))
		}
	}()
	for {
		var sent time.Duration
		if binary.Read(socket, binary.LittleEndian, &sent) == nil {
			pings <- time.Since(began) - sent
		}
	}
}

type cpuTicks struct{ busy, idle, stolen int64 }

func readCPU() cpuTicks {
	var user, nice, system, idle, waiting, hard, soft, stolen int64
	must(fmt.Sscan(string(must(os.ReadFile("/proc/stat"))), new(string), &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen))
	return cpuTicks{user + nice + system + hard + soft, idle + waiting, stolen}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
