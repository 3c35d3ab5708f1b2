package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
	"blindlog/verify/trial"
)

// A cluster is tried out, wiped, and started again from the same file and keys. A provider has kept
// its folders of the trial, whose signatures still verify.
func TestAFolderFromBeforeTheClusterWasWipedLosesNoWrite(t *testing.T) {
	startASecondLife(t, false)
}

// The keepers' machines are set up again too, from the bundles that `init` made.
func TestAFolderFromBeforeTheClusterWasReinstalledLosesNoWrite(t *testing.T) {
	startASecondLife(t, true)
}

// An empty keeper believes an opening only from three acceptors, and its file lists just two that are left.
func TestEmptyKeepersFindTheShardThroughTwoFounders(t *testing.T) {
	withSpares(t, 1, func(t *trial.Trial) {
		for _, old := range t.Pick(5, t.Acceptors()) {
			t.Inflict(trial.Kill, cluster.Nodes{old})
			replace(t, old)
		}
		t.Inflict(trial.Kill, t.Keepers())
		t.Must(t.Keepers().Reinstall())
		t.Revive(t.Keepers())
		t.ExpectService(t.Keepers())
		t.ReadBack(t.Keepers())
	})
}

func startASecondLife(t *testing.T, isReinstalled bool) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	provider := c.Acceptors()[4:6]
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	put := func(key string) error { return putPatiently(t, client, key, "saved") }
	// Each start raises the ballot.
	for round := range 4 {
		must(t, put(fmt.Sprint("trial/", round)))
		c.Keepers().Kill()
		must(t, c.Keepers().Start())
	}
	must(t, put("trial/last"))
	c.Nodes.Kill()
	if isReinstalled {
		must(t, c.ForgetBeginning())
	}
	must(t, errors.Join(provider.SaveImage(), c.Nodes.Wipe(), c.Nodes.Start()))

	// To refuse a second life is safe, if the operator is told what to do.
	if err := put("second"); err != nil {
		if isReinstalled {
			t.Fatal("the cluster does not begin:", err)
		}
		if status, _ := c.Command("status"); !strings.Contains(status, "blindlog init") {
			t.Fatalf("the cluster does not serve (%v), and status gives no way out:\n%s", err, status)
		}
		return
	}
	const records = 20
	for record := range records {
		must(t, put(fmt.Sprint("patient/", record)))
	}
	provider.And(c.Keepers()...).Kill()
	must(t, provider.RollBack())
	// The folders would say that they are of another life, and get no link.
	for _, acceptor := range provider {
		must(t, forgetLife(acceptor))
	}
	must(t, errors.Join(provider.Start(), c.Keepers().Start()))
	if err := put("after"); err != nil {
		t.Fatal("the cluster does not serve:", err)
	}
	got, err := client.Get(patiently(t), "patient/", clientv3.WithPrefix())
	must(t, err)
	if got.Count != records {
		t.Errorf("%d of %d acknowledged records are left", got.Count, records)
	}
}

// Keepers that were off while the cluster was set up again come back with the trial's log, which is
// the longer one and has the higher ballot.
func TestKeepersFromBeforeTheClusterWasReinstalledStopAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	sound, stale := c.Keepers()[:1], c.Keepers()[1:]
	client, err := c.Client(sound...)
	must(t, err)
	defer client.Close()
	put := func(key, value string) {
		t.Helper()
		must(t, putPatiently(t, client, key, value))
	}
	for range 2 {
		c.Keepers().Kill()
		must(t, c.Keepers().Start())
		for range 20 {
			put("chart", "trial")
		}
	}
	must(t, c.AwaitHealthy())
	c.Nodes.Kill()
	must(t, errors.Join(c.ForgetBeginning(), stale.SaveImage(), c.Nodes.Wipe(), c.Nodes.Start()))
	put("chart", "real")
	must(t, c.AwaitHealthy())
	time.Sleep(time.Second) // Directories are saved four times a second.
	present, err := os.ReadFile(directoryOf(stale[0]))
	must(t, err)

	comeBack := func(how string, prepare func(*cluster.Node) error) {
		stale.Kill()
		must(t, stale.RollBack())
		for _, keeper := range stale {
			must(t, errors.Join(prepare(keeper), os.Truncate(keeper.Log(), 0)))
		}
		must(t, stale.Start())
		for _, keeper := range stale {
			for began := time.Now(); keeper.Running(); time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > 15*time.Second {
					t.Fatalf("%s, %s goes on running", how, keeper)
				}
			}
			if log, _ := os.ReadFile(keeper.Log()); !strings.Contains(string(log), "from another life") {
				t.Fatalf("%s, %s does not say why it stopped:\n%s", how, keeper, log)
			}
		}
		put(how, "saved")
	}
	comeBack("with the whole folder", func(*cluster.Node) error { return nil })
	comeBack("with no directory", func(n *cluster.Node) error { return os.Remove(directoryOf(n)) })
	comeBack("with nothing but its store", forgetLife)
	comeBack("with the present directory", func(n *cluster.Node) error {
		return errors.Join(forgetLife(n), os.WriteFile(directoryOf(n), present, 0o600))
	})

	// Now only the acceptors have the log.
	c.Keepers().Kill()
	must(t, errors.Join(c.Keepers().Wipe(), c.Keepers().Start()))
	put("last", "saved")
	got, err := client.Get(patiently(t), "", clientv3.WithPrefix())
	must(t, err)
	if got.Count != 6 || string(got.Kvs[0].Value) != "real" {
		t.Errorf("the records are %v", got.Kvs)
	}
}

