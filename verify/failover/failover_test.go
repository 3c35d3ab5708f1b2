package main

import "testing"

// Only the answers are judged here. Time and memory are for the command, on a quiet machine.
func TestFiftyThousandSlotsInFlightAndTwoLeadersKilled(t *testing.T) {
	if _, err := run(options{sharing: "ssms", slots: 50_000, interrupt: true}, t.Logf); err != nil {
		t.Fatal(err)
	}
}
