package main

// Scenarios in which the records leave the cluster by an import or a backup, all ten disks are
// emptied, and the records come back. The clients' history goes on across that.

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const beingFilled = "the cluster is being filled"

// With commits as slow as this, a fault can be timed between any two steps of a command.
const slowCommit = 200 * time.Millisecond

// A background is a command that runs beside the faults.
type background struct {
	*exec.Cmd
	output strings.Builder // complete once it has ended
	ended  chan struct{}
}

func inBackground(args ...string) *background {
	b := &background{Cmd: exec.Command(options.binary, args...), ended: make(chan struct{})}
	b.Stdout, b.Stderr = &b.output, &b.output
	must(b.Start())
	go func() {
		say("$ blindlog %s: %v\n%s", strings.Join(args, " "), b.Wait(), &b.output)
		close(b.ended)
	}()
	return b
}

func (b *background) hasEnded() bool {
	select {
	case <-b.ended:
		return true
	default:
		return false
	}
}

// kill says whether it had failed by itself.
func (b *background) kill() (hadFailed bool) {
	_ = b.Process.Kill()
	<-b.ended
	return !b.ProcessState.Success() && b.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL
}

func (r *run) crashLeaderAndOne() nodes {
	sleep(1.5 * random.Float64())
	leader := r.leader()
	pair := r.all().except(leader).pick(1).and(leader)
	say("%v are %s", pair, r.crash(pair...))
	return pair
}

// harass runs a command again and again. Each time two machines fail, and then it is killed.
func (r *run) harass(promise string, times int, args ...string) (succeeded bool) {
	for trial := range times {
		command := inBackground(args...)
		pair := r.crashLeaderAndOne()
		await([]float64{2, 10}[trial%2]*random.Float64(), 0.02, command.hasEnded)
		// A run that was killed may just have finished, and the next then says so.
		failed := command.kill()
		succeeded = command.ProcessState.Success() || strings.Contains(command.output.String(), "has filled it")
		r.judge(promise, succeeded || !failed, "%s, with %v down: %s", args[0], pair, &command.output)
		r.allowForCompaction(command.output.String())
		if r.start(pair...); succeeded {
			return true
		}
	}
	return false
}

// insist harasses a command, and then lets it finish with two machines down.
func (r *run) insist(promise string, args ...string) {
	if r.harass(promise, 5, args...) {
		return
	}
	command := inBackground(args...)
	defer r.start(r.crashLeaderAndOne()...)
	await(120, 0.1, command.hasEnded)
	command.kill()
	output := command.output.String()
	r.allowForCompaction(output)
	if !r.judge(promise, command.ProcessState.Success() || strings.Contains(output, "has filled it"), "%s, run again: %s", args[0], output) {
		panic(abandoned{})
	}
}

func (r *run) allowForCompaction(output string) {
	if strings.Contains(output, "The source has compacted") {
		r.load.fullHistory = false
	}
}

// startAfresh gives every machine nothing but its first bundle, so partitions keep their shards.
func (r *run) startAfresh() {
	r.kill(r.all()...)
	for _, n := range r.all() {
		shell("cd %s && ls -A | grep -vxE 'data|disk|knobs' | xargs rm -r && find data -mindepth 1 -delete && sync -f data", n.dir)
		r.handOut(n)
	}
	r.start(r.all()...)
	_, up := await(60, 0.1, r.whole)
	require(up, "an emptied cluster did not come up: %s", r.status().Verdict)
}

// beginFilling runs a command until that has closed the cluster to clients.
func (r *run) beginFilling(promise string, args ...string) (hasFinished bool) {
	first, kv := inBackground(args...), r.load.anyEndpoint().caller().kv
	for p := range map[bool]int{true: 1, false: partitions}[r.shards == 1] {
		_, closed := await(patience, 0.01, func() bool {
			_, err := transact(kv, do(getOp(register(p, 0))))
			return first.hasEnded() || strings.Contains(fmt.Sprint(err), beingFilled)
		})
		require(closed, "%s did not close the cluster", args[0])
	}
	if !r.judge(promise, !first.kill(), "%s: %s", args[0], &first.output) {
		panic(abandoned{})
	}
	return first.ProcessState.Success()
}

// refill has clients call all the while that a command fills the emptied cluster.
func (r *run) refill(promise string, resume func(), args ...string) {
	args = slices.Concat(args, []string{"--config", r.config()})
	r.startAfresh()
	hasFinished := r.beginFilling(promise, args...)
	if resume(); !hasFinished {
		r.insist(promise, args...)
	}
	r.settle()
	r.mustGiveBack(promise, r.keepers(), "after the "+args[0])
	sleep(3)
}

func (r *run) fill() {
	r.load.inserts.Store(500)
	r.load.rate.Store(3 * usualRate)
	sleep(12)
	r.load.inserts.Store(30)
	r.load.rate.Store(usualRate)
}

