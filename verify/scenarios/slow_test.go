// Machines that are slow and not dead. See docs/leadership.md, "Replacing a leader".

package scenarios

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// This gains checks of the 3 s limits, and the long scenarios; their time was not measured. It is
// off because a crowded machine fails them for its own reasons. Turn it on when the tests have
// cores of their own, as ../isolated does. See journal/slow-leaders.md.
var timed = flag.Bool("timed", false, "also hold the slow scenarios to their times, and run the long ones; needs a quiet machine")

const (
	// Without -timed, three times this, since other tests take the machine's cores and disk.
	replacementMax = 3 * time.Second
	// Longer than any pause after which a keeper would try again.
	watchTime = 12 * time.Second

	never = time.Hour
	mbit  = 1_000_000 / 8
)

// slowDisk is what testdata/slow_disk.c does to a node.
type slowDisk struct {
	read, sync   time.Duration
	kibPerSecond int
}

// A fault returns its cure.
type fault func(*trial.Trial, cluster.Nodes) (cure func())

var slowness = map[string]fault{
	"capped disk":  slowDisk{kibPerSecond: 5 << 10}.inflict,
	"blocked sync": slowDisk{sync: never}.inflict,
	"blocked read": slowDisk{read: never}.inflict,
	"capped link":  onUplink(cluster.Uplink{BytesPerSecond: 50 * mbit}),
	"delayed link": onUplink(cluster.Uplink{Delay: 200 * time.Millisecond}),
	"lossy link":   onUplink(cluster.Uplink{Loss: 0.5}),
}

// S3. The first standby in line is as slow as the leader, so only one keeper will do.
func TestSlowLeaderIsReplacedByTheHealthyStandby(t *testing.T) {
	t.Parallel()
	for name, inflict := range slowness {
		t.Run(name, func(t *testing.T) {
			underBulkLoad(t, trial.Options{}, func(trial *trial.Trial) {
				leader := trial.Leader()
				standbys := trial.Keepers().Except(leader)
				defer inflict(trial, cluster.Nodes{leader, standbys[0]})()
				awaitReplacement(t, trial, leader, standbys[1:])
				requireNoElections(trial, watchTime/2)
			})
		})
	}
}

// S4.
func TestLeaderLowOnSpaceIsReplaced(t *testing.T) {
	t.Parallel()
	disks := mountSmallDisks(t, 3)
	run(t, trial.Options{Tuning: littleSpace, Load: load.Light}, func(trial *trial.Trial) {
		moveTo(trial, disks, trial.Keepers())
		leader := trial.Leader()
		hog := filepath.Join(leader.Data(), "hog")
		trial.Must(os.WriteFile(hog, make([]byte, smallDisk/2), 0o600))
		defer os.Remove(hog)
		awaitReplacement(t, trial, leader, trial.Keepers().Except(leader))
		requireNoElections(trial, watchTime/2)
		requireWarning(trial, leader, "low on space")
	})
}

func TestSlowKeeperIsGivenNoShardBack(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"capped disk", "capped link"} {
		t.Run(name, func(t *testing.T) {
			underBulkLoad(t, trial.Options{Shards: 3}, func(t *trial.Trial) {
				victim := t.Leader()
				isLedBy := func(names ...string) bool {
					shards, err := t.Shards()
					t.Must(err)
					return slices.ContainsFunc(shards, func(shard cluster.Shard) bool { return slices.Contains(names, shard.Leader) })
				}
				leads := func() bool { return isLedBy(victim.Name) }
				cure := slowness[name](t, cluster.Nodes{victim})
				// A shard shows no leader also when its leader is merely slow to answer `status`.
				t.Eventually(func() error {
					if isLedBy(victim.Name, "") {
						return fmt.Errorf("not every shard has a leader other than %s", victim)
					}
					return nil
				})
				for began := time.Now(); time.Since(began) < watchTime; time.Sleep(100 * time.Millisecond) {
					t.Require(!leads(), "%s leads again while it is slow", victim)
				}
				cure()
				t.Eventually(func() error {
					if !leads() {
						return fmt.Errorf("%s is cured, and still leads nothing", victim)
					}
					return nil
				})
			})
		})
	}
}

