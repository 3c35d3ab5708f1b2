package main

import (
	"testing"

	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// Only the answers are judged here. The stall is for the command, on a quiet machine.
func TestNoClientNoticesARollingRestart(t *testing.T) {
	restarts, err := run(trial.Options{Load: load.Options{Teams: 15}})
	for _, r := range restarts {
		t.Log(r)
	}
	if err != nil {
		t.Fatal(err)
	}
}
