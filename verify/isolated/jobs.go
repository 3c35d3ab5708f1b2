// Builds each package's tests once, and finds out which tests there are.

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"blindlog/verify/isolated/list"
)

// job is one test, with its row if it has one.
type job struct {
	list.Test
	program, dir string
}

// findJobs keeps the programs in `folder`. It fails if a row names no test.
func findJobs(folder string) ([]job, error) {
	if output, err := exec.Command("go", "test", "-c", "-o", folder+"/", "./...").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the tests: %w\n%s", err, output)
	}
	programs, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	rows, found := map[string]list.Test{}, map[string]bool{}
	for _, row := range list.Tests() {
		rows[row.Name] = row
	}
	var jobs []job
	for _, file := range programs {
		program := filepath.Join(folder, file.Name())
		names, err := exec.Command(program, "-test.list", "^Test", "-test.run", ".").Output()
		if err != nil {
			return nil, fmt.Errorf("listing the tests of %s: %w", file.Name(), err)
		}
		for name := range strings.FieldsSeq(string(names)) {
			test := rows[name]
			test.Name, found[name] = name, true
			jobs = append(jobs, job{test, program, strings.TrimSuffix(file.Name(), ".test")})
		}
	}
	for name := range rows {
		if !found[name] {
			return nil, fmt.Errorf("%s is listed, and there is no such test", name)
		}
	}
	return jobs, nil
}
