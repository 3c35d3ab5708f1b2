package main

// The audit trail is held against the clients' own record.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"syscall"
)

type auditLine struct {
	Key, Method, Outcome string
	Revision             int64
}

// No keeper crashes while it has calls to store, so the trail must have each once. It is then rebuilt from shares.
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
	judge := func(when string) {
		wrong, puts := r.differencesFromTrail()
		r.judge("S15", len(wrong) == 0 && puts > 0, "%s, the trail is wrong about %d puts of %d: %.1000s", when, len(wrong), puts, fmt.Sprint(wrong))
		output, ok := r.command(60, "audit", "--verify")
		r.judge("S15", ok, "%s: %s", when, output)
	}
	judge("after the faults")
	r.powerOff(r.all()...)
	r.wipe(r.keepers()...)
	r.load.inserts.Store(0)
	r.load.rate.Store(usualRate)
	r.settle()
	judge("after a rebuild")
}

func (r *run) differencesFromTrail() (wrong []string, puts int) {
	inserted := span{prefix(0) + "n", prefix(0) + "o"}
	lines := map[string][]auditLine{}
	for text := range bytes.Lines(checked(exec.Command(options.binary, "audit", "--config", r.config(), "--prefix", inserted.from).Output())) {
		var line auditLine
		if must(json.Unmarshal(text, &line)); line.Method == "Put" {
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
