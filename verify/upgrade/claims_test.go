// Each check holds back what a command's message of success claims, sees that the command does not claim it, and
// then lets it succeed. `upgrade` and `rebalance` get that treatment while the cluster lives: see eachLived.

package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const inForce = "is in force in every shard"

func TestNoCommandClaimsWhatIsHeldBack(t *testing.T) {
	eachLived(t, func(c *lived) {
		c.checkBackupVerify()
		c.checkAuditVerify()
		c.checkRevokeAndReplace()
		c.checkSiteKey()
		c.checkErase()
	})
}

// checkRevokeAndReplace takes the last shard's quorum away.
func (c *lived) checkRevokeAndReplace() {
	revoke, replace := []string{"cert", "revoke", "clinic"}, []string{"replace", "--node", "acceptor-3"}
	c.checkRights()
	c.End(syscall.SIGKILL, c.lastQuorum...)
	c.refuses(inForce, "`blindlog status`", append(revoke, "--timeout", "3s")...)
	c.refuses(inForce, "`blindlog status`", append(replace, "--timeout", "3s")...)
	c.must(c.Start(c.lastQuorum...))
	c.says(inForce, revoke...)
	for _, keeper := range Keepers {
		client, err := c.Client("clinic", keeper)
		c.must(err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		if _, err := client.Get(ctx, "p/0/01"); err == nil {
			c.Errorf("%s served the revoked client", keeper)
		}
	}
	c.says(inForce, replace...)
	c.must(c.Wipe("acceptor-3"))
	c.must(c.HandOut("acceptor-3"))
	c.serve("acceptor-3")
}

// checkSiteKey keeps the new key from one keeper. Afterwards the keepers must do without their disks and the old key.
func (c *lived) checkSiteKey() {
	change := c.begin("site-key", "change", "--yes")
	change.await(func() bool { return strings.Contains(c.Log(change.name), "Copy it into pki/") })
	c.must(c.HandOut(Keepers[:2]...))
	change.awaitMore("shard 0: ")
	change.holdsBack("needs no other", Keepers[2], func() { c.must(c.HandOut(Keepers[2])) })
	c.must(c.Wipe(Keepers...))
	c.must(Shell(`find "$1" -name site.key -delete`, c.Dir))
	c.serve(Keepers...)
}

// checkErase keeps one disk away.
func (c *lived) checkErase() {
	const allClear = "No node's disk can yield"
	c.without([]string{"acceptor-2"}, func() {
		c.eraseSome()
		c.refuses(allClear, "may still hold what was erased: acceptor-2", "erase", "--status")
	})
	// On a crowded machine a node may miss its second to answer.
	c.persist(func(context.Context) error { return c.Administer("erase", "--status") })
}

// checkBackupVerify takes away each pack in turn, and then changes a bit of it.
func (c *lived) checkBackupVerify() {
	const whole = "The backup is whole"
	backup := append([]string{"backup"}, c.Backup("--to")...)
	c.says("up to date", backup...)
	c.write()
	c.says("up to date", backup...)
	verify := append(backup, "--verify")
	c.says(whole, verify...)
	packs, _ := filepath.Glob(c.Backup("--to")[1] + "/packs/*/*")
	if len(packs) < 2 {
		c.Fatal("two runs made the packs", packs)
	}
	for _, pack := range packs {
		content, err := os.ReadFile(pack)
		c.must(err)
		c.must(os.Remove(pack))
		c.refuses(whole, filepath.Base(pack), verify...)
		damaged := slices.Clone(content)
		damaged[len(damaged)/2] ^= 1
		c.must(os.WriteFile(pack, damaged, 0o600))
		c.refuses(whole, filepath.Base(pack), verify...)
		c.must(os.WriteFile(pack, content, 0o600))
	}
	c.says(whole, verify...)
}

// checkAuditVerify puts every machine back to before some calls that a seal covers.
func (c *lived) checkAuditVerify() {
	const whole = "The trail is whole"
	all := slices.DeleteFunc(slices.Concat(Nodes, newcomers), func(node string) bool { return !c.Running(node) })
	seal := func() string {
		return regexp.MustCompile(`--seal (\S+)`).FindStringSubmatch(c.says(whole, "audit", "--verify"))[1]
	}
	c.checkOthers()
	earlier := seal()
	c.End(syscall.SIGTERM, all...)
	c.must(Shell(`cp -a --sparse=always "$1/machines" "$1/image"`, c.Dir))
	c.serve(all...)
	c.checkOthers()
	later := seal()
	c.without(all, func() { c.must(Shell(`rm -r "$1/machines" && mv "$1/image" "$1/machines"`, c.Dir)) })
	c.refuses(whole, "is not the one that has that seal", "audit", "--verify", "--seal", later)
	c.says(whole, "audit", "--verify", "--seal", earlier)
}
