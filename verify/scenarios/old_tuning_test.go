// Nodes that lose their disks, and start again beside the cluster.toml of their first day.

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

var allKeepers = []string{"keeper-1", "keeper-2", "keeper-3"}

// deployAndRetune leaves the first tuning in the nodes' files.
func deployAndRetune(t *testing.T, first, later string) *deployment {
	d := deploy(t, deploymentOptions{tuning: first})
	d.edit(func(text string) string { return strings.Replace(text, first, later, 1) })
	d.must("apply")
	for name := range d.machines {
		d.kill(name)
		d.start(name)
	}
	d.awaitHealthy()
	return d
}

func (d *deployment) startEmpty(machines ...string) {
	d.kill(machines...)
	for _, name := range machines {
		d.check(os.RemoveAll(d.folder(name, "data")))
	}
	d.start(machines...)
	d.awaitHealthy()
}

func TestKeepersThatStartEmptyKeepTheCommittedHistory(t *testing.T) {
	t.Parallel()
	d := deployAndRetune(t, `history_age = "1s"`, `history_age = "1h"`)
	for range 3 {
		d.check(d.ledger(1).writeAll(d.client(d.admin), time.Minute))
	}
	time.Sleep(2 * time.Second)
	d.startEmpty(allKeepers...)
	time.Sleep(3 * time.Second) // for the sweep
	_, err := d.client(d.admin).Get(patiently(t), "any", clientv3.WithRev(2))
	d.check(err)
}

func TestAnEditThatIsNotAppliedErasesNoHistory(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{tuning: `history_age = "1h"`})
	for range 3 {
		d.check(d.ledger(1).writeAll(d.client(d.admin), time.Minute))
	}
	for _, name := range allKeepers {
		d.editFile(d.folder(name, "cluster.toml"), func(text string) string { return strings.Replace(text, `"1h"`, `"1s"`, 1) })
	}
	for range 2 {
		time.Sleep(4 * time.Second) // for the sweep
		_, err := d.client(d.admin).Get(patiently(t), "any", clientv3.WithRev(2))
		d.check(err)
		d.kill(allKeepers...)
		d.start(allKeepers...)
		d.awaitHealthy()
	}
}

func TestNodesThatStartEmptyTakeTheCommittedQuota(t *testing.T) {
	t.Parallel()
	d := deployAndRetune(t, `quota_bytes = "100KiB"`, `quota_bytes = "1GiB"`)
	ledger := d.ledger(400)
	d.check(ledger.writeAll(d.client(d.admin), time.Minute))
	d.startEmpty("keeper-2", "keeper-3", "acceptor-3", "acceptor-5")
	d.kill("keeper-1", "acceptor-7")
	d.check(ledger.writeAll(d.client(d.admin), time.Minute))
}

// In a file of a version that the node has not heard of, the limit stops puts at once, but it takes `apply` for it to cost the history.
func TestALimitThatIsNotAppliedErasesNoHistory(t *testing.T) {
	t.Parallel()
	acceptors := []string{"acceptor-1", "acceptor-3", "acceptor-5"}
	for name, it := range map[string]struct {
		machines []string
		line     string
	}{
		"keepers-quota":   {allKeepers, `quota_bytes = "1KiB"`},
		"keepers-reserve": {allKeepers, `reserve_bytes = "100TB"`},
		"acceptors-quota": {acceptors, `quota_bytes = "1KiB"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const first = `history_age = "1h"`
			d := deploy(t, deploymentOptions{tuning: first})
			client := d.client(d.admin)
			for range 3 {
				d.check(d.ledger(1).writeAll(client, time.Minute))
			}
			limit := func(text string) string { return strings.Replace(text, first, first+"\n"+it.line, 1) }
			d.kill(it.machines...)
			for _, name := range it.machines {
				d.editFile(d.folder(name, "cluster.toml"), func(text string) string { return ofNextVersion(limit(text)) })
			}
			d.start(it.machines...)
			await := func(want error, request func(context.Context) error) {
				indexInsist(t, func(ctx context.Context) error {
					if err := request(ctx); !errors.Is(err, want) {
						return fmt.Errorf("got %v, and not %v", err, want)
					}
					return nil
				})
			}
			readHistory := func(ctx context.Context) error {
				_, err := client.Get(ctx, "any", clientv3.WithRev(2))
				return err
			}
			await(rpctypes.ErrNoSpace, func(ctx context.Context) error {
				_, err := client.Put(ctx, "any", "")
				return err
			})
			time.Sleep(2 * time.Second) // for the sweep
			await(nil, readHistory)
			if strings.HasSuffix(name, "quota") {
				d.edit(limit)
				d.must("apply", "--yes")
				await(rpctypes.ErrCompacted, readHistory)
			}
		})
	}
}
