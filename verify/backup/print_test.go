package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

func TestAChartIsPrintedAsItWasWithNoCluster(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, cluster.Options{}), newVault(t)
	v.backUp(s).succeeds(upToDate)
	s.do(clientv3.OpPut("patient/7/scan\xfe", "\xff\x00"), clientv3.OpPut("patient/7/allergy", "\"none\"\n"))
	for _, key := range []string{"patient/70/allergy", "patient/8/allergy", "patient/9/allergy"} {
		s.do(clientv3.OpPut(key, "latex"))
	}
	at := quietMoment()
	s.do(clientv3.OpPut("patient/7/allergy", "penicillin"), clientv3.OpDelete("patient/7/scan\xfe"))
	s.run("erase", "--prefix=patient/8/", "--yes", "--no-wait").succeeds("Erased")
	v.backUp(s).succeeds(upToDate)
	s.run("erase", "--prefix=patient/9/", "--yes", "--no-wait").succeeds("Erased")
	v.restore(s, "--print", "--prefix=patient/9/").fails("no record under")
	s.Stop()

	before, _ := v.files()
	show := func(flags ...string) *job {
		return v.command(append([]string{"restore", "--print", "--from", v.place}, flags...))
	}
	requireLines := func(said string, right ...string) {
		t.Helper()
		lines := slices.DeleteFunc(strings.Split(said, "\n"), func(it string) bool { return !strings.HasPrefix(it, "{") })
		if !slices.Equal(lines, right) {
			t.Fatalf("it printed:\n%s", said)
		}
	}
	requireLines(show("--prefix=patient/7/", "--at", at).succeeds("Printed 2 records"),
		`{"key":"patient/7/allergy","value":"\"none\"\n","create_revision":2,"mod_revision":2,"version":1}`,
		`{"key_hex":"70617469656e742f372f7363616efe","value_hex":"ff00","create_revision":2,"mod_revision":2,"version":1}`)
	requireLines(show("--prefix=patient/7/").succeeds("Printed 1 record"),
		`{"key":"patient/7/allergy","value":"penicillin","create_revision":2,"mod_revision":6,"version":2}`)
	requireLines(show("--prefix=patient/8/", "--at", at).fails("Leaving out what was erased"))
	show().ends(2, "--prefix")
	if after, _ := v.files(); !maps.EqualFunc(before, after, slices.Equal) {
		t.Fatal("printing changed the backup")
	}
}
