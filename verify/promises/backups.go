package main

// A backup follows the cluster through another script's faults, and must then hold what it does.

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
)

func backedUp(script func(*run)) func(*run) {
	return func(r *run) {
		place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
		r.command(60, "backup", "--to", place, key)
		follower := exec.Command(options.binary, "backup", "--config", r.config(), "--to", place, key, "--follow")
		follower.Stdout, follower.Stderr = os.Stderr, os.Stderr
		if err := follower.Start(); err != nil {
			panic(err)
		}
		sleep(3)
		script(r)
		r.settle()
		defer r.quiesce()()
		_ = follower.Process.Kill()
		_ = follower.Wait()
		hasLasted := follower.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
		r.judge("B1", hasLasted, "the backup stopped following: %v", follower.ProcessState)
		for _, flag := range []string{"--keep=1day", "--verify"} {
			output, succeeded := r.command(120, "backup", "--to", place, key, flag)
			r.judge("B1", succeeded, "backup %s: %s", flag, output)
		}
		for partition := range partitions {
			output, _ := r.command(120, "restore", "--from", place, key, "--prefix", prefix(partition))
			r.judge("B1", strings.Contains(output, " 0 brought back, 0 overwritten, 0 deleted"), "the backup differs: %s", output)
		}
	}
}
