// Saves readings from eight monitors until its input ends, and prints each one's key and revision.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"blindlog/example/keepers"
)

func main() {
	client, err := keepers.Connect()
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	var ended atomic.Bool
	go func() { io.Copy(io.Discard, os.Stdin); ended.Store(true) }()
	var monitors sync.WaitGroup
	for monitor := range 8 {
		monitors.Go(func() {
			for reading := 0; reading == 0 || !ended.Load(); reading++ {
				key := fmt.Sprintf("feed/go/%d.%d", monitor, reading)
				saved, err := client.Put(context.Background(), key, "72")
				if err != nil {
					log.Fatal(err)
				}
				fmt.Println(key, saved.Header.Revision)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	monitors.Wait()
}
