package main

// Scenarios in which files are misplaced, stale or recycled, or in which disks stay full.

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// smallFiles makes nodes recycle a file, and keepers save their index, several times a second.
const smallFiles = `segment_bytes = "512KiB"
log_bytes_floor = "12MiB"
history_bytes = "4MiB"
reserve_bytes = "64MiB"
`

// filesIn lists the files below a folder that are not empty, and whose paths contain a text.
func filesIn(folder, text string) (paths []string) {
	filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path[len(folder):], text) {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

// mustGiveBack reads every record at each keeper, into the history.
func (r *run) mustGiveBack(promise string, keepers nodes, when string) {
	for _, keeper := range keepers {
		problem := r.load.readBack(keeper)
		r.judge(promise, problem == "", "reading everything at %s, %s: %s", keeper, when, problem)
	}
}

// One keeper's folder gets files from its own past or from another keeper. It then leads alone, while
// the log is cleaned. In the end the acceptors alone must have every record.
func misplacedFiles(r *run) {
	r.load.inserts.Store(400)
	sleep(6)
	r.load.inserts.Store(60)
	index := func(folder string) string { return folder + "/shard-0/index" }
	overwrite := func(from, to, kind string) {
		sources, targets := filesIn(from, kind), filesIn(to, kind)
		if len(sources) > 0 && len(targets) > 0 {
			shell("cp %s %s", sources[random.IntN(len(sources))], targets[random.IntN(len(targets))])
		}
	}
	faults := []struct {
		name  string
		apply func(own, past, other string)
	}{
		{"a table of another keeper", func(own, _, other string) { overwrite(index(other), index(own), "/tables/") }},
		{"a table from its past", func(own, past, _ string) { overwrite(index(past), index(own), "/tables/") }},
		{"its past index copied over the present one", func(own, past, _ string) { shell("cp -a %s/. %s", index(past), index(own)) }},
		{"another's index copied over its own", func(own, _, other string) { shell("cp -a %s/. %s", index(other), index(own)) }},
		{"its past index", func(own, past, _ string) { shell("rm -r %[2]s && cp -a %[1]s %[2]s", index(past), index(own)) }},
		{"another's index", func(own, _, other string) { shell("rm -r %[2]s && cp -a %[1]s %[2]s", index(other), index(own)) }},
		{"its past folder copied over the present one", func(own, past, _ string) { shell("cp -a %s/. %s", past, own) }},
		{"a file of values from another keeper", func(own, _, other string) { overwrite(other, own, ".values") }},
		{"a segment from its past", func(own, past, _ string) { overwrite(past, own, ".segment") }},
	}
	for _, i := range random.Perm(len(faults))[:6] {
		victim := r.keepers().any()
		others := r.keepers().except(victim)
		r.backUp(victim)
		sleep(0.5 + 2*random.Float64())
		r.backUp(others[0])
		r.kill(victim)
		victim.tampered.Store(true)
		faults[i].apply(victim.folder(), victim.dir+"/backup/"+victim.name, others[0].dir+"/backup/"+others[0].name)
		r.kill(others...)
		r.start(victim)
		what := fmt.Sprintf("%s leads alone with %s", victim, faults[i].name)
		if r.mustServe("D8", nodes{victim}, "%s", what) {
			r.mustGiveBack("D8", nodes{victim}, "with "+faults[i].name)
			sleep(4)
		}
		r.settle()
	}
	r.wipe(r.keepers()...)
}

// A client's keys and values hold real frames from the nodes' own files, and are deleted. Nodes
// then lose power again and again, with those bytes in the files that they have recycled.
func recycledFiles(r *run) {
	plant := func() {
		kv := pb.NewKVClient(r.load.anyEndpoint().connection())
		for _, kind := range []string{".segment", ".values", ".segment"} {
			paths := filesIn(r.all().any().folder(), kind)
			if len(paths) == 0 {
				continue
			}
			content, _ := os.ReadFile(paths[random.IntN(len(paths))])
			key := "p/0/" + string(content[:min(len(content), 30_000)])
			go func() {
				transact(kv, do(putOp(key, content[:min(len(content), 200_000)])))
				transact(kv, do(deleteOp(key)))
			}()
		}
	}
	for since := now(); now()-since < 60*time.Second; {
		for range 3 {
			plant()
			sleep(0.4 * random.Float64())
		}
		victims := []nodes{r.all().pick(2), r.keepers().pick(1), r.keepers(), r.acceptors().pick(2).and(r.leader()), r.all()}[random.IntN(5)]
		how := r.crash(victims...)
		r.start(victims...)
		if random.IntN(3) == 0 { // in the middle of the start
			sleep(0.3 * random.Float64())
			r.crash(victims...)
			r.start(victims...)
		}
		if !r.mustServe("A5", r.keepers(), "%v were %s, and are back", victims, how) {
			panic(abandoned{})
		}
	}
	r.settle()
	r.mustGiveBack("D3", r.keepers(), "after the restarts")
	r.wipe(r.keepers()...)
}

const smallDisks = `segment_bytes = "1MiB"
batch_bytes_max = "1MiB"
log_bytes_floor = "24MiB"
history_bytes = "4MiB"
reserve_bytes = "16MiB"
`

// Small records with long keys, so that headers and the index are what takes the room.
func fillerKey(number int64) string {
	return fmt.Sprintf("f/0/%09d/%x", number, value(uint64(number), 128)[32:])
}

// Clients fill the disks, and go on putting and deleting. Nobody adds space, and machines crash meanwhile.
func staysFull(full func(*run) nodes, free int64) func(*run) {
	return func(r *run) {
		small := full(r)
		for _, n := range small {
			r.leaveFree(n, free)
		}
		var next, refusals atomic.Int64
		stop := keepDoing(6, func(context.Context) {
			request, first := do(), next.Add(100)-100
			for i := range int64(100) {
				request.Success = append(request.Success, putOp(fillerKey(first+i), []byte("v")))
			}
			if _, err := transact(r.load.anyEndpoint().caller().kv, request); err != nil {
				if strings.Contains(err.Error(), "database space exceeded") {
					refusals.Add(1)
				}
				sleep(0.1)
			}
		})
		defer stop()
		if _, ok := await(60, 0.1, func() bool { return refusals.Load() > 100 }); !ok {
			r.unjudged("the disks did not fill up with %d records", next.Load())
			return
		}
		filled := next.Load()
		say("some %d records fill %v", filled, small)
		deleteNewest := func(until int64) bool {
			for ; filled > until; filled -= 2000 {
				since, newest := now(), &pb.DeleteRangeRequest{Key: []byte(fillerKey(max(0, filled-2000))), RangeEnd: []byte(fillerKey(filled))}
				var err error
				_, ok := await(2*patience, 0.1, func() bool {
					_, err = withTimeout(func(ctx context.Context) (any, error) {
						return r.load.anyEndpoint().caller().kv.DeleteRange(ctx, newest)
					})
					return err == nil
				})
				if !ok && r.starved(since, 0.25) {
					r.unjudged("deleting on full disks: the machine was too busy")
					return false
				} else if !ok {
					return r.judge("A17", false, "%v are full, and no delete has worked for %d s: %v", small, 2*patience, err)
				}
			}
			return true
		}
		// Each put that gets in takes what cleaning has just freed.
		for round := range 2 {
			if !deleteNewest(filled * 3 / 4) {
				break
			}
			sleep(4)
			victims := nodes{r.leader(), r.acceptors().any()}
			if r.kill(victims...); round == 1 { // each must be refilled onto a disk that was only just large enough
				r.wipe(victims...)
			}
			for _, stage := range []string{"down", "back"} {
				since := now()
				took, ok := await(patience, 0.1, func() bool {
					return !slices.ContainsFunc(r.keepers().running(), func(k *node) bool { return r.load.at(k).didRead[0].Load() < int64(since) })
				})
				if ok || !r.starved(since, 0.25) {
					r.judge("A17", ok, "%v are full, and %v are %s: reads work %v after %.1f s", small, victims, stage, ok, took)
				}
				r.start(victims...)
			}
		}
		r.mustGiveBack("A17", r.keepers(), "with full disks")
		stop()
		if filled = next.Load(); len(r.result.broken()) == 0 && deleteNewest(0) {
			r.mustServe("A17", r.keepers(), "the records that filled the disks are deleted, and no space was added")
		}
		for _, n := range small {
			r.leaveFree(n, 4<<30)
		}
		r.settle()
		r.wipe(r.keepers()...)
	}
}