func TestEqualMachinesKeepTheirLeader(t *testing.T) {
	t.Parallel()
	keepers, acceptors := (*trial.Trial).Keepers, (*trial.Trial).Acceptors
	for name, all := range map[string]struct {
		nodes   func(*trial.Trial) cluster.Nodes
		inflict fault
	}{
		"keepers' disks":   {keepers, slowness["capped disk"]},
		"keepers' links":   {keepers, slowness["capped link"]},
		"acceptors' disks": {acceptors, slowDisk{sync: 400 * time.Millisecond}.inflict},
		"acceptors' links": {acceptors, slowness["delayed link"]},
	} {
		t.Run(name, func(t *testing.T) {
			underBulkLoad(t, trial.Options{}, func(t *trial.Trial) {
				defer all.inflict(t, all.nodes(t))()
				requireNoElections(t, watchTime)
			})
		})
	}
}

// S5.
func TestElectionFinishesHoweverSlowANeededAcceptorIs(t *testing.T) {
	t.Parallel()
	syncs := []time.Duration{400 * time.Millisecond, 2 * time.Second}
	if *timed {
		syncs = append(syncs, 10*time.Second)
	}
	for _, sync := range syncs {
		t.Run(sync.String(), func(t *testing.T) {
			t.Parallel()
			library := compileSlowDisk(t)
			run(t, trial.Options{Load: load.Options{Teams: 2, Pause: 10 * time.Millisecond}}, func(trial *trial.Trial) {
				acceptors := trial.Pick(3, trial.Acceptors())
				preloadSlowDisk(trial, library, acceptors[:1])
				leader := cluster.Nodes{trial.Leader()}
				acceptors[1:].Kill()
				defer slowDisk{sync: sync}.inflict(trial, acceptors[:1])()
				time.Sleep(time.Second)
				before, began := highestPromise(trial), time.Now()
				leader.Kill()
				trial.Revive(leader)
				for !slices.Contains(states(trial), "leader") {
					trial.Require(time.Since(began) < cluster.Patience+10*sync, "no leader after %d campaigns", highestPromise(trial)-before)
					time.Sleep(100 * time.Millisecond)
				}
				t.Logf("a leader after %v and %d campaigns", time.Since(began), highestPromise(trial)-before)
				if sync < time.Second {
					trial.ExpectService(trial.Keepers())
				}
				requireNoElections(trial, watchTime/4)
			})
		})
	}
}

// No other keeper could do better, so the writes are refused for as long as the fault lasts.
func TestStatusNamesWhyWritesAreRefused(t *testing.T) {
	t.Parallel()
	for cause, inflict := range map[string]func(*trial.Trial) func(){
		"slow disk":      func(t *trial.Trial) func() { return slowness["blocked sync"](t, t.Keepers()) },
		"slow acceptors": func(t *trial.Trial) func() { return slowDisk{sync: 3 * time.Second}.inflict(t, t.Acceptors()) },
		"slow link": func(t *trial.Trial) func() {
			return onUplink(cluster.Uplink{BytesPerSecond: 5 * mbit})(t, t.Keepers())
		},
		"low on space": func(t *trial.Trial) func() {
			retune := func(quota string) {
				t.Keepers().Kill()
				t.Must(errors.Join(t.Keepers().Retune(map[string]any{"quota_bytes": quota}), t.Keepers().Start()))
			}
			retune("1KiB")
			return func() { retune("1TiB") }
		},
	} {
		t.Run(cause, func(t *testing.T) {
			underBulkLoad(t, trial.Options{}, func(t *trial.Trial) {
				keeper := t.Leader()
				cure := inflict(t)
				t.Eventually(func() error {
					ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
					defer cancel()
					_, err := t.ClientOf(keeper).Put(ctx, load.KeyMark+"canary", "")
					if err == nil {
						return errors.New("no write is refused")
					}
					said := statusOf(t)
					t.Require(!said.Serving, "after a write got %q, status says: %s", err, said.Verdict)
					if !strings.Contains(said.Verdict, cause) {
						return fmt.Errorf("status does not name the cause: %s", said.Verdict)
					}
					return nil
				})
				cure()
				t.Eventually(func() error {
					if said := statusOf(t); !said.Serving {
						return errors.New(said.Verdict)
					}
					return nil
				})
			})
		})
	}
}

func run(t *testing.T, options trial.Options, script func(*trial.Trial)) {
	report, err := trial.Run(options, script)
	t.Logf("%+v", report)
	if err != nil {
		t.Error(err)
	}
}

