package upgrade

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// A keeper of format v8 has all its files in the clear. Nobody has to ask for their end, and `status` tells of it.
func TestOldFilesAreEncryptedUnasked(t *testing.T) {
	marks := []string{"/once/", " at 0          "}
	eachFixtureOf(t, []string{"a8e91248"}, func(c *trial) {
		oldFiles := func() []string {
			files, err := filepath.Glob(filepath.Join(c.Data("keeper-*"), "shard-*", "log", "*.v2.*"))
			c.must(err)
			return files
		}
		if len(oldFiles()) == 0 || cluster.CheckEncrypted(c.Data(Keepers[0]), marks...) == nil {
			c.Fatal("this fixture has nothing in the clear")
		}
		c.serve(Nodes...)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			status, _ := c.Site.Run("status", "--json", "--config", c.Config())
			if encryptedKeepers(status) == len(Keepers) {
				break
			} else if time.Now().After(deadline) {
				c.Fatal("still in the clear:", oldFiles(), status)
			}
		}
		c.End(syscall.SIGKILL, Nodes...)
		if left := oldFiles(); len(left) > 0 {
			c.Fatal("still in the clear:", left)
		}
		for _, keeper := range Keepers {
			if err := cluster.CheckEncrypted(c.Data(keeper), marks...); !errors.Is(err, cluster.ErrNothingToFind) {
				c.must(err)
			}
		}
		for _, keeper := range Keepers {
			// A standby that starts late misses the first pass over the headers, and may just have started over.
			err := cluster.CheckEncrypted(c.Data(keeper), marks...)
			for tries := 0; errors.Is(err, cluster.ErrNothingToFind) && tries < 3; tries++ {
				c.serve(Nodes...)
				c.check(keeper)
				c.End(syscall.SIGKILL, Nodes...)
				err = cluster.CheckEncrypted(c.Data(keeper), marks...)
			}
			c.must(err)
		}
		c.serve(Nodes...)
		c.check(Keepers...)
		c.checkNothingWasDiscarded(Nodes...)
	})
}

func encryptedKeepers(status string) (count int) {
	var report struct {
		Nodes []struct {
			ClearBytes *int `json:"clear_bytes"`
		}
	}
	_ = json.NewDecoder(strings.NewReader(status[max(0, strings.Index(status, "{")):])).Decode(&report)
	for _, node := range report.Nodes {
		if node.ClearBytes != nil && *node.ClearBytes == 0 {
			count++
		}
	}
	return count
}
