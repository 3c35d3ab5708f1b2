// What a keeper that has not yet heard of a revocation does besides reads and writes.

package scenarios

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// The event is from before the revocation, and reaches the keeper after the command has returned.
func TestALaggingKeeperSendsARevokedWatcherNothing(t *testing.T) {
	const lag = 1500 * time.Millisecond
	withSpares(t, 1, func(t *trial.Trial) {
		leader := t.Leader()
		behind := t.Keepers().Except(leader)[:1]
		ward := admitWard(t, behind[0])
		defer ward.Close()
		watch := openWatch(t, ward)

		// By degrees, since a keeper that hears nothing for a while stops serving watches.
		for now := lag / 10; now <= lag; now += lag / 10 {
			t.Lag(t.Outside(behind), behind, now)
			time.Sleep(lag / 5)
		}
		began := time.Now()
		t.Put(leader, t.Partitions[0]+"chart", "late")
		time.Sleep(lag / 4) // so that the news of the revocation comes well after it
		t.Must(firstAdministrator(t).run("cert", "revoke", "ward"))
		took := time.Since(began)
		t.Note("revoked after %v", took)
		isSent := saysAnything(watch, 2*lag)
		t.Lag(t.Outside(behind), behind, 0)
		// On a machine so slow that the event may have arrived first, sending it is right.
		t.Require(!isSent || took >= lag, "a watch was sent an event after its key was revoked")
	})
}

func TestARevokedWatcherIsToldOfNoProgress(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		ward := admitWard(t, t.Leader())
		defer ward.Close()
		watch := openWatch(t, ward)
		t.Must(firstAdministrator(t).run("cert", "revoke", "ward"))
		t.Must(ward.RequestProgress(context.Background()))
		t.Require(!saysAnything(watch, cluster.Patience), "a watch was told a revision after its key was revoked")
	})
}

// The keeper cannot tell this from an outage, in which the owner of the signing key must be served.
func TestACutOffKeeperServesNoRevokedAdministrator(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		away := cluster.Nodes{t.Leader()}
		ward := admitWard(t, away[0])
		defer ward.Close()
		deputy := anotherAdministrator(t)
		pki := func(file string) string { return filepath.Join(string(deputy), "pki", file) }
		t.Must(errors.Join(os.Remove(pki("signing.key")), os.Remove(pki("ca-key.pem")),
			os.Rename(pki("ward.pem"), pki("client.pem")), os.Rename(pki("ward-key.pem"), pki("client-key.pem"))))
		learnsStatus := func(who administrator) bool {
			output, _ := who.output("status", "--json")
			return strings.Contains(string(output), `"live_bytes"`)
		}
		t.Eventually(func() error { return deputy.run("fetch", "--from", away[0].Name) })
		t.Eventually(func() error {
			if !learnsStatus(deputy) {
				return errors.New("an administrator is told no keeper's status")
			}
			return nil
		})

		t.Inflict(trial.Isolate, away)
		t.Must(firstAdministrator(t).run("cert", "revoke", "ward"))
		t.Inflict(trial.Kill, t.Keepers().Except(away...).And(acceptor(t, 7)))
		var served []string
		note := func(what string, isServed bool) {
			if isServed {
				served = append(served, what)
			}
		}
		ctx, stop := context.WithTimeout(context.Background(), trial.SeveralElections)
		defer stop()
		status, err := ward.Status(ctx, ward.Endpoints()[0])
		note("Status", err == nil && (status.RaftIndex > 0 || status.DbSizeInUse > 0))
		_, err = ward.MemberList(ctx)
		note("MemberList", err == nil)
		note("status", learnsStatus(deputy))
		note("fetch --from", deputy.run("fetch", "--from", away[0].Name) == nil)
		isObeyed := func(who administrator) bool {
			output, _ := who.output("declare-lost", "--timeout", "1ms", acceptor(t, 7).Name)
			return strings.Contains(string(output), "is still waiting") && !strings.Contains(string(output), away[0].Name+" was not told")
		}
		note("declare-lost", isObeyed(deputy))
		t.Require(served == nil, "served by rights that had been taken away: %q", served)

		owner := anotherAdministrator(t)
		t.Require(learnsStatus(owner), "the owner is told no status without a quorum")
		t.Require(isObeyed(owner), "the owner cannot declare a loss without a quorum")
		t.Must(owner.run("fetch", "--from", away[0].Name))
	})
}

// admitWard adds a client with every right, and returns once the keeper has served it.
func admitWard(t *trial.Trial, keeper *cluster.Node) *clientv3.Client {
	firstAdministrator(t).edit(t, func(config table) {
		ward := table{"name": "ward", "read": []string{""}, "write": []string{""}, "admin": true}
		config["client"] = append(config["client"].([]any), ward)
	})
	t.Must(errors.Join(firstAdministrator(t).run("apply"), firstAdministrator(t).run("cert", "issue", "ward")))
	identity, err := t.TLS("ward")
	t.Must(err)
	ward, err := cluster.Connect(identity, "https://"+keeper.Client)
	t.Must(err)
	t.Insist(func(ctx context.Context) error {
		_, err := ward.Get(ctx, t.Partitions[0]+"chart")
		return err
	})
	return ward
}

func openWatch(t *trial.Trial, client *clientv3.Client) clientv3.WatchChan {
	watch := client.Watch(context.Background(), t.Partitions[0]+"chart", clientv3.WithCreatedNotify())
	t.Require((<-watch).Created, "no watch while it had the right")
	return watch
}

// saysAnything is false if the watch ends, or stays silent for that long.
func saysAnything(watch clientv3.WatchChan, span time.Duration) bool {
	select {
	case response := <-watch:
		return len(response.Events) > 0 || response.IsProgressNotify()
	case <-time.After(span):
		return false
	}
}
