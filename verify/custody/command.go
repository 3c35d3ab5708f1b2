// The administrator's commands, which reach the nodes past all cuts.

package custody

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

func command(ctx context.Context, c *cluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, cluster.Binary(), append(arguments, "--config", c.Config())...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// run returns the standard output. It allows for a fault to end first, and then for the work.
func run(c *cluster.Cluster, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*cluster.Patience)
	defer cancel()
	var notes strings.Builder
	command := command(ctx, c, arguments...)
	command.Stderr = &notes
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("`blindlog %v` (%w): %s%.2000s", arguments, err, &notes, output)
	}
	return string(output), err
}

func succeed(t *trial.Trial, c *cluster.Cluster, arguments ...string) string {
	t.Note("blindlog %v", arguments)
	output, err := run(c, arguments...)
	t.Must(err)
	return output
}
