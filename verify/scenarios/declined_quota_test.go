package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"blindlog/verify/cluster"
)

// K167b: the keepers restart from a file with a quota that was never committed.
func TestAQuotaThatIsNotAppliedStopsNoPut(t *testing.T) {
	t.Parallel()
	const first = `history_age = "1h"`
	d := deploy(t, deploymentOptions{tuning: first})
	client := d.client(d.admin)
	d.check(d.ledger(3).writeAll(client, time.Minute))
	d.kill(allKeepers...)
	for _, name := range allKeepers {
		d.editFile(d.folder(name, "cluster.toml"), func(text string) string {
			return strings.Replace(text, first, first+"\nquota_bytes = '1KiB'", 1)
		})
	}
	d.start(allKeepers...)
	var err error
	d.within(cluster.Patience, func() bool {
		err = d.put(client, "any", "")
		return err == nil || errors.Is(err, rpctypes.ErrNoSpace)
	})
	if errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatal("a quota that was never committed stops puts")
	}
	d.check(err)
}
