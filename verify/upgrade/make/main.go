// Command make has one release of blindlog write the fixtures that later ones must open. It needs
// root, for the power cut.
//
//	go run ./upgrade/make -program path/to/blindlog -into upgrade/testdata/COMMIT
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"blindlog/verify/upgrade"
)

// With these, a few hundred writes fill files, trim the log, compact values and save the index.
const smallFiles = `segment_bytes = "32KiB"
log_bytes_floor = "64KiB"
reserve_bytes = "16MiB"
`

const (
	shortHistory = `history_bytes = "24KiB"`
	longHistory  = `history_bytes = "256MiB"`
)

type recipe struct {
	name, layout, tuning string
	siteKey, ext4        bool
	churn                int // writes whose history is dropped
	end                  func(*maker)
}

var recipes = []recipe{
	{name: "stopped", tuning: smallFiles, churn: 600, end: func(m *maker) {
		m.replace("acceptor-5", "127.0.8.25:7002")
		m.write(40)
		m.put("p/1/large", 40_000)
		m.read()
		m.End(syscall.SIGTERM, upgrade.Nodes...)
	}},
	{name: "power-cut", tuning: smallFiles, siteKey: true, ext4: true, churn: 500, end: func(m *maker) {
		m.read()
		m.flood(func() { m.cutPower("keeper-2", "acceptor-6") })
		m.flood(func() { m.cutPower(upgrade.Except(upgrade.Nodes, "keeper-2", "acceptor-6")...) })
	}},
	{name: "shards", layout: "shards = 2\npartition_depth = 2\nsharing = \"shamir\"", tuning: smallFiles, siteKey: true, churn: 600, end: func(m *maker) {
		m.read()
		m.End(syscall.SIGKILL, "keeper-3", "acceptor-1")
		m.flood(func() { m.End(syscall.SIGKILL, upgrade.Nodes...) })
	}},
	{name: "default-tuning", end: func(m *maker) {
		m.read()
		m.flood(func() { m.End(syscall.SIGKILL, upgrade.Nodes...) })
	}},
	{name: "features", layout: "shards = 2\nspread = [\"p/\"]", tuning: smallFiles, churn: 400, end: func(m *maker) {
		m.useFeatures()
		m.End(syscall.SIGTERM, upgrade.Nodes...)
	}},
	// It needs a program whose large deletes begin at fewer keys: see the README.
	{name: "large-delete", end: (*maker).killInALargeDelete},
	{name: "mid-pass", tuning: smallFiles + "redeal_bytes_per_second = \"16KiB\"\n", siteKey: true, churn: 400, end: func(m *maker) {
		m.read()
		m.beginPass()
		m.flood(func() { m.End(syscall.SIGKILL, upgrade.Nodes...) })
	}},
}

type maker struct {
	*upgrade.Site
	ledger upgrade.Ledger
	seed   uint64
}

func main() {
	program := flag.String("program", "", "the release that writes the fixtures")
	into := flag.String("into", "", "the folder for the archives")
	only := flag.String("only", "", "make only the fixtures that match this")
	flag.Parse()
	host := checked(upgrade.NewHost())
	defer host.Close()
	must(os.MkdirAll(*into, 0o755))
	for _, r := range recipes {
		if regexp.MustCompile(*only).MatchString(r.name) {
			m := &maker{Site: checked(host.NewSite(*program, time.Now()))}
			log.Printf("making %s in %s", r.name, m.Dir)
			m.make(r, filepath.Join(*into, r.name+".tar.xz"))
		}
	}
}

func (m *maker) make(r recipe, archive string) {
	m.install(r)
	must(m.Serve(upgrade.Nodes...))
	m.write(r.churn)
	m.End(syscall.SIGTERM, upgrade.Keepers...) // so that the log has several terms
	must(m.Serve(upgrade.Nodes...))
	m.edit(m.Config(), shortHistory, longHistory)
	must(m.Administer("apply"))
	must(m.Administer("cert", "revoke", "revoked"))
	m.write(40)
	m.put("p/2/\x00\x01/ü"+strings.Repeat("long", 300), 2000)
	r.end(m)
	must(m.Pack(archive, m.ledger))
	if r.ext4 {
		must(upgrade.Shell(`umount "$1"/machines/*/data`, m.Dir))
	}
	must(os.RemoveAll(m.Dir))
}

