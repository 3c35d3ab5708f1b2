package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// The keeper's only backup is the folder that `recover` made, and five acceptors are empty again.
func TestASalvagedLogIsNotBegunTwice(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{})
	records := d.ledger(4)
	d.check(records.writeAll(d.client(d.admin), cluster.Patience))
	into := filepath.Join(d.root, "salvaged")
	arguments := []string{"recover", "--config", d.config(), "--into", into}
	for number := 1; number <= 7; number++ {
		name := fmt.Sprint("acceptor-", number)
		arguments = append(arguments, d.folder(name, "data", name))
	}
	var all []string
	for _, node := range d.nodes() {
		all = append(all, node.Name)
	}
	d.kill(all...)
	if output, err := d.program(arguments...); err != nil {
		t.Fatal(output)
	}
	d.admin = into
	d.must("cert", "issue", "--all")
	for _, name := range all {
		d.check(os.RemoveAll(d.folder(name)))
		d.install(name, name)
	}
	d.copy(filepath.Join(into, "data"), d.folder("keeper-1", "data"))
	d.start(all...)
	d.check(records.writeAll(d.client(d.admin), cluster.Patience))
	if !d.within(cluster.Patience, func() bool {
		// Not the temporary file, which is there while the note is still being written.
		notes, _ := filepath.Glob(d.folder("keeper-1", "begun", "*.shard-0"))
		return len(notes) > 0
	}) {
		t.Fatal("keeper-1 made no note")
	}
	d.kill(all...)

	lost := []string{"keeper-1", "acceptor-1", "acceptor-2", "acceptor-3", "acceptor-4", "acceptor-5"}
	for _, name := range lost {
		d.check(os.RemoveAll(d.folder(name, "data")))
	}
	d.copy(filepath.Join(into, "data"), d.folder("keeper-1", "data"))
	d.start(lost...)
	client := d.client(d.admin)
	if d.within(6*time.Second, func() bool { return d.put(client, "patient/fork", "") == nil }) {
		t.Error("it serves, without the writes since the salvage")
	}
}
