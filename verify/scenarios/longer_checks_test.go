// Single rounds of the longer checks, which at times show a bug that is still open.

package scenarios

import (
	"os/exec"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

func TestAWipedStandbyStartsOverOnlyOnce(t *testing.T) {
	goRun(t, "../campaign", "-only", "^values-overload/5$")
}

func TestLatencyIsAsUsualSoonAfterHealing(t *testing.T) {
	if exec.Command("unshare", "--net", "--mount", "true").Run() != nil {
		t.Skip("this test needs the right to make namespaces")
	}
	goRun(t, "../promises", "-only", "heal", "-bin", cluster.Binary(), "-results", t.TempDir())
}

func goRun(t *testing.T, arguments ...string) {
	output, err := exec.Command("go", append([]string{"run"}, arguments...)...).CombinedOutput()
	if err == nil {
		return
	}
	t.Logf("%v:\n%s", err, output)
	t.Fail()
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, "BROKE ") || strings.Contains(line, "FAILED") {
			t.Log(strings.TrimSpace(line))
		}
	}
}
