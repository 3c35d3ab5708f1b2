package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// G3 and O14. The package's scripts run as dpkg calls them, on a copy of /etc and with a systemctl that only prints.
func TestThePackageKeepsItsFolderPrivateAndWhole(t *testing.T) {
	t.Parallel()
	const script = `
cp -a /etc "$0/etc"
mount --bind "$0/etc" /etc
for folder in /var/lib /var/log /run; do mount -t tmpfs -o mode=755 none $folder; done
mkdir -p /run/systemd/system
PATH=$0:/usr/sbin:$PATH
dpkg() { echo "$*"; step=$1; shift; sh ../../packaging/debian/$step "$@"; }
dpkg postinst configure
echo record >/var/lib/blindlog/data
dpkg prerm upgrade
dpkg postrm upgrade
dpkg postinst configure
dpkg prerm remove
dpkg postrm remove
dpkg postrm purge
stat -c '%a %U:%G' /var/lib/blindlog
cat /var/lib/blindlog/data`
	const want = `postinst configure
  daemon-reload
prerm upgrade
postrm upgrade
  daemon-reload
postinst configure
  daemon-reload
prerm remove
  stop blindlog@*.service
postrm remove
  daemon-reload
postrm purge
  daemon-reload
700 blindlog:blindlog
record
`
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "systemctl"), []byte("#!/bin/sh\necho \"  $*\"\n"), 0o755))
	command := exec.Command("unshare", "--mount", "sh", "-ec", script, folder)
	command.Stderr = os.Stderr
	if output, err := command.Output(); err != nil || string(output) != want {
		t.Fatalf("got (%v):\n%s\nand not:\n%s", err, output, want)
	}
}
