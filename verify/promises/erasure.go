package main

// Patients are erased while machines fail. The recorded clients show that nobody else loses anything.

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// insistOn repeats a request until it is answered.
func (l *load) insistOn(request *pb.TxnRequest) (response *pb.TxnResponse) {
	await(2*patience, 0.1, func() bool { response = l.transactAnywhere(request); return response != nil })
	require(response != nil, "no keeper answers %.200v", request)
	return response
}

func erasures(r *run) {
	const records = 1500
	place, key := r.dir+"/offsite", "--key-file="+r.dir+"/offsite.key"
	r.load.compacting.Store(1 << 62) // so that the clients compact nothing
	for trial := range 3 {
		patient := span{fmt.Sprintf("k/e%d/", trial), fmt.Sprintf("k/e%d0", trial)}
		next := span{patient.to + "/", patient.to + "0"}
		revisions := map[span][]int64{patient: {0}, next: {0}}
		for _, size := range []int{2000, 100} {
			for s := range revisions {
				request := do()
				for i := range records {
					request.Success = append(request.Success, putOp(fmt.Sprint(s.from, i), value(0, size)))
				}
				revisions[s] = append(revisions[s], r.load.insistOn(request).Header.Revision)
			}
		}
		judge := func(when string) {
			for s, right := range map[span]int{patient: 0, next: records} {
				for _, revision := range revisions[s] {
					op := rangeOp(s, false)
					op.GetRequestRange().Revision = revision
					found := r.load.insistOn(do(op)).Responses[0].GetResponseRange()
					r.judge("S14", len(found.Kvs) == right && found.Count == int64(right), "%s, %s has %d records at revision %d, and counts %d", when, s.from, len(found.Kvs), revision, found.Count)
				}
			}
		}
		r.command(120, "backup", "--to", place, key)
		before, old := time.Now().Format(time.RFC3339Nano), r.acceptors().pick(2).and(r.keepers()...)
		r.backUp(old...)
		r.insist("S14", "erase", "--config", r.config(), "--prefix", patient.from, "--yes", "--no-wait")
		judge("once it is erased")
		r.settle()
		r.powerOff(r.all()...)
		[]func(...*node){r.rollBack, r.wipe, r.start}[trial](old...)
		r.settle()
		judge("after a power cut")
		r.command(120, "backup", "--to", place, key)
		r.command(120, "restore", "--from", place, key, "--prefix", patient.from, "--at", before, "--yes")
		judge("after a restore")
	}
	output, ok := r.command(180, "erase", "--status")
	r.judge("S14", ok, "the disks are purged: %s", output)
}
