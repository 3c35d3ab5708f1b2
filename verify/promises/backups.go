package main

// A backup follows the cluster through another script's faults, and must then hold what it does.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func backedUp(script func(*run)) func(*run) {
	return func(r *run) {
		place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
		r.command(60, "backup", "--to", place, key)
		follower := exec.Command(options.binary, "backup", "--config", r.config(), "--to", place, key, "--follow")
		follower.Stdout, follower.Stderr = os.Stderr, os.Stderr
		if err := follower.Start(); err != nil {
			panic(err)
		}
		sleep(3)
		script(r)
		r.settle()
		defer r.quiesce()()
		_ = follower.Process.Kill()
		_ = follower.Wait()
		hasLasted := follower.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
		r.judge("B1", hasLasted, "the backup stopped following: %v", follower.ProcessState)
		for _, flag := range []string{"--keep=1day", "--verify"} {
			output, succeeded := r.command(120, "backup", "--to", place, key, flag)
			r.judge("B1", succeeded, "backup %s: %s", flag, output)
		}
		prefixes := []string{allPartitions.from}
		for partition := range partitions {
			prefixes = append(prefixes, prefix(partition))
		}
		for _, prefix := range prefixes {
			output, _ := r.command(120, "restore", "--from", place, key, "--prefix", prefix)
			r.judge("B1", strings.Contains(output, " 0 brought back, 0 overwritten, 0 deleted"), "the backup differs: %s", output)
		}
	}
}

// The disk with the backup and its key fills up and loses power, while machines fail. It must then bring all records back.
func backupLosesPower(r *run) {
	vault := r.dir + "/vault"
	makeExt4(vault)
	place, key, ballast := vault+"/data/backups/offsite", "--key-file="+vault+"/data/offsite.key", vault+"/data/ballast"
	backup := []string{"backup", "--config", r.config(), "--to", place, key, "--keep=1s"}
	var covered time.Time // the start of the last run that succeeded
	cutPower := func(commands ...*background) {
		dropUnsynced(vault)
		for _, command := range commands {
			command.kill()
		}
		remountExt4(vault)
		output, ok := r.command(120, "backup", "--verify", "--to", place, key)
		times := regexp.MustCompile(`[\d-]+T[\d:.]+Z`).FindAllString(output, -1)
		ok = ok && len(times) > 0 && !checked(time.Parse(time.RFC3339, slices.Max(times))).Before(covered)
		r.judge("B1", ok, "after a power cut, a backup that had covered %v: %s", covered, output)
	}
	complete := func(flags ...string) {
		covered = time.Now().Truncate(time.Millisecond)
		r.insist("B1", slices.Concat(backup, flags)...)
		cutPower()
	}
	complete()
	for trial := range 6 {
		follower := inBackground(slices.Concat(backup, []string{"--follow", "--full"}[:1+trial%2])...)
		pair := r.crashLeaderAndOne()
		if trial%3 == 0 {
			shell("fallocate -l 5G %[1]s; sleep 3; rm %[1]s", ballast)
		}
		sleep(7 * random.Float64())
		if follower.hasEnded() {
			r.judge("B1", false, "the backup stopped following: %s", &follower.output)
		}
		cutPower(follower)
		r.start(pair...)
	}
	complete("--full")
	r.settle()
	resume := r.quiesce()
	complete()
	r.load.fullHistory = false
	r.refill("B1", resume, "restore", "--from", place, key)
}

// A client counts up in two records, while machines fail and the backup is killed. Then they are put back to many times.
func restoredAsOf(r *run) {
	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	var sent, acknowledged []time.Time // by number; zero for a write that was not
	stop := keepDoing(1, func(context.Context) {
		number := fmt.Appendf(nil, "%02000d", len(sent))
		request := do(putOp("at/7/a", number), putOp("at/7/b", number))
		if len(sent) > 0 { // so that a late write changes nothing
			request.Compare = []*pb.Compare{{Key: []byte("at/7/a"), Target: pb.Compare_VALUE, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Value{Value: number}}}
		}
		sent, acknowledged = append(sent, time.Now()), append(acknowledged, time.Time{})
		if response, _ := transact(r.load.anyEndpoint().caller().kv, request); response.GetSucceeded() {
			acknowledged[len(sent)-1] = time.Now()
		}
		sleep(0.02)
	})
	sleep(2)
	r.command(60, "backup", "--to", place, key)
	first := time.Now()
	r.harass("B1", 8, "backup", "--config", r.config(), "--to", place, key, "--follow")
	r.settle()
	stop()
	length := time.Since(first)
	r.command(60, "backup", "--to", place, key)

	numbers := func() (found []int) {
		await(patience, 0.1, func() bool {
			response, err := transact(r.load.anyEndpoint().caller().kv, do(rangeOp(span{"at/7/", "at/70"}, false)))
			for _, part := range response.GetResponses() {
				for _, kv := range part.GetResponseRange().Kvs {
					found = append(found, checked(strconv.Atoi(string(kv.Value))))
				}
			}
			return err == nil
		})
		return found
	}
	restored := 0
	for range 40 {
		at := first.Add(time.Duration(random.Int64N(int64(length)))).Truncate(time.Millisecond)
		restore, before := []string{"restore", "--from", place, key, "--prefix", "at/7/", "--at", at.Format(time.RFC3339Nano)}, numbers()
		r.command(60, restore...)
		r.judge("B3", slices.Equal(numbers(), before), "a restore that nobody confirmed, over %v", before)
		output, ok := r.command(60, append(restore, "--yes")...)
		if mayHaveGaps := !r.load.fullHistory || r.load.compacting.Load() > 0; mayHaveGaps && strings.Contains(output, "cannot restore") {
			continue
		}
		least, most := 0, 0
		for n := range sent {
			if !sent[n].After(at) {
				most = n
			}
			if !acknowledged[n].IsZero() && at.Sub(acknowledged[n]) >= time.Second {
				least = n
			}
		}
		found := numbers()
		r.judge("B2", ok && len(found) == 2 && found[0] == found[1] && least <= found[0] && found[0] <= most, "found %v, where %d to %d is right: %s", found, least, most, output)
		restored++
	}
	if restored == 0 {
		r.unjudged("the backup had fallen behind the history at every time that was tried")
	}
}
