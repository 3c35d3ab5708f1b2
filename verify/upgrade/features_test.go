package upgrade

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// beforeAndAfterTheUpgrade serves each release's fixture of that name under the older protocol, and under the newer.
func beforeAndAfterTheUpgrade(t *testing.T, fixture string, test func(*trial, *clientv3.Client)) {
	eachFixtureNamed(t, fixture, func(t *testing.T, archive string) {
		t.Parallel()
		for _, when := range []string{"before", "after"} {
			t.Run(when, func(t *testing.T) {
				c := unpack(t, archive)
				c.serve(Nodes...)
				if when == "after" {
					c.upgrade()
				}
				client, err := c.Client("client", Keepers...)
				c.must(err)
				defer client.Close()
				test(c, client)
				c.checkNothingWasDiscarded(Nodes...)
			})
		}
	})
}

func eachFixtureNamed(t *testing.T, fixture string, test func(t *testing.T, archive string)) {
	t.Parallel()
	archives, _ := filepath.Glob("testdata/*/" + fixture + ".tar.xz")
	if len(archives) == 0 {
		t.Fatal("no fixture is called", fixture)
	}
	for _, archive := range archives {
		t.Run(filepath.Base(filepath.Dir(archive)), func(t *testing.T) { test(t, archive) })
	}
}

func TestAnOldLeaseKeepsItsKeysAndItsTime(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "features", func(c *trial, client *clientv3.Client) {
		c.checkLease(client)
		c.persist(func(ctx context.Context) error {
			_, err := client.KeepAliveOnce(ctx, LeaseID)
			return err
		})
		for _, key := range LeasedKeys() {
			c.persist(func(ctx context.Context) error {
				_, err := client.Put(ctx, key+"-new", "", clientv3.WithLease(LeaseID))
				return err
			})
		}
		_, err := client.Revoke(c.patiently(), LeaseID)
		c.must(err)
		for _, key := range LeasedKeys() {
			for _, key := range []string{key, key + "-new"} {
				if len(c.keys(client, key)) > 0 {
					c.Errorf("%s has outlived its lease", key)
				}
			}
		}
		c.check(Keepers[0])
	})
}

func TestOldRequestIDsAreRemembered(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "features", func(c *trial, client *clientv3.Client) {
		revisions, err := PutsWithIDs(c.patiently(), client, c.ledger.Features.UUID)
		c.must(err)
		if want := c.ledger.Features.IDRevisions; !slices.Equal(revisions, want) {
			c.Errorf("the puts got revisions %v, and at first %v", revisions, want)
		}
	})
}

func TestAnOldTrailIsSearchedAndMatchesItsSeal(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "features", func(c *trial, _ *clientv3.Client) {
		c.write()
		lines, err := c.Site.Run("audit", "--prefix", LaterKey, "--config", c.Config())
		c.must(err)
		for line := range strings.Lines(c.ledger.Features.Trail) {
			if !strings.Contains(lines, line) {
				c.Errorf("the trail has lost %s It has:\n%s", line, lines)
			}
		}
		c.must(c.Administer("audit", "--verify", "--seal", c.ledger.Features.Seal))
	})
}

func TestAnOldBackupVerifiesIsContinuedAndRestoresAPrefix(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "features", func(c *trial, client *clientv3.Client) {
		verify := func() {
			_, err := c.Site.Run(append([]string{"backup", "--verify"}, c.Backup("--to")...)...)
			c.must(err)
		}
		verify()
		const newKey = ErasedPrefix + "new"
		c.do(client, clientv3.OpPut(newKey, ""))
		c.must(c.Administer(append([]string{"backup"}, c.Backup("--to")...)...))
		verify()
		c.do(client, clientv3.OpDelete(ErasedPrefix, clientv3.WithPrefix()))
		c.must(c.Administer(append([]string{"restore", "--yes", "--prefix", ErasedPrefix}, c.Backup("--from")...)...))
		if keys := c.keys(client, ErasedPrefix, clientv3.WithPrefix()); !slices.Equal(keys, []string{LaterKey, newKey}) {
			c.Errorf("the restore gave %q", keys)
		}
	})
}

func TestAnOldBackupRestoresACluster(t *testing.T) { eachFixtureNamed(t, "features", restoreACluster) }

