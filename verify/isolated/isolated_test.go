package main

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"blindlog/verify/isolated/list"
	"blindlog/verify/trial"
)

func TestOnlyAMarkedTestsOwnFailureIsExcused(t *testing.T) {
	plain, marked := list.Test{Name: "TestA"}, list.Test{Name: "TestA", OpenBug: "X1", FailsWith: "was lost|came twice"}
	const pass, fail = "--- PASS: TestA (1s)\nPASS\n", "    a_test.go:1: a put came twice\n--- FAIL: TestA (1s)\nFAIL\n"
	for _, c := range []struct {
		test      list.Test
		output    string
		succeeded bool
		want      verdict
	}{
		{plain, pass, true, passed},
		{plain, fail, false, failed},
		{plain, "testing: warning: no tests to run\nPASS\n", true, failed},
		{plain, "--- PASS: TestA (1s)\n    --- SKIP: TestA/b (0s)\nPASS\n", true, skipped},
		{marked, fail, false, failedAsExpected},
		{marked, "    main_test.go:1: " + trial.FinalChecksFailed + ": not linearizable\n" + fail, false, failed},
		{marked, strings.Replace(fail, "a put came twice", "no free port", 1), false, failed},
		{list.Test{Name: "TestA", OpenBug: "X1"}, fail, false, failed},
		{marked, pass, true, passedThoughMarked},
		{marked, "--- FAIL: TestA (1s)\npanic: index out of range\n", false, failed},
		{marked, "panic: test timed out after 15m\n", false, failed},
	} {
		if got := judge(c.test, c.output, c.succeeded); got != c.want {
			t.Errorf("%+v, after %q: %q", c.test, c.output, got)
		}
	}
}

func TestASkipFailsOnlyInCI(t *testing.T) {
	for value, want := range map[string]bool{"": false, "true": true} {
		t.Setenv("CI", value)
		if skipped.fails() != want || !failed.fails() || failedAsExpected.fails() {
			t.Errorf("with CI=%q", value)
		}
	}
}

func TestEveryTestRunsAndNoCoreIsShared(t *testing.T) {
	var tests []job
	for i := range 30 {
		tests = append(tests, job{Test: list.Test{Cores: 1 + i%7, Seconds: i % 4}})
	}
	var users [5]atomic.Int32
	ended := 0
	schedule(tests, []int{0, 1, 2, 3, 4}, func(test job, cores []int) outcome {
		for _, core := range cores {
			if users[core].Add(1) > 1 {
				t.Errorf("core %d is shared", core)
			}
			defer users[core].Add(-1)
		}
		time.Sleep(time.Millisecond)
		return outcome{}
	}, func(outcome) { ended++ })
	if ended != len(tests) {
		t.Errorf("%d of %d ran", ended, len(tests))
	}
}

func TestTheKnownIssuesNameEveryOpenBug(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range list.Tests() {
		if test.OpenBug != "" && !strings.Contains(string(page), "| "+test.OpenBug+" |") {
			t.Errorf("the known issues lack %s, which %s shows", test.OpenBug, test.Name)
		}
		if (test.OpenBug == "") != (test.FailsWith == "") {
			t.Errorf("%s needs both open_bug and fails_with, or neither", test.Name)
		}
	}
}
