package main

// Every node has cold storage in a folder, and keepers have hardly any cache.

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (r *run) bucket(n *node) string { return r.dir + "/buckets/" + n.name }

func (r *run) objects(n *node) []string {
	return strings.Fields(shell("find %s -name '*.cold' 2>/dev/null || true", r.bucket(n)))
}

func cold(script func(*run)) func(*run) {
	return func(r *run) {
		r.reconfigure(func(text string) string {
			for _, n := range r.all() {
				must(os.MkdirAll(r.bucket(n), 0o755))
				name := fmt.Sprintf("\nname = %q\n", n.name)
				text = strings.Replace(text, name, fmt.Sprintf("%scold_storage = %q\nhot_bytes = \"%dMiB\"\n", name, r.bucket(n), 2*r.shards), 1)
			}
			return text
		})
		r.load.inserts.Store(400)
		for _, n := range r.all() { // so that its files are smaller
			r.kill(n)
			r.start(n)
			sleep(0.3)
		}
		_, ok := await(60, 1, func() bool {
			return !slices.ContainsFunc(r.keepers(), func(n *node) bool { return len(r.objects(n)) < 8 })
		})
		require(ok, "too little has moved to the buckets")
		r.load.inserts.Store(150)
		r.settle()
		defer keepDoing(4, func(context.Context) {
			if e := r.load.anyEndpoint(); e != nil && r.load.rate.Load() > 0 {
				r.load.get(e.caller(), only(r.load.oldKey(register(0, 0))), &pb.RangeRequest{})
			}
			sleep(0.01)
		})()
		script(r)
		for _, n := range r.all() {
			files := shell("grep -rlsF %s %s || true", mark, r.bucket(n))
			r.judge("S2", files == "", "of %d objects of %s, these show a key or a value: %s", len(r.objects(n)), n, files)
		}
	}
}

func (r *run) takeAway(ns ...*node) (bringBack func()) {
	fault("the buckets of %v go away", ns)
	for _, n := range ns {
		must(os.Rename(r.bucket(n), r.bucket(n)+".away"))
	}
	return func() {
		for _, n := range ns {
			if _, err := os.Stat(r.bucket(n)); err == nil { // as a wiped node does
				say("%s has made its missing folder again, with %d objects", n, len(r.objects(n)))
				shell("cp -an %[1]s.away/. %[1]s; rm -rf %[1]s.away", r.bucket(n))
				continue
			}
			must(os.Rename(r.bucket(n)+".away", r.bucket(n)))
		}
	}
}

func (r *run) harmObjects(n *node) {
	n.tampered.Store(true)
	all := r.objects(n)
	fault("the %d objects of %s are lost, cut short, changed or swapped", len(all), n)
	for _, path := range all {
		content, _ := os.ReadFile(path)
		switch x := random.IntN(5); {
		case len(content) < 100 || x < 2:
			os.Remove(path)
		case x == 2:
			os.Truncate(path, int64(len(content)/2))
		case x == 3:
			content[random.IntN(len(content))] ^= 4
			os.WriteFile(path, content, 0o644)
		default:
			other, _ := os.ReadFile(all[random.IntN(len(all))])
			copy(content, other)
			os.WriteFile(path, content, 0o644)
		}
	}
}

func bucketFaults(r *run) {
	for trial := range 6 {
		bringBack := func() {}
		switch trial {
		case 0:
			bringBack = r.takeAway(r.leader())
		case 1:
			bringBack = r.takeAway(r.keepers()...)
		case 2:
			r.harmObjects(r.leader())
		case 3:
			bringBack = r.takeAway(r.all()...)
		case 4:
			for _, keeper := range r.keepers() {
				r.harmObjects(keeper)
			}
		}
		for range 3 {
			r.keeperFault(trial != 3)
			sleep(1)
		}
		bringBack()
		r.settle()
		r.mustGiveBack("D3", r.keepers().pick(1), "after that")
	}
	r.rebuild()
}