func restoreACluster(t *testing.T, archive string) {
	old := unpack(t, archive)
	site, err := host.NewSite(cluster.Binary(), old.Now())
	old.must(err)
	c := adopt(t, site, nil)
	c.must(c.Init("", false))
	c.must(c.HandOut(Nodes...))
	c.serve(Nodes...)
	restore, list := append([]string{"restore"}, old.Backup("--from")...), old.Backup("--from")[1]+"/erasures"
	// The entries of 0.2.0 have no erasures, so its backup cannot do without their list.
	if strings.Contains(archive, "695f1ae6") {
		c.must(os.Rename(list, list+".away"))
		if err := c.Administer(restore...); err == nil || !strings.Contains(err.Error(), "erasures is missing") {
			t.Fatalf("a restore without the list of erasures: %v", err)
		}
		c.must(os.Rename(list+".away", list))
	}
	c.must(c.Administer(restore...))
	client, err := c.Client("client", Keepers...)
	c.must(err)
	defer client.Close()
	for partition, history := range old.ledger.Read {
		want := map[string]Change{}
		for _, change := range history.Changes {
			want[change.Key] = change
		}
		maps.DeleteFunc(want, func(_ string, last Change) bool { return last.Version == 0 })
		if got := recordsOf(c.do(client, clientv3.OpGet(partition, clientv3.WithPrefix())).Get()); !maps.Equal(got, want) {
			t.Errorf("%s was restored as %v, and held %v", partition, got, want)
		}
	}
	if keys := c.keys(client, ErasedPrefix, clientv3.WithPrefix()); !slices.Equal(keys, []string{LaterKey}) {
		t.Errorf("the erased prefix holds %q", keys)
	}
	c.checkLease(client)
}

func TestAClusterWithAnOldFileInheritsErasures(t *testing.T) {
	old := unpack(t, "testdata/695f1ae6/features.tar.xz")
	// The same nodes begin again, empty and with the cluster.toml of 0.2.0.
	old.must(old.Wipe(Nodes...))
	old.must(Shell(`rm -rf "$1"/admin/begun "$1"/machines/*/begun`, old.Dir))
	old.serve(Nodes...)
	old.must(old.Administer(append([]string{"restore"}, old.Backup("--from")...)...))
	if list, _ := old.Site.Run("erase", "--status", "--config", old.Config()); !strings.Contains(list, ErasedPrefix) {
		t.Errorf("the erasure is not listed:\n%s", list)
	}
}

func TestAnOldErasureStillHolds(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "features", func(c *trial, client *clientv3.Client) {
		c.must(c.Wipe(Keepers...))
		c.serve(Nodes...)
		later := c.do(client, clientv3.OpGet(ErasedPrefix, clientv3.WithPrefix())).Get().Kvs
		if len(later) != 1 || string(later[0].Key) != LaterKey {
			c.Fatalf("the erased prefix holds %v", later)
		}
		// Its two records were put just before it was erased.
		for revision := later[0].ModRevision - 3; revision < later[0].ModRevision; revision++ {
			if keys := c.keys(client, ErasedPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision)); len(keys) > 0 {
				c.Errorf("revision %d has %q", revision, keys)
			}
		}
		if list, _ := c.Site.Run("erase", "--status", "--config", c.Config()); !strings.Contains(list, ErasedPrefix) {
			c.Errorf("the erasure is not listed:\n%s", list)
		}
	})
}

func TestAnOldLargeDeleteIsFinished(t *testing.T) {
	beforeAndAfterTheUpgrade(t, "large-delete", func(c *trial, client *clientv3.Client) {
		if keys := c.keys(client, DeletedPrefix, clientv3.WithPrefix()); len(keys) > 0 {
			c.Errorf("%d keys are left", len(keys))
		}
		before := clientv3.WithRev(c.ledger.Read[Partitions[0]].Newest)
		if keys := c.keys(client, DeletedPrefix, clientv3.WithPrefix(), before); len(keys) != DeletedCount {
			c.Errorf("the revision before the delete has %d keys", len(keys))
		}
	})
}

func (c *trial) checkLease(client *clientv3.Client) {
	c.Helper()
	var lease *clientv3.LeaseTimeToLiveResponse
	c.persist(func(ctx context.Context) (err error) {
		lease, err = client.TimeToLive(ctx, LeaseID, clientv3.WithAttachedKeys())
		return err
	})
	var keys []string
	for _, key := range lease.Keys {
		keys = append(keys, string(key))
	}
	slices.Sort(keys)
	if lease.GrantedTTL != LeaseSeconds || lease.TTL < LeaseSeconds-3600 || !slices.Equal(keys, LeasedKeys()) {
		c.Errorf("the lease has %d s of %d, and the keys %q", lease.TTL, lease.GrantedTTL, keys)
	}
}

func (c *trial) patiently() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), cluster.Patience)
	c.Cleanup(cancel)
	return ctx
}

func (c *trial) persist(request func(context.Context) error) {
	c.Helper()
	ctx := c.patiently()
	c.must(Persist(ctx, func() error { return request(ctx) }))
}

func (c *trial) do(client *clientv3.Client, op clientv3.Op) (response clientv3.OpResponse) {
	c.Helper()
	c.persist(func(ctx context.Context) (err error) {
		response, err = client.Do(ctx, op)
		return err
	})
	return response
}

func (c *trial) keys(client *clientv3.Client, key string, options ...clientv3.OpOption) (keys []string) {
	c.Helper()
	for _, record := range c.do(client, clientv3.OpGet(key, options...)).Get().Kvs {
		keys = append(keys, string(record.Key))
	}
	return keys
}
