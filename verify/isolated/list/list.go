// Package list names the scenarios that run on cores of their own, and the open bugs that they show.
// There is one file for each area. `go run ./isolated` runs them, and a plain `go test ./scenarios` leaves them out.
// All other tests share the cores, and need a row, in shared.toml, only if they are long or run on request.
package list

import (
	"embed"
	"fmt"
	"io/fs"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

//go:embed *.toml
var files embed.FS

// Test is one row of a list.
type Test struct {
	Name string
	// How many cores it gets to itself. With none, it shares them all.
	Cores int
	// About how long it takes. The longest start first.
	Seconds int
	// It is expected to fail until this bug, which the known issues describe, is fixed.
	OpenBug string `toml:"open_bug"`
	// Words of that failure, or several such with | between them. Any other failure is not excused.
	FailsWith string `toml:"fails_with"`
	// It shows that bug only at times.
	Intermittent bool
	// It is held to the promised times, if the machine has that many cores.
	Timed bool
	// `go run ./isolated` leaves it out, and this command runs it.
	OnRequest string `toml:"on_request"`
}

// Tests returns the rows of all lists.
func Tests() []Test {
	var tests []Test
	names, err := fs.Glob(files, "*.toml")
	if err != nil {
		panic(err)
	}
	for _, name := range names {
		text, err := files.Open(name)
		if err != nil {
			panic(err)
		}
		var file struct{ Tests []Test }
		if err := toml.NewDecoder(text).DisallowUnknownFields().Decode(&file); err != nil {
			panic(fmt.Errorf("%s: %w", name, err))
		}
		tests = append(tests, file.Tests...)
	}
	return tests
}

// Pattern matches the name of every test with cores of its own, in the form that `go test -skip` takes.
func Pattern() string {
	var names []string
	for _, test := range Tests() {
		if test.Cores > 0 {
			names = append(names, test.Name)
		}
	}
	return "^(" + strings.Join(names, "|") + ")$"
}
