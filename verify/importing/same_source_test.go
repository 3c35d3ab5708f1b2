package importing

import (
	"fmt"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

const differ = "the records differ"

// inOneLife runs an etcd that has the id of every other at its port. They all begin with the same
// 2,500 records, as if each had been put back from one snapshot.
func inOneLife(t *testing.T, port int, live func(source)) {
	t.Run("etcd", func(t *testing.T) {
		twin := startEtcdAt(t, port)
		for patient := range 25 {
			var puts []clientv3.Op
			for note := range 100 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(partition(patient), note), "same"))
			}
			_, err := twin.Txn(bounded(t)).Then(puts...).Commit()
			must(t, err)
		}
		live(twin)
	})
}

// UP12
func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	c, _ := startTarget(t, cluster.Options{})
	both := source{flags: []string{"--endpoints", startEtcd(t).flags[1] + "," + startEtcd(t).flags[1]}}
	both.importInto(t, c, "--yes").awaitEnd(false, "of different clusters")
}

// UP7: the one difference is neither among the first records nor in the last revisions.
func TestNoEarlierCheckIsTrustedAtTheSwitchOver(t *testing.T) {
	t.Parallel()
	c, ours := startTarget(t, cluster.Options{})
	port := portsForEtcd()
	for _, run := range [][3]string{{"500 mg", "--follow", ready}, {"10 mg", "--yes", differ}} {
		inOneLife(t, port, func(twin source) {
			put(t, twin.Client, "ward/dose", run[0])
			for visit := range 150 {
				put(t, twin.Client, fmt.Sprint("visit/", visit), "same")
			}
			twin.importInto(t, c, run[1]).awaitText(run[2])
		})
	}
	requireClosed(t, ours)
}

// UP15
func TestASourceThatIsPutBackWhileItIsFollowedStopsTheImport(t *testing.T) {
	t.Parallel()
	c, ours := startTarget(t, cluster.Options{})
	port := portsForEtcd()
	var run *process
	inOneLife(t, port, func(twin source) {
		put(t, twin.Client, "ward/1", "undone")
		run = twin.importInto(t, c, "--follow")
		run.awaitText(ready)
		must(t, run.cmd.Process.Signal(syscall.SIGSTOP))
	})
	defer run.cmd.Process.Signal(syscall.SIGCONT)
	inOneLife(t, port, func(twin source) {
		put(t, twin.Client, "ward/2", "penicillin")
		put(t, twin.Client, "ward/3", "latex")
		must(t, run.cmd.Process.Signal(syscall.SIGCONT))
		run.awaitEnd(false, "put back from a snapshot")
	})
	requireClosed(t, ours)
}
