package scenarios

import (
	"path/filepath"
	"strings"
	"testing"
)

// A keeper is renamed before the cluster first starts, and an administrator is given its former name.
func TestAnAdministratorsBundleKeepsNoKeepersKeys(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{flags: []string{"--site-key"}, noStart: true})
	secrets := func() []string {
		paths, err := filepath.Glob(filepath.Join(d.admin, "bundles", "keeper-3", "pki", "*.key"))
		d.check(err)
		for i, path := range paths {
			paths[i] = filepath.Base(path)
		}
		return paths
	}
	if len(secrets()) == 0 {
		t.Fatal("even the keeper's bundle has no secret keys")
	}
	d.edit(func(text string) string {
		return strings.ReplaceAll(text, `"keeper-3"`, `"keeper-4"`) + "\n[[client]]\nname = \"keeper-3\"\nadmin = true\n"
	})
	d.must("cert", "issue", "keeper-3")
	if left := secrets(); len(left) > 0 {
		t.Errorf("the client's bundle holds %v", left)
	}
}
