package main

// The audit trail is held against the clients' own record.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
)

type auditLine struct {
	Key, Method, Action, Outcome, Keeper, Client, User string
	Revision                                           int64
	Time                                               time.Time
}

func (r *run) trail(flags ...string) (lines []auditLine) {
	for text := range bytes.Lines(checked(exec.Command(options.binary, append([]string{"audit", "--config", r.config()}, flags...)...).Output())) {
		var line auditLine
		must(json.Unmarshal(text, &line))
		lines = append(lines, line)
	}
	return lines
}

// No keeper crashes while it has calls to store, so the trail must have each once. It is then rebuilt from shares, and from a backup.
func audited(r *run) {
	r.load.inserts.Store(300)
	for trial := range 6 {
		leader := r.leader()
		switch sleep(3 * random.Float64()); trial % 3 {
		case 0:
			r.signal(syscall.SIGTERM, leader)
			await(patience, 0.05, func() bool { return !leader.running() })
		case 1:
			r.cutOneWay(r.all(), nodes{leader})
		case 2:
			r.crash(r.acceptors().pick(3)...)
		}
		sleep(8 * random.Float64())
		r.settle()
	}
	defer r.quiesce()()
	judge := func(promise, when string) {
		wrong, puts := r.differencesFromTrail()
		r.judge(promise, len(wrong) == 0 && puts > 0, "%s, the trail is wrong about %d puts of %d: %.1000s", when, len(wrong), puts, fmt.Sprint(wrong))
		output, ok := r.command(60, "audit", "--verify")
		r.judge(promise, ok, "%s: %s", when, output)
	}
	judge("S15", "after the faults")
	r.powerOff(r.all()...)
	r.wipe(r.keepers()...)
	r.load.inserts.Store(0)
	r.load.rate.Store(usualRate)
	r.settle()
	judge("S15", "after a rebuild")

	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	resume := r.quiesce()
	r.insist("B1", "backup", "--config", r.config(), "--to", place, key)
	r.insist("B1", "backup", "--config", r.config(), "--to", place, key, "--full", "--keep=0s")
	r.load.fullHistory = false
	r.refill("B1", resume, "restore", "--from", place, key)
	judge("B8", "after a restore")
}

func (r *run) differencesFromTrail() (wrong []string, puts int) {
	inserted := span{prefix(0) + "n", prefix(0) + "o"}
	lines := map[string][]auditLine{}
	for _, line := range r.trail("--prefix", inserted.from) {
		if line.Method == "Put" {
			lines[line.Key] = append(lines[line.Key], line)
		}
	}
	for _, it := range r.load.sent(0, now()) {
		if it.kind != "put" || !inserted.holds(it.puts[0]) {
			continue
		}
		puts++
		found := lines[it.puts[0]]
		isRight := len(found) <= 1
		if it.changed {
			isRight = len(found) == 1 && found[0].Outcome == "ok" && found[0].Revision == it.revision
		} else if len(found) == 1 && found[0].Outcome == "failed" {
			isRight = hasCount(r.load.anyEndpoint().caller().kv, it.puts[0], 0)
		} else if len(found) == 1 && found[0].Outcome == "ok" {
			isRight = it.outcome == unknown
		}
		if !isRight {
			wrong = append(wrong, fmt.Sprint(it, found))
		}
	}
	return wrong, puts
}

// A clinic reads, and is denied, while keepers crash. Only the last calls before a keeper's next start may be missing.
func auditedThroughCrashes(r *run) {
	var calls []auditLine
	keepers, clinic := r.keepers(), map[*node]pb.KVClient{}
	for _, keeper := range keepers {
		clinic[keeper] = pb.NewKVClient(dial(tlsConfig(r.admin()+"/bundles/clinic/pki", "client"), keeper))
	}
	stop := keepDoing(1, func(context.Context) {
		keeper, number := keepers[rand.IntN(len(keepers))], r.load.ids.Add(1)
		call := auditLine{Key: fmt.Sprint([]string{"own/1/", "other/1/"}[number%2], number), Method: "Range", Keeper: keeper.name, Client: "clinic", User: fmt.Sprint("dr.", number), Time: time.Now()}
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "blindlog-user", call.User), time.Second)
		defer cancel()
		response, err := clinic[keeper].Range(ctx, &pb.RangeRequest{Key: []byte(call.Key)})
		call.Revision = response.GetHeader().GetRevision()
		if call.Outcome = map[codes.Code]string{codes.OK: "ok", codes.PermissionDenied: "denied"}[grpcstatus.Code(err)]; call.Outcome != "" {
			calls = append(calls, call)
		}
		sleep(0.02)
	})
	sleep(2)
	output := strings.Fields(string(checked(exec.Command(options.binary, "audit", "--config", r.config(), "--verify").Output())))
	failovers(r)
	stop()
	verified, ok := r.command(60, "audit", "--verify", "--seal", output[len(output)-1])
	r.judge("S16", ok, "a seal from before the crashes: %s", verified)

	byUser, lives := map[string][]auditLine{}, map[string][]auditLine{}
	for _, line := range r.trail() {
		line.Action = ""
		if byUser[line.User] = append(byUser[line.User], line); strings.HasPrefix(line.Method, "Keeper") {
			lives[line.Keeper] = append(lives[line.Keeper], line)
		}
	}
	var wrong []string
	dropped, lacksUntil := 0, map[string]time.Time{}
	for _, call := range calls {
		found, life := byUser[call.User], lives[call.Keeper]
		next := slices.IndexFunc(life, func(it auditLine) bool { return it.Time.After(call.Time) })
		if len(found) == 0 && next >= 0 && life[next].Method == "KeeperStarted" {
			dropped, lacksUntil[call.Keeper] = dropped+1, life[next].Time
			continue
		}
		if len(found) == 1 && found[0].Time.Sub(call.Time).Abs() < 2*time.Second {
			call.Time = found[0].Time
		}
		if len(found) != 1 || found[0] != call || call.Time.Before(lacksUntil[call.Keeper]) {
			wrong = append(wrong, fmt.Sprint(call, found))
		}
	}
	r.judge("S16", len(wrong) == 0 && dropped < len(calls), "of %d calls, crashes dropped %d, and %d are wrong, missing or after a gap: %.1000s", len(calls), dropped, len(wrong), fmt.Sprint(wrong))
}
