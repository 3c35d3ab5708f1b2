package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/leased"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

var next = flag.String("next", "", "a program that also speaks the next protocol; scripts/rolling-upgrade builds one")

func TestNoClientNoticesAnUpgradeOrARollback(test *testing.T) {
	if *next == "" {
		test.Skip("run scripts/rolling-upgrade")
	}
	// A repeated answer needs the records that it names. 32 MiB keeps those of a few seconds.
	// With 256 KiB the history overtakes retries and watchers, so a retry may learn only that it was carried out.
	for kept, outcomes := range map[string][]history.Outcome{"32MiB": {history.Answered}, "256KiB": {history.Answered, history.Done}} {
		for _, shards := range []int{0, 3} {
			test.Run(fmt.Sprint(max(shards, 1), " shards, ", kept, " of history"), func(test *testing.T) {
				test.Setenv("BLINDLOG_BIN", cluster.Binary())
				tuning := map[string]any{"history_bytes": kept}
				options := trial.Options{WAN: true, Roaming: true, Shards: shards, Tuning: tuning, Load: load.Options{Teams: 15, IDs: true}}
				report, err := trial.Run(options, leased.Beside(func(t *trial.Trial) {
					upgradeAfterARollback(t)
					requireOutcomes(t, outcomes...)
				}))
				test.Logf("%+v", report)
				if err != nil {
					test.Fatal(err)
				}
			})
		}
	}
}

func upgradeAfterARollback(t *trial.Trial) {
	all, laggard := slices.Concat(t.Keepers(), t.Acceptors()), t.Untrusted()[0]
	roll(t, all, *next)
	expect(t, true, "`blindlog upgrade` puts it in force", "status")
	roll(t, all, "")
	expect(t, false, "keeper-b1 runs", "upgrade")

	roll(t, all.Except(laggard), *next)
	expect(t, false, laggard.Name+" runs", "upgrade")
	expect(t, true, "No node can go back", "upgrade", "--without", laggard.Name)
	t.Eventually(func() error { return says(t, true, "protocol version is", "status") })
	t.Work(t.Keepers())
	// This release's commands are shut out too.
	present := cluster.Binary()
	t.Must(os.Setenv("BLINDLOG_BIN", *next))
	laggard.Program = *next
	t.Must(laggard.Stop(syscall.SIGTERM))
	t.Revive(cluster.Nodes{laggard})
	t.Must(t.AwaitHealthy())

	standby := t.Keepers().Except(t.Leader())[0]
	t.Must(standby.Stop(syscall.SIGTERM))
	itsOwn := filepath.Join(standby.Data(), "../..", standby.Name+".toml")
	refusal, err := exec.Command(present, "serve", "--node", standby.Name, "--config", itsOwn).CombinedOutput()
	// It cannot read the protocol from a directory that names witnesses, and so stops at the folder's stamp.
	saysWhy := strings.Contains(string(refusal), "has gone on to protocol") || strings.Contains(string(refusal), "is in data format v11")
	t.Require(err != nil && saysWhy, "the earlier release said: %s", refusal)
	t.Revive(cluster.Nodes{standby})
	t.Must(t.AwaitHealthy())
	killLeader(t)
}

// roll restarts the nodes with that program in a random order, and kills the leader midway.
func roll(t *trial.Trial, nodes cluster.Nodes, program string) {
	for done, node := range t.Pick(len(nodes), nodes) {
		if done == len(nodes)/2 {
			killLeader(t)
		}
		node.Program = program
		restartOne(t, node, syscall.SIGTERM)
	}
}

func killLeader(t *trial.Trial) {
	leader := t.Leader()
	t.Note("kill %s", leader)
	cluster.Nodes{leader}.Kill()
	t.Work(t.Keepers().Except(leader))
	t.Revive(cluster.Nodes{leader})
	t.Must(t.AwaitHealthy())
	t.Work(t.Keepers())
}

func expect(t *trial.Trial, succeeds bool, words string, arguments ...string) {
	t.Must(says(t, succeeds, words, arguments...))
}

// says runs a command of the next release.
func says(t *trial.Trial, succeeds bool, words string, arguments ...string) error {
	said, err := exec.Command(*next, append(arguments, "--config", t.Config())...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(said), words) {
		return fmt.Errorf("%v should say %q, and ended with %v: %s", arguments, words, err, said)
	}
	return nil
}
