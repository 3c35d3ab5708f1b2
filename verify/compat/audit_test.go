// The audit trail, as an officer who asks who did what finds it.

package compat

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

type audited struct {
	Time, Client, Certificate, User, Keeper, Method, Action, Key, Prefix, From, Through, Outcome string
	Revision, Count                                                                              int64
}

func (a audited) String() string {
	return strings.Join(strings.Fields(fmt.Sprintln(a.Method, a.Action, a.Key, a.Prefix, a.From, a.Through, a.Outcome)), " ")
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func trail(t *testing.T, c *cluster.Cluster, flags ...string) (lines []audited) {
	t.Helper()
	output, err := exec.Command(cluster.Binary(), append([]string{"audit", "--config", c.Config()}, flags...)...).Output()
	succeed(t, err)
	if strings.Contains(string(output), "a diagnosis") {
		t.Fatal("the trail has a value")
	}
	for text := range strings.Lines(string(output)) {
		var line audited
		succeed(t, json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

func TestTheTrailSaysWhoDidWhat(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	if lines := trail(t, c); len(lines) > 0 {
		t.Fatalf("a cluster that nobody has called has the trail %v", lines)
	}
	admit(t, c, table{"name": "client", "read": []string{""}, "write": []string{""}, "admin": true},
		table{"name": "ward", "read": []string{"p/"}, "write": []string{"p/"}})
	ward := enrol(t, c, "ward")
	await(t, ward, v3.OpGet("p/0"), nil)
	const user = `Dr. "Who"`
	ctx := metadata.AppendToOutgoingContext(t.Context(), "blindlog-user", user)
	absent := v3.Compare(v3.Version("p/7/a"), "=", 0)
	for _, op := range []v3.Op{
		v3.OpPut("p/7/a", "a diagnosis"),
		v3.OpPut("p/8/\xff", "a diagnosis", v3.WithPrevKV()),
		v3.OpGet("p/", v3.WithPrefix(), v3.WithLimit(1)),
		v3.OpGet("p/", v3.WithPrefix()),
		v3.OpTxn([]v3.Cmp{absent}, []v3.Op{v3.OpPut("p/7/b", "")}, []v3.Op{v3.OpDelete("p/7/c")}),
		v3.OpGet("q/1"),
		v3.OpGet("p/7/a", v3.WithRev(99)),
	} {
		_, _ = ward.Do(ctx, op)
		time.Sleep(2 * time.Millisecond)
	}
	<-ward.Watch(ctx, "p/8/", v3.WithPrefix(), v3.WithCreatedNotify())
	if _, err := ward.Get(metadata.AppendToOutgoingContext(ctx, "blindlog-user", "another"), "p/0"); !strings.Contains(fmt.Sprint(err), "may have one") {
		t.Errorf("a call for two people got %v", err)
	}
	_, err := c.Command("erase", "--prefix=p/8/", "--yes", "--no-wait")
	succeed(t, err)

	expect := func(right string, flags ...string) []audited {
		t.Helper()
		lines := slices.DeleteFunc(trail(t, c, flags...), func(it audited) bool { return it.Outcome == "unknown" })
		if fmt.Sprint(lines) != "["+right+"]" {
			t.Fatalf("%v gives\n%v, and not\n[%s]", flags, lines, right)
		}
		return lines
	}
	expect(`Erase administer p/8/ ok`, "--client=client", "--prefix=p/")
	lines := expect(`Put write p/7/a ok Put read p/8/\xff ok Put write p/8/\xff ok Range read p/ p/7/a ok Range read p/ ok `+
		`Txn read p/7/a compare-failed Txn delete p/7/c compare-failed Range read q/1 denied Range read p/7/a failed Watch watch p/8/ ok`, "--user", user)
	if all := lines[4]; all.Client != "ward" || all.Certificate == "" || all.User != user || all.Count != 2 || all.Revision != 3 {
		t.Errorf("the read of all patients is %#v", all)
	}
	expect(`Range read p/ ok Watch watch p/8/ ok`, "--client=ward", "--prefix=p/8/", "--since", lines[3].Time)
	own := fmt.Sprint(trail(t, c, "--client=client", "--since=1h"))
	if !strings.Contains(own, "Configure ok") || !strings.Contains(own, "Search administer p/8/ ok") {
		t.Errorf("the administrator's own trail is %s", own)
	}
}

func TestTheTrailOutlivesEveryKeeperAndShowsWhatACrashMayHaveDropped(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Shards: 2})
	victim := c.Keepers()[0]
	var saved sync.Map
	var count atomic.Int64
	var writers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, keeper := range c.Keepers() {
		client, err := c.Client(keeper)
		succeed(t, err)
		defer client.Close()
		writers.Add(1)
		go func() {
			defer writers.Done()
			for number := 0; ctx.Err() == nil; number++ {
				key := fmt.Sprintf("p/%d/%s", number, keeper.Name)
				if answer, err := client.Put(ctx, key, "a diagnosis"); err == nil {
					saved.Store(key, answer.Header.Revision)
					count.Add(1)
				}
			}
		}()
	}
	awaitSaves := func() (all map[string]int64) {
		for goal, began := count.Load()+100, time.Now(); count.Load() < goal; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > cluster.Patience {
				t.Fatal("no writes are saved")
			}
		}
		all = map[string]int64{}
		saved.Range(func(key, revision any) bool { all[key.(string)] = revision.(int64); return true })
		return all
	}
	flushed, output, err := awaitSaves(), "may be missing", error(nil)
	for strings.Contains(output, "may be missing") {
		output, err = c.Command("audit", "--verify")
		succeed(t, err)
	}
	_, seal, _ := strings.Cut(strings.TrimSpace(output), "--seal ")
	crashed := cluster.Nodes{victim, c.Acceptors()[2]}
	crashed.Kill()
	later := awaitSaves()
	succeed(t, crashed.Start())
	succeed(t, c.AwaitHealthy())
	stop()
	writers.Wait()
	atVictim, err := c.Client(victim)
	succeed(t, err)
	defer atVictim.Close()
	await(t, atVictim, v3.OpGet("p/0"), nil)
	trail(t, c, "--client=nobody")

	succeed(t, c.Keepers().Wipe())
	succeed(t, c.Keepers().Start())
	succeed(t, c.AwaitHealthy())
	found, starts := map[string]int64{}, 0
	for _, line := range trail(t, c) {
		if line.Method == "Put" && line.Outcome == "ok" {
			found[line.Key] += line.Revision
		} else if line.Method == "KeeperStarted" && line.Keeper == victim.Name {
			starts++
		}
	}
	for key, revision := range later {
		mayBeLost := strings.HasSuffix(key, victim.Name) && flushed[key] == 0 && found[key] == 0
		if found[key] != revision && !mayBeLost {
			t.Errorf("%s was saved at revision %d, and the trail's revisions for it add up to %d", key, revision, found[key])
		}
	}
	if starts < 2 {
		t.Errorf("the trail shows %d starts of %s", starts, victim.Name)
	}
	_, err = c.Command("audit", "--verify", "--seal", seal)
	succeed(t, err)
	// Pages go to the shards in turn, so the first shard may have had none, and then has no link to forge.
	noLink := strings.Repeat("0", 64)
	_, links, _ := strings.Cut(strings.TrimPrefix(seal, "0:"+noLink+","), ":")
	if _, err = c.Command("audit", "--verify", "--seal", strings.Replace(seal, links[:len(noLink)], noLink, 1)); !strings.Contains(fmt.Sprint(err), "not the one") {
		t.Errorf("another trail's seal got %v", err)
	}
}

// K109b
func TestARunThatCrashesAfterItsFirstAnswerLeavesAMark(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	leader, err := c.Leader()
	succeed(t, err)
	victim := c.Keepers().Except(leader)[:1]
	client, err := c.Client(victim...)
	succeed(t, err)
	defer client.Close()
	await(t, client, v3.OpPut("patient/7/dose", "20 mg"), nil)
	victim.Kill()
	var methods []string
	for _, line := range trail(t, c) {
		if line.Keeper == victim[0].Name {
			methods = append(methods, line.Method)
		}
	}
	if !slices.Contains(methods, "KeeperStarted") || slices.Contains(methods, "KeeperStopped") {
		t.Fatalf("the trail has %v", methods)
	}
}

// K109c
func TestReadsAndDenialsOutliveACrashOfTheirKeeperWhichRaisesTheAlert(t *testing.T) {
	t.Parallel()
	requireCallsAfter(t, func(victim cluster.Nodes) error { victim.Kill(); return nil })
}

// Open bug K109c. The test above is its control.
func TestAReadIsInTheTrailThoughItsKeeperLosesItsDisk(t *testing.T) {
	t.Parallel()
	requireCallsAfter(t, cluster.Nodes.Wipe)
}

func requireCallsAfter(t *testing.T, harm func(cluster.Nodes) error) {
	c := cluster.ForTest(t, cluster.Options{})
	admit(t, c, table{"name": "client", "read": []string{""}, "write": []string{""}, "admin": true},
		table{"name": "ward", "read": []string{"p/"}})
	victim, ward := c.Keepers()[:1], enrol(t, c, "ward")
	await(t, ward, v3.OpGet("p/0"), nil)
	unbrokenSince := func() float64 {
		since, err := victim[0].Metric("audit_unbroken_since_seconds")
		succeed(t, err)
		return since
	}
	before := unbrokenSince()
	time.Sleep(time.Until(time.Unix(int64(before)+1, 0)))
	// So that no page is due before the crash.
	trail(t, c)
	await(t, ward, v3.OpGet("p/7/dose"), nil)
	if _, err := ward.Get(t.Context(), "q/7/dose"); err == nil {
		t.Fatal("the read was not denied")
	}
	succeed(t, errors.Join(harm(victim), victim.Start(), c.AwaitHealthy()))
	await(t, ward, v3.OpGet("p/0"), nil)
	if after := unbrokenSince(); before == 0 || after <= before {
		t.Fatalf("the record of calls is unbroken since %f, and was since %f", after, before)
	}
	var found []string
	for _, line := range trail(t, c, "--client=ward") {
		if strings.HasSuffix(line.Key, "/dose") && line.Outcome != "unknown" {
			found = append(found, line.String())
		}
	}
	answered := []string{"Range read p/7/dose ok", "Range read q/7/dose denied"}
	if len(found) < len(answered) && slices.Equal(found, answered[:len(found)]) {
		t.Fatalf("the trail lacks an answered call: %q", found)
	} else if !slices.Equal(found, answered) {
		t.Fatalf("the trail has not just the two answered calls: %q", found)
	}
}

// TR4. A hard link keeps the file's inode, as an image of the disk's blocks does.
func TestAnImageOfAKeepersDiskListsNoReadTwice(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	victim := c.Keepers()[:1]
	client, err := c.Client(victim...)
	succeed(t, err)
	defer client.Close()
	file, image := filepath.Join(victim[0].Data(), "calls.unstored"), filepath.Join(c.Dir, "image")
	await(t, client, v3.OpGet("first"), nil)
	trail(t, c)
	await(t, client, v3.OpGet("p/imaged"), nil)
	// The file is gone if a page was due just then, or late if the disk is slow.
	for os.Link(file, image) != nil {
		await(t, client, v3.OpGet("p/imaged"), nil)
	}
	imaged, err := os.Stat(image)
	succeed(t, err)
	await(t, client, v3.OpGet("p/later"), nil)
	reads := func() []audited {
		return slices.DeleteFunc(trail(t, c, "--prefix=p/"), func(it audited) bool { return it.Method != "Range" })
	}
	stored := reads()
	victim.Kill()
	succeed(t, errors.Join(os.Truncate(image, imaged.Size()), os.Rename(image, file), victim.Start(), c.AwaitHealthy()))
	await(t, client, v3.OpGet("last"), nil)
	if found := reads(); len(stored) < 2 || !slices.Equal(found, stored) {
		t.Fatalf("the trail had %v, and has %v", stored, found)
	}
}
