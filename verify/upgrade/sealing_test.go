package upgrade

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A keeper of format v8 has its values in the clear, in files of version 2. Nobody has to ask for their end.
func TestOldValuesAreSealedUnasked(t *testing.T) {
	eachFixture(t, func(c *trial) {
		inTheClear := func() []string {
			files, err := filepath.Glob(filepath.Join(c.Data("keeper-*"), "shard-*", "log", "*.v2.values"))
			c.must(err)
			return files
		}
		if len(inTheClear()) == 0 {
			c.Fatal("this fixture has no values")
		}
		c.serve(Nodes...)
		for deadline := time.Now().Add(time.Minute); len(inTheClear()) > 0; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatal("still in the clear:", inTheClear())
			}
		}
		c.End(syscall.SIGKILL, Nodes...)
		c.serve(Nodes...)
		c.check(Keepers...)
		c.checkNothingWasDiscarded(Nodes...)
	})
}
