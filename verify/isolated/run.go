// Runs one test in a process of its own, and judges how it ended.

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"blindlog/verify/isolated/list"
	"blindlog/verify/trial"
)

type verdict string

const (
	passed             verdict = "ok"
	failed             verdict = "FAILED"
	skipped            verdict = "COULD NOT RUN"
	failedAsExpected   verdict = "failed as expected, for"
	passedThoughMarked verdict = "PASSED, so check its mark:"
	passedThisTime     verdict = "passed this time; it only at times shows"
)

type outcome struct {
	test    job
	verdict verdict
	output  string
	took    time.Duration
	cpu     time.Duration
}

func run(test job, cores []int) outcome {
	// A child inherits its thread's cores, and is killed when that thread ends. This one ends with the goroutine.
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return outcome{test: test, verdict: failed, output: err.Error()}
	}
	scratch, err := os.MkdirTemp("", "blindlog-")
	if err != nil {
		return outcome{test: test, verdict: failed, output: err.Error()}
	}
	command := exec.Command(test.program, "-test.run", "^"+test.Name+"$", "-test.v", "-test.timeout", "15m")
	if test.Timed && len(cores) == test.Cores {
		command.Args = append(command.Args, "-timed")
	}
	if test.Cores == 0 {
		// Each subtest may have a cluster, and too many clusters starve each other of the disk.
		command.Args = append(command.Args, "-test.parallel", "2")
	}
	command.Dir, command.Env = test.dir, append(os.Environ(), "TMPDIR="+scratch)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.WaitDelay = 10 * time.Second
	began := time.Now()
	output, err := command.CombinedOutput()
	o := outcome{test: test, verdict: judge(test.Test, string(output), err == nil), output: string(output), took: time.Since(began)}
	if state := command.ProcessState; state != nil {
		o.cpu = state.UserTime() + state.SystemTime()
	}
	if o.verdict == failed {
		o.output += fmt.Sprintf("It ended with %v. Its files are kept in %s.\n", err, scratch)
	} else {
		_ = os.RemoveAll(scratch)
	}
	return o
}

// fails says whether it fails the command. In CI, a test that could not run does.
func (v verdict) fails() bool { return v == failed || v == skipped && os.Getenv("CI") != "" }

// judge excuses only the failure that a test's row names: not a panic, a timeout or a name that matches nothing.
// Nor does it excuse what a trial's final checks find.
func judge(test list.Test, output string, succeeded bool) verdict {
	says := func(word string) bool { return strings.Contains(output, "--- "+word+": "+test.Name+" (") }
	isNamed := slices.ContainsFunc(strings.Split(test.FailsWith, "|"), func(words string) bool {
		return words != "" && strings.Contains(output, words)
	})
	switch {
	case !succeeded && strings.Contains(output, trial.FinalChecksFailed):
		return failed
	case says("FAIL") && test.OpenBug != "" && isNamed && strings.Contains(output, "\nFAIL\n"):
		return failedAsExpected
	case !succeeded:
		return failed
	case strings.Contains(output, "--- SKIP: "):
		return skipped
	case !says("PASS"):
		return failed
	case test.Intermittent:
		return passedThisTime
	case test.OpenBug != "":
		return passedThoughMarked
	default:
		return passed
	}
}