func restoredUnderFire(r *run) {
	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	backup := []string{"backup", "--config", r.config(), "--to", place, key}
	r.fill()
	r.harass("B1", 8, append(backup, "--follow")...)
	r.settle()
	resume := r.quiesce()
	r.insist("B1", backup...)
	r.load.fullHistory = false
	r.refill("B1", resume, "restore", "--from", place, key)
}

// The removal of an unfinished restore is killed at each of its steps. The restore is then run again.
func interruptedRemoval(r *run) {
	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	resume := r.quiesce()
	r.load.fullHistory = false
	counted := func() int64 { return count(r.load.anyEndpoint().caller().kv, span{"k/", "k0"}) }
	right := counted()
	_, ok := r.command(60, "backup", "--to", place, key)
	require(ok && right > 0, "could not take a backup")
	restore := []string{"restore", "--from", place, key}
	for steps, isRemoved := 2.0, false; !isRemoved && steps < 30; steps++ {
		r.startAfresh()
		r.delay(r.acceptors(), r.keepers(), slowCommit)
		r.beginFilling("B1", append(restore, "--config", r.config())...)
		var output string
		output, isRemoved = r.command(steps*slowCommit.Seconds(), "import", "--abandon")
		if r.heal(); strings.Contains(output, "cannot be undone") {
			r.unjudged("a restore had finished before it could be killed")
			continue
		}
		sleep(0.5)
		output, ok := r.command(60, restore...)
		found := counted()
		r.judge("B4", ok && found == right, "%d records of %d are back: %s", found, right, output)
	}
	r.refill("B1", resume, restore...)
}

// otherCluster starts `blindlog dev`, and returns its cluster.toml and the flags that import from it.
func (r *run) otherCluster() (config string, asSource []string) {
	dir := r.dir + "/other"
	inBackground("dev", "--dir", dir)
	config = dir + "/cluster.toml"
	_, up := await(60, 0.5, func() bool {
		output, _ := commandWith(config, 10, "status")
		return strings.Contains(output, "is serving")
	})
	require(up, "blindlog dev did not come up")
	return config, sourceFlags(dir+"/pki", strings.Fields(shell(`sed -n 's/^client = "\(.*\)"/\1/p' %s`, config)))
}

func sourceFlags(pki string, addresses []string) []string {
	return []string{"import", "--endpoints", "https://" + strings.Join(addresses, ",https://"),
		"--cacert", pki + "/ca.pem", "--cert", pki + "/client.pem", "--key", pki + "/client-key.pem"}
}

// export imports the cluster into another, and leaves the clients stopped.
func (r *run) export(faults int) (back []string, resume func()) {
	config, back := r.otherCluster()
	var addresses []string
	for _, keeper := range r.keepers() {
		addresses = append(addresses, clientAddress(keeper.host))
	}
	out := append(sourceFlags(r.admin()+"/bundles/client/pki", addresses), "--config", config)
	r.harass("I4", faults, append(out, "--follow")...)
	r.settle()
	resume = r.quiesce()
	r.insist("I4", append(out, "--yes")...)
	r.load.fullHistory = r.load.fullHistory && r.shards == 1
	return append(back, "--yes"), resume
}

func importedUnderFire(r *run) {
	r.fill()
	back, resume := r.export(6)
	r.refill("I4", resume, back...)
}

// A client writes to one shard just as an import closes them all. One of the two must win, and whole.
func writeRacesImport(r *run) {
	back, resume := r.export(0)
	delay, races := 1.5*slowCommit.Seconds(), 0
	for trial := 0; trial < 15 && races < 3; trial++ {
		r.startAfresh()
		key, kv := fmt.Sprintf("race/%d/", trial), r.load.anyEndpoint().caller().kv
		await(patience, 0.05, func() bool { return count(kv, only(key)) == 0 })
		r.delay(r.acceptors(), r.keepers(), slowCommit)
		command := inBackground(slices.Concat(back, []string{"--config", r.config()})...)
		sleep(delay)
		_, err := transact(kv, do(putOp(key, nil)))
		r.heal()
		if say("a put %.3f s after the start of an import: %v", delay, err); err != nil {
			command.kill()
			delay *= 0.7
			continue
		}
		await(patience, 0.05, command.hasEnded)
		r.judge("I5", command.kill(), "an import that a put has beaten: %s", &command.output)
		r.judge("I5", count(kv, only(key)) == 1, "reading the put that beat an import")
		for p := range 20 {
			records := count(kv, wholePartition(p))
			r.judge("I5", records == 0, "after a refused import, %s has %d records", prefix(p), records)
		}
		// It says this if it saw the write before it closed any shard.
		if strings.Contains(command.output.String(), "clients have written to it") {
			delay *= 1.3
		} else {
			races++
		}
	}
	if races == 0 {
		r.unjudged("no put arrived while an import was closing the shards")
	}
	r.refill("I4", resume, back...)
}
