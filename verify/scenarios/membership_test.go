// What the tests of membership share. Those named after a recipe (M1 to M8) failed under the design
// before this one: see journal/membership.md.

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

type table = map[string]any

// withSpares gives each node a twin, onto which it can be replaced or drained.
func withSpares(t *testing.T, shards int, script func(*trial.Trial)) {
	withShards(t, trial.Options{Shards: shards, Spares: true}, script)
}

func acceptor(t *trial.Trial, share int) *cluster.Node {
	return t.Named(fmt.Sprint("acceptor-", share))
}

func acceptors(t *trial.Trial, shares ...int) (nodes cluster.Nodes) {
	for _, share := range shares {
		nodes = append(nodes, acceptor(t, share))
	}
	return nodes
}

// shareBytes leaves out the hard state, which even a retired acceptor keeps.
func shareBytes(acceptor *cluster.Node) (total int64) {
	for _, file := range acceptor.Files() {
		if file.IsSegment() {
			total += file.Size
		}
	}
	return total
}

// beginReplacing starts the node's next generation on its twin, and returns that.
func beginReplacing(t *trial.Trial, old *cluster.Node, flags ...string) *cluster.Node {
	t.Note("replacing %v %v", old, flags)
	t.Must(t.Replace(old, t.Twin(old), flags...))
	return t.Twin(old)
}

// replace also waits until the new machine has taken over.
func replace(t *trial.Trial, old *cluster.Node, flags ...string) *cluster.Node {
	successor := beginReplacing(t, old, flags...)
	awaitMoved(t)
	t.Must(t.AwaitHealthy())
	return successor
}

// awaitMoved waits until every shard has a leader, and none is moving.
func awaitMoved(t *trial.Trial) {
	t.Note("waiting for the moves to end")
	t.Eventually(func() error {
		shards, err := t.Shards()
		t.Must(err)
		if slices.ContainsFunc(shards, func(shard cluster.Shard) bool { return shard.Leader == "" || shard.Moving != nil }) {
			return fmt.Errorf("the moves have not ended: %v", shards)
		}
		return nil
	})
}

// followRunbook is for more than two failures at once. It requires service, after `declare-lost`
// if `status` asks for that.
func followRunbook(t *trial.Trial, keepers cluster.Nodes) {
	t.Eventually(func() error {
		shards, err := t.Shards()
		t.Must(err)
		for _, shard := range shards {
			if len(shard.DeclareLost) > 0 {
				t.Note("declare-lost %v", shard.DeclareLost)
				_, err := t.Command(append([]string{"declare-lost"}, shard.DeclareLost...)...)
				return errors.Join(err, fmt.Errorf("%v had to be declared lost", shard.DeclareLost))
			} else if !slices.Contains(keepers, t.Named(shard.Leader)) {
				return fmt.Errorf("none of %v leads %v", keepers, shard)
			}
		}
		return nil
	})
	t.ExpectService(keepers)
}

// An administrator is a folder with a cluster.toml and the authority's keys.
type administrator string

func firstAdministrator(t *trial.Trial) administrator { return administrator(t.Dir) }

// anotherAdministrator copies the first one's folder as it is now.
func anotherAdministrator(t *trial.Trial) administrator {
	dir, err := os.MkdirTemp(t.Dir, "administrator-")
	t.Must(err)
	t.Must(exec.Command("cp", "-Rp", t.Config(), t.PKI(""), dir).Run())
	return administrator(dir)
}

func (a administrator) config() string { return filepath.Join(string(a), "cluster.toml") }

func (a administrator) output(arguments ...string) ([]byte, error) {
	arguments = slices.Concat([]string{fmt.Sprint(cluster.Patience.Seconds()), cluster.Binary()}, arguments, []string{"--config", a.config()})
	return exec.Command("timeout", arguments...).CombinedOutput()
}

func (a administrator) run(arguments ...string) error {
	if output, err := a.output(arguments...); err != nil {
		return fmt.Errorf("`blindlog %v` (%w): %s", arguments, err, output)
	}
	return nil
}

func (a administrator) read(t *trial.Trial) (config table) {
	text, err := os.ReadFile(a.config())
	t.Must(errors.Join(err, toml.Unmarshal(text, &config)))
	return config
}

func (a administrator) edit(t *trial.Trial, change func(config table)) {
	config := a.read(t)
	change(config)
	text, err := toml.Marshal(config)
	t.Must(errors.Join(err, os.WriteFile(a.config(), text, 0o600)))
}

// entry is the [[node]] or [[client]] of that name, or nil.
func entry(config table, kind, name string) table {
	for _, it := range config[kind].([]any) {
		if it.(table)["name"] == name {
			return it.(table)
		}
	}
	return nil
}

// requireRefusal requires a command to have failed, and to have said all of these words.
func requireRefusal(t *trial.Trial, err error, words ...string) {
	t.Require(err != nil, "a command that had to be refused for %q succeeded", words)
	_, reason, _ := strings.Cut(err.Error(), "): ")
	for _, word := range words {
		t.Require(strings.Contains(reason, word), "the refusal does not mention %q: %w", word, err)
	}
	t.Note("refused: %s", strings.TrimSpace(reason))
}
