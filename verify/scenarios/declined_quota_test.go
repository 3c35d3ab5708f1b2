package scenarios

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// K167b: the keepers, or three acceptors, restart from a file with a limit that was never committed.
func TestAQuotaThatIsNotAppliedStopsNoPut(t *testing.T) {
	t.Parallel()
	const first = `history_age = "1h"`
	d := deploy(t, deploymentOptions{tuning: first})
	client := d.client(d.admin)
	d.check(d.ledger(3).writeAll(client, time.Minute))
	for _, machines := range [][]string{allKeepers, {"acceptor-1", "acceptor-3", "acceptor-5"}} {
		// A node that has stored no configuration yet has only its file to go by.
		for _, name := range machines {
			d.awaitStoredConfiguration(name)
		}
		d.kill(machines...)
		for _, name := range machines {
			d.editFile(d.folder(name, "cluster.toml"), func(text string) string {
				return strings.Replace(text, first, first+"\nquota_bytes = '1KiB'\nreserve_bytes = '100TB'", 1)
			})
		}
		d.start(machines...)
		var err error
		d.within(cluster.Patience, func() bool {
			err = d.put(client, "any", "")
			return err == nil || errors.Is(err, rpctypes.ErrNoSpace)
		})
		if err != nil || !d.within(cluster.Patience, d.isHealthy) {
			t.Fatalf("a limit that was never committed is in force at %v (%v)", machines, err)
		}
	}
}

// K167: keepers that start empty have only their files to go by, until they hear of a commit.
func TestAReserveThatIsNotAppliedStopsNoPutAtEmptyKeepers(t *testing.T) {
	putAtEmptyKeepers(t, "reserve_bytes = '100TB'")
}

func TestAQuotaThatIsNotAppliedStopsNoPutAtEmptyKeepers(t *testing.T) {
	putAtEmptyKeepers(t, "quota_bytes = '1KiB'")
}

func putAtEmptyKeepers(t *testing.T, edit string) {
	const first = `history_age = "1h"`
	d := deploy(t, deploymentOptions{tuning: first})
	client := d.client(d.admin)
	d.check(d.ledger(3).writeAll(client, time.Minute))
	d.kill(allKeepers...)
	for _, name := range allKeepers {
		d.check(os.RemoveAll(d.folder(name, "data")))
		d.editFile(d.folder(name, "cluster.toml"), func(text string) string {
			return strings.Replace(text, first, first+"\n"+edit, 1)
		})
	}
	d.start(allKeepers...)
	var err error
	if !d.within(cluster.Patience, func() bool { err = d.put(client, "any", ""); return err == nil }) {
		t.Fatalf("a limit that was never committed stops puts: %v", err)
	}
}

// UA1: the keeper's disk knows an earlier version than its file, which is of the committed one.
func TestAReserveThatIsNotAppliedStopsNoKeeperThatMissedAnApply(t *testing.T) {
	t.Parallel()
	const first, later, late = `history_age = "1h"`, `history_age = "2h"`, "keeper-3"
	d := deploy(t, deploymentOptions{tuning: first})
	d.awaitStoredConfiguration(late)
	d.kill(late)
	d.edit(func(text string) string { return strings.Replace(text, first, later, 1) })
	d.must("apply", "--yes")
	d.copy(d.config(), d.folder(late, "cluster.toml"))
	d.editFile(d.folder(late, "cluster.toml"), func(text string) string {
		return strings.Replace(text, later, later+"\nreserve_bytes = '100TB'", 1)
	})
	d.start(late)
	d.awaitHealthy()
}

func (d *deployment) awaitStoredConfiguration(name string) {
	if !d.within(cluster.Patience, func() bool {
		stored, _ := os.ReadFile(d.folder(name, "data/"+name+"/directory"))
		return strings.Contains(string(stored), "[[node]]")
	}) {
		d.Fatalf("%s has stored no configuration", name)
	}
}

// ofNextVersion makes a node run by its file's limits, as it does until it has heard of that version.
func ofNextVersion(text string) string {
	return "version = 1\n" + regexp.MustCompile(`(?m)^version = 0\b.*\n`).ReplaceAllString(text, "")
}