// underBulkLoad adds 12 MB/s, in each shard, to the recorded load, and lets any disk be slowed.
func underBulkLoad(t *testing.T, options trial.Options, script func(*trial.Trial)) {
	t.Parallel()
	library := compileSlowDisk(t)
	options.Load, options.Tuning = load.Light, map[string]any{"segment_bytes": "8MiB", "log_bytes_floor": "64MiB"}
	run(t, options, func(t *trial.Trial) {
		preloadSlowDisk(t, library, t.Nodes)
		ctx, stop := context.WithCancel(context.Background())
		var puts sync.WaitGroup
		defer puts.Wait()
		defer stop()
		value, room := strings.Repeat(rand.Text(), 5000)[:120_000], make(chan struct{}, 500)
		puts.Go(func() {
			ticks := time.Tick(10 * time.Millisecond)
			for turn := 0; ctx.Err() == nil; turn++ {
				<-ticks
				for _, partition := range t.Partitions {
					select {
					case room <- struct{}{}:
						puts.Go(func() {
							_, _ = t.Clients()[turn%3].Put(ctx, partition+"bulk", value)
							<-room
						})
					default:
					}
				}
			}
		})
		time.Sleep(trial.SeveralElections)
		script(t)
	})
}

// awaitReplacement returns once one of `heirs` leads, and has saved a write.
func awaitReplacement(t *testing.T, trial *trial.Trial, leader *cluster.Node, heirs cluster.Nodes) {
	began := time.Now()
	heir, err := trial.LeaderAmong(heirs)
	trial.Must(err)
	trial.Put(heir, load.KeyMark+"canary", "")
	took := time.Since(began)
	t.Logf("%s replaced %s after %v", heir, leader, took)
	trial.Require(took <= replacementMax || !*timed && took <= replacementMax*3, "%s was replaced only after %v", leader, took)
}

func requireNoElections(t *trial.Trial, span time.Duration) {
	before := highestPromise(t)
	time.Sleep(span)
	campaigns := highestPromise(t) - before
	t.Require(campaigns == 0, "%d campaigns within %v", campaigns, span)
}

func requireWarning(t *trial.Trial, node *cluster.Node, warning string) {
	for _, said := range statusOf(t).Nodes {
		t.Require(said.Name != node.Name || strings.Contains(fmt.Sprint(said.Warnings), warning), "status says of %s: %v", node, said.Warnings)
	}
}

// highestPromise asks until every acceptor that runs has answered at least once.
func highestPromise(t *trial.Trial) (highest int) {
	unheard := t.Acceptors().Where((*cluster.Node).Running)
	t.Eventually(func() error {
		details, err := t.Details()
		for _, node := range details {
			highest = max(highest, node.Promised, node.Ballot)
		}
		unheard = unheard.Where(func(n *cluster.Node) bool { return details[n.Name].Promised == 0 })
		if len(unheard) > 0 {
			return errors.Join(err, fmt.Errorf("`status` has no answer from %v", unheard))
		}
		return err
	})
	return highest
}

func states(t *trial.Trial) (states []string) {
	for _, node := range statusOf(t).Nodes {
		states = append(states, node.State)
	}
	return states
}

type statusReport struct {
	Serving bool
	Verdict string
	Nodes   []struct {
		Name, State string
		Warnings    []string
	}
}

func statusOf(t *trial.Trial) (report statusReport) {
	output, _ := exec.Command(cluster.Binary(), "status", "--config", t.Config(), "--json").Output()
	t.Must(json.Unmarshal(output, &report))
	return report
}

func onUplink(shape cluster.Uplink) fault {
	return func(t *trial.Trial, nodes cluster.Nodes) func() {
		t.Note("give %v the uplink %+v", nodes, shape)
		nodes.Shape(shape)
		return func() { nodes.Shape(cluster.Uplink{}) }
	}
}

func (disk slowDisk) inflict(t *trial.Trial, nodes cluster.Nodes) func() {
	t.Note("give %v the disk %+v", nodes, disk)
	for _, node := range nodes {
		t.Must(disk.writeTo(triggerOf(t, node)))
	}
	return func() {
		for _, node := range nodes {
			t.Must(os.Remove(triggerOf(t, node)))
		}
	}
}

func (disk slowDisk) writeTo(trigger string) error {
	settings := fmt.Append(nil, disk.read.Milliseconds(), disk.sync.Milliseconds(), disk.kibPerSecond)
	return errors.Join(os.WriteFile(trigger+".new", settings, 0o600), os.Rename(trigger+".new", trigger))
}

func compileSlowDisk(t *testing.T) (library string) {
	library = filepath.Join(t.TempDir(), "slow_disk.so")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-pthread", "-o", library, "testdata/slow_disk.c").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, output)
	}
	return library
}

func preloadSlowDisk(t *trial.Trial, library string, nodes cluster.Nodes) {
	nodes.Kill()
	for _, node := range nodes {
		node.Env = append(node.Env, "LD_PRELOAD="+library, "SLOW_DISK_WHILE="+triggerOf(t, node))
	}
	t.Restore()
}
