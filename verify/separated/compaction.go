// Crashes in the middle of a compaction. One is over too soon for a kill from outside to hit it.

package separated

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

//go:embed testdata/crash.c
var crashSource string

// Tight leaves so little room that files are compacted all the time.
var Tight = map[string]any{"log_to_live_ratio": 1.25}

// CrashesInMidCompaction has three acceptors and every keeper crash at each step of a compaction.
// It needs Tight.
func CrashesInMidCompaction(t *trial.Trial) {
	library := filepath.Join(t.Dir, "crash.so")
	cc := exec.Command("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-")
	cc.Stdin = strings.NewReader(crashSource)
	output, err := cc.CombinedOutput()
	t.Require(err == nil, "cc: %v\n%s", err, output)

	acceptors := t.Pick(3, t.Acceptors())
	victims := acceptors.And(t.Keepers()...)
	trigger := func(node *cluster.Node) string { return filepath.Join(t.Dir, node.Name+".crash") }
	for _, step := range []string{"before", "after", "retiring"} {
		t.Inflict(trial.Kill, victims)
		for _, node := range victims {
			node.Env = []string{"LD_PRELOAD=" + library, "CRASH_AT=" + step, "CRASH_ONCE=" + trigger(node)}
			t.Must(os.WriteFile(trigger(node), nil, 0o600))
		}
		t.Revive(victims)
		waiting := victims
		t.Eventually(func() error {
			for _, node := range waiting.Where((*cluster.Node).Quit) {
				_, err := os.Stat(trigger(node))
				t.Require(os.IsNotExist(err), "%v stopped without cause", node)
				t.Note("%v crashed at the step %q", node, step)
				waiting = waiting.Except(node)
				t.Revive(cluster.Nodes{node})
			}
			if len(waiting) > 0 {
				return fmt.Errorf("%v never came to the step %q", waiting, step)
			}
			return nil
		})
		t.Restore()
	}
	// A repair would hide the loss.
	for _, node := range victims {
		log, err := os.ReadFile(node.Log())
		t.Must(err)
		t.Require(!strings.Contains(string(log), "damaged") && !strings.Contains(string(log), "repairing"), "a crash has cost values; see %s", node.Log())
	}
	ProveHolders(t, acceptors)
}
