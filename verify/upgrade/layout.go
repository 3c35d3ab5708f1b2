// The machines of every site.

package upgrade

import (
	"fmt"
	"os"
)

const description = `%s
ports = { client = 7001, peer = 7002, monitor = 7003 }
site = [
    { name = "site-a", keepers = ["127.0.8.1", "127.0.8.2"], acceptors = ["127.0.8.11"] },
    { name = "site-b", keepers = ["127.0.8.3"], acceptors = ["127.0.8.12"] },
]
provider = [
    { name = "provider-a", company = "Nimbus", acceptors = ["127.0.8.13", "127.0.8.14"] },
    { name = "provider-b", company = "Stratus", acceptors = ["127.0.8.15", "127.0.8.16"] },
    { name = "provider-c", company = "Cirrus", acceptors = ["127.0.8.17"] },
]
client = [{ name = "clinic", read = ["p/0/"] }, { name = "revoked", read = [""] }]
`

// Init makes the administrator's folder. `layout` has further lines for the description.
func (s *Site) Init(layout string, hasSiteKey bool) error {
	if err := os.WriteFile(s.Dir+"/description.toml", fmt.Appendf(nil, description, layout), 0o644); err != nil {
		return err
	}
	arguments := []string{"init", s.Dir + "/description.toml", "--dir", s.Admin()}
	if hasSiteKey {
		arguments = append(arguments, "--site-key")
	}
	if _, err := s.Run(arguments...); err != nil {
		return err
	}
	// The providers' machines would share that address.
	return Shell(`sed -i '/^monitor = "127.0.0.1:/d' "$1"/cluster.toml "$1"/bundles/*/cluster.toml`, s.Admin())
}
