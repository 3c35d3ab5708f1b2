package upgrade

import (
	"encoding/json"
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
	eachFixture(t, func(c *trial) {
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
		for _, keeper := range Keepers {
			c.must(cluster.CheckEncrypted(c.Data(keeper), marks...))
		}
		if left := oldFiles(); len(left) > 0 {
			c.Fatal("still in the clear:", left)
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