func (m *maker) install(r recipe) {
	must(m.Init(r.layout, r.siteKey))
	for _, path := range append(checked(filepath.Glob(m.Admin()+"/bundles/*/cluster.toml")), m.Config()) {
		m.edit(path, `(?m)^\[tuning\]\n`, "[tuning]\n"+r.tuning+shortHistory+"\n")
	}
	must(m.HandOut(upgrade.Nodes...))
	if r.ext4 {
		m.Env = []string{"SHIM_BUFFERED=1"}
		for _, node := range upgrade.Nodes {
			must(upgrade.Shell(`truncate -s 256M "$1" && mkfs.ext4 -q "$1" && mount -o loop "$1" "$2/data"`, m.disk(node), m.Machine(node)))
		}
	}
}

func (m *maker) disk(node string) string { return m.Dir + "/" + node + ".ext4" }

func (m *maker) edit(path, pattern, replacement string) {
	must(os.WriteFile(path, regexp.MustCompile(pattern).ReplaceAll(checked(os.ReadFile(path)), []byte(replacement)), 0o644))
}

func (m *maker) writer() *upgrade.Writer {
	m.seed++
	return checked(upgrade.NewWriter(m.Site, &m.ledger, m.seed))
}

func (m *maker) write(count int) {
	w := m.writer()
	defer w.Close()
	must(w.Write(count))
}

func (m *maker) put(key string, size int) {
	w := m.writer()
	defer w.Close()
	must(w.Do(context.Background(), clientv3.OpPut(key, w.Value(size))))
}

// read notes what the release answers, at every keeper.
func (m *maker) read() {
	m.ledger = upgrade.Ledger{Read: checked(upgrade.ReadAll(m.Site, upgrade.Keepers[0]))}
	must(m.ledger.Check(m.Site, upgrade.Keepers...))
}

// flood has writes in flight when the fault strikes.
func (m *maker) flood(fault func()) {
	w := m.writer()
	defer w.Close()
	must(w.Write(4)) // once any election is over
	enough := w.Noted() + 24
	w.Flood(12, func() {
		for w.Noted() < enough {
			time.Sleep(100 * time.Microsecond)
		}
		fault()
	})
}

// cutPower drops all that the nodes have not synced.
func (m *maker) cutPower(nodes ...string) {
	const shutdown, withoutFlushing = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	m.Signal(syscall.SIGSTOP, nodes...)
	for _, node := range nodes {
		disk := checked(os.Open(m.Machine(node) + "/data"))
		must(unix.IoctlSetPointerInt(int(disk.Fd()), shutdown, withoutFlushing))
		must(disk.Close())
	}
	m.End(syscall.SIGKILL, nodes...)
	for _, node := range nodes {
		must(upgrade.Shell(`umount "$2/data" && mount -o loop "$1" "$2/data"`, m.disk(node), m.Machine(node)))
	}
}

// replace gives an acceptor its second generation.
func (m *maker) replace(node, address string) {
	must(m.Administer("replace", "--node", node, "--address", address))
	must(m.Wipe(node))
	must(os.RemoveAll(m.Machine(node)))
	must(m.HandOut(node))
	must(m.Start(node))
	for strings.Contains(checked(m.Run("status", "--config", m.Config())), "(generation") {
		time.Sleep(200 * time.Millisecond)
	}
	must(m.Serve())
}

// beginPass asks for every record to be dealt afresh, and returns while that goes on.
func (m *maker) beginPass() {
	go m.Administer("redeal") // it fails once the nodes are gone
	time.Sleep(3 * time.Second)
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func checked[T any](value T, err error) T {
	must(err)
	return value
}