// A keeper with the trial's folder starts while the others are founding, and hears only the acceptors.
func TestAStaleKeeperDuringTheFirstStartStopsNoKeeperThatSavedWrites(t *testing.T) {
	startAStaleKeeperAfter(t, 150*time.Millisecond)
}

// That one mostly ends in a refusal. By this time the others have founded.
func TestAStaleKeeperJustAfterTheFirstStartStopsNoKeeperThatSavedWrites(t *testing.T) {
	startAStaleKeeperAfter(t, 1200*time.Millisecond)
}

func startAStaleKeeperAfter(t *testing.T, delay time.Duration) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	sound, stale := c.Keepers()[:2], c.Keepers()[2:]
	must(t, c.AwaitHealthy())
	time.Sleep(time.Second) // Directories are saved four times a second.
	c.Nodes.Kill()
	must(t, errors.Join(c.ForgetBeginning(), c.Nodes.Except(stale...).Wipe()))
	c.Cut(stale, sound)
	must(t, c.Acceptors().Start())
	time.Sleep(300 * time.Millisecond)
	must(t, sound.Start())
	time.Sleep(delay)
	must(t, stale.Start())

	client, err := c.Client(sound...)
	must(t, err)
	defer client.Close()
	if putPatiently(t, client, "chart", "real") != nil {
		return // To refuse is safe.
	}
	time.Sleep(time.Second)
	sound.Kill()
	must(t, sound.Start())
	time.Sleep(3 * time.Second)
	if !sound[0].Running() || !sound[1].Running() {
		t.Fatal("a keeper that saved a write is told to move its folder away")
	}
	expectTheRealChart(t, client)
}

// One provider's four machines come back with the trial's folders, and answer a stale keeper first.
func TestOneProviderOfAPoolCannotVouchForAStaleKeeper(t *testing.T) {
	t.Parallel()
	d := deploy(t, deploymentOptions{shards: 2, hasPool: true})
	var all, provider, sound []string
	for _, node := range d.nodes() {
		all = append(all, node.Name)
		if node.Zone == "provider-a" {
			provider = append(provider, node.Name)
		} else if node.Role == "acceptor" {
			sound = append(sound, "second-"+node.Name)
		}
	}
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	time.Sleep(time.Second) // Directories are saved four times a second.
	d.kill(all...)
	second := d.startAnew("second-", all...)
	d.awaitHealthy()
	d.check(d.ledger(8).writeAll(d.client(d.admin), cluster.Patience))
	d.kill(slices.DeleteFunc(second, func(it string) bool { return slices.Contains(sound, it) })...)

	d.start(provider...)
	d.startAnew("empty-", "keeper-1")
	d.awaitWords("empty-keeper-1", "connected to")
	d.signal(syscall.SIGSTOP, sound...)
	d.start("keeper-3")
	time.Sleep(400 * time.Millisecond)
	d.signal(syscall.SIGCONT, sound...)
	d.awaitWords("keeper-3", "from another life")
	lives, _ := filepath.Glob(d.folder("keeper-3", "data", "keeper-3", "*.life"))
	if len(lives) != 1 {
		t.Fatal("the stale keeper's lives are", lives)
	}
	if _, err := os.Stat(d.folder("empty-keeper-1", "data", "keeper-1", filepath.Base(lives[0]))); err == nil {
		t.Error("the empty keeper has taken the trial's life")
	}
}

// While the sound keepers are down, every acceptor loses its directory, and a keeper starts with the
// trial's folder.
func TestAcceptorsThatLostTheirDirectoriesDoNotSideWithAStaleKeeper(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	sound, stale := c.Keepers()[:2], c.Keepers()[2:]
	client, err := c.Client(sound...)
	must(t, err)
	defer client.Close()
	must(t, putPatiently(t, client, "chart", "trial"))
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		// It has more than openings once it has the text of the configuration.
		if saved, _ := os.ReadFile(directoryOf(stale[0])); strings.Contains(string(saved), "[[node]]") {
			break
		} else if time.Since(began) > 15*time.Second {
			t.Fatal("no directory is saved")
		}
	}
	c.Nodes.Kill()
	others := c.Nodes.Except(stale...)
	must(t, errors.Join(c.ForgetBeginning(), others.Wipe(), others.Start()))
	must(t, putPatiently(t, client, "chart", "real"))
	others.Kill()
	for _, acceptor := range c.Acceptors() {
		must(t, os.RemoveAll(directoryOf(acceptor)))
	}

	must(t, errors.Join(c.Acceptors().Start(), stale.Start()))
	for began := time.Now(); stale[0].Running(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 15*time.Second {
			t.Fatal("the stale keeper goes on running")
		}
	}
	// Now only the acceptors have the write.
	must(t, errors.Join(c.Keepers().Wipe(), c.Keepers().Start()))
	expectTheRealChart(t, client)
}

func expectTheRealChart(t *testing.T, client *clientv3.Client) {
	t.Helper()
	must(t, putPatiently(t, client, "after", "saved"))
	got, err := client.Get(patiently(t), "chart")
	must(t, err)
	if got.Count != 1 || string(got.Kvs[0].Value) != "real" {
		t.Errorf("the chart is %v", got.Kvs)
	}
}

func directoryOf(n *cluster.Node) string { return filepath.Join(n.Data(), "directory") }

// forgetLife removes the two files that say which life a folder is of.
func forgetLife(n *cluster.Node) error {
	notes, err := filepath.Glob(filepath.Join(n.Data(), "*.life"))
	for _, path := range append(notes, directoryOf(n)) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func putPatiently(t *testing.T, client *clientv3.Client, key, value string) (err error) {
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = client.Put(ctx, key, value)
		if cancel(); err == nil {
			break
		}
	}
	return err
}
