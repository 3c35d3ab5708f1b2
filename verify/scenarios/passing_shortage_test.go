package scenarios

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Puts are refused for a while, because the machines with room are away.
func TestAPassingShortageOfSpaceCostsNoHistory(t *testing.T) {
	t.Parallel()
	for name, pick := range map[string]func(*trial.Trial) (low, away cluster.Nodes){
		"acceptors": func(t *trial.Trial) (low, away cluster.Nodes) { return t.Acceptors()[:2], t.Acceptors()[6:] },
		"keepers":   func(t *trial.Trial) (low, away cluster.Nodes) { return t.Keepers()[:1], t.Keepers()[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, trial.Options{Load: load.Light}, func(t *trial.Trial) {
				t.Load.Stop()
				commitTinyQuota(t)
				keeper, key := t.Keepers()[0], t.Partitions[0]+"chart"
				var first int64
				t.Insist(func(ctx context.Context) error {
					saved, err := t.ClientOf(keeper).Put(ctx, key, "first")
					if err == nil {
						first = saved.Header.Revision
					}
					return err
				})
				t.Put(keeper, key, "second")

				low, away := pick(t)
				t.Inflict(trial.Kill, low.And(away...))
				t.Must(low.Retune(map[string]any{"quota_bytes": "1KiB"}))
				t.Revive(low)
				t.Insist(func(ctx context.Context) error {
					if _, err := t.ClientOf(keeper).Put(ctx, key, "third"); !errors.Is(err, rpctypes.ErrNoSpace) {
						return errors.Join(errors.New("puts are not refused for space"), err)
					}
					return nil
				})
				time.Sleep(time.Second) // for the sweep
				t.Revive(away)
				t.Put(keeper, key, "third")
				t.Insist(func(ctx context.Context) error {
					_, err := t.ClientOf(keeper).Get(ctx, key, clientv3.WithRev(first))
					t.Require(!errors.Is(err, rpctypes.ErrCompacted), "the history is gone")
					return err
				})
				t.Abandon()
			})
		})
	}
}

// Three acceptors are low for over a minute, and one of them is restarted with room. Nobody has waited in vain.
func TestALongShortageDoesNotMakeAPassingOneCostHistory(t *testing.T) {
	run(t, trial.Options{Load: load.Light}, func(t *trial.Trial) {
		t.Load.Stop()
		commitTinyQuota(t)
		keeper, key := t.Keepers()[0], t.Partitions[0]+"chart"
		restartWith := func(nodes cluster.Nodes, quota string) {
			t.Inflict(trial.Kill, nodes)
			t.Must(nodes.Retune(map[string]any{"quota_bytes": quota}))
			time.Sleep(2 * time.Second)
			t.Revive(nodes)
		}
		awaitRefusal := func() {
			t.Insist(func(ctx context.Context) error {
				if _, err := t.ClientOf(keeper).Put(ctx, key+"/other", ""); !errors.Is(err, rpctypes.ErrNoSpace) {
					return errors.Join(errors.New("puts are not refused for space"), err)
				}
				return nil
			})
		}
		restartWith(t.Acceptors()[:2], "1KiB")
		t.Put(keeper, key, "before")
		restartWith(t.Acceptors()[2:3], "1KiB")
		awaitRefusal()
		time.Sleep(62 * time.Second)
		restartWith(t.Acceptors()[2:3], "100GiB")

		var first int64
		t.Insist(func(ctx context.Context) error {
			saved, err := t.ClientOf(keeper).Put(ctx, key, "first")
			if err == nil {
				first = saved.Header.Revision
			}
			return err
		})
		t.Put(keeper, key, "second")
		t.Inflict(trial.Kill, t.Acceptors()[6:])
		awaitRefusal()
		time.Sleep(time.Second) // for the sweep
		t.Revive(t.Acceptors()[6:])
		t.Put(keeper, key, "third")
		t.Insist(func(ctx context.Context) error {
			_, err := t.ClientOf(keeper).Get(ctx, key, clientv3.WithRev(first))
			t.Require(!errors.Is(err, rpctypes.ErrCompacted), "the history is gone")
			return err
		})
		t.Abandon()
	})
}

// commitTinyQuota lets such a quota cost history. Each node's file is then as new as the commit, so a
// node runs by that quota only once it is retuned to it.
func commitTinyQuota(t *trial.Trial) {
	edit := func(path string, change func(string) string) {
		text, err := os.ReadFile(path)
		t.Must(errors.Join(err, os.WriteFile(path, []byte(change(string(text))), 0o644)))
	}
	edit(t.Config(), func(text string) string {
		return strings.Replace(text, "[tuning]\n", "[tuning]\nquota_bytes = '1KiB'\n", 1)
	})
	output, err := exec.Command(cluster.Binary(), "apply", "--yes", "--config", t.Config()).CombinedOutput()
	t.Require(err == nil && strings.Contains(string(output), "1KiB"), "apply (%v): %s", err, output)
	for _, node := range t.Nodes {
		edit(filepath.Join(t.Dir, node.Name+".toml"), ofNextVersion)
	}
}
