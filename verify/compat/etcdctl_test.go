// The installed etcdctl, run as an operator would.

package compat

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"blindlog/verify/cluster"
)

func TestEtcdctl(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	var endpoints []string
	for _, keeper := range c.Keepers() {
		endpoints = append(endpoints, "https://"+keeper.Client)
	}
	const unsupported = `blindlog does not support .*; `
	for _, step := range []struct {
		command, input, output string
		fails                  bool
	}{
		{command: "put patient/1 ada", output: `^OK\n$`},
		{command: "put patient/2 bo", output: `^OK\n$`},
		{command: "put patient/1 ann --prev-kv", output: `^OK\npatient/1\nada\n$`},
		{command: "get patient/ --prefix", output: `^patient/1\nann\npatient/2\nbo\n$`},
		{command: "get patient/1 --rev=2 --print-value-only", output: `^ada\n$`},
		{command: "get patient/1 -w json", output: `"cluster_id":\d+,"member_id":\d,"revision":4.*"version":2`},
		{command: "txn", input: "value(\"patient/2\") = \"bo\"\n\nput patient/2 bob\n\nget patient/2\n\n", output: `^SUCCESS\n`},
		{command: "txn", input: "value(\"patient/2\") = \"bo\"\n\nput patient/2 bob\n\nget patient/2\n\n", output: `(?s)^FAILURE\n.*bob`},
		{command: "compaction 4", output: `^compacted revision 4\n$`},
		{command: "get patient/1 --rev=2", output: `Error: etcdserver: mvcc: required revision has been compacted`, fails: true},
		{command: "del patient/ --prefix", output: `^2\n$`},
		{command: "endpoint health", output: `^(\S+ is healthy.*\n){3}$`},
		{command: "endpoint status", output: `^(.*, false, false, .*\n)*.*, true, false, .*\n(.*, false, false, .*\n)*$`},
		{command: "endpoint status -w fields", output: `(?s)("Revision" : 6\n.*){3}`},
		{command: "endpoint health --cluster", output: `^(\S+ is healthy.*\n){3}$`},
		{command: "member list", output: `^(\d, started, keeper-\w+, https://\S+, https://\S+, false\n){3}$`},
		{command: "alarm list", output: `^$`},
		{command: "lease grant 600", output: `^lease \w+ granted with TTL\(600s\)\n$`},
		{command: "lock ward /bin/echo held", output: `^held\n$`},
		{command: "lease list", output: `^found [12] leases\n`},
		{command: "lease timetolive 7", output: `already expired`},
		{command: "lease revoke 7", output: `requested lease not found`, fails: true},
		{command: "watch patient/1 --rev=2", output: `watch was canceled \(etcdserver: mvcc: required revision has been compacted\)`, fails: true},
		{command: "defrag", output: unsupported + "nodes free", fails: true},
		{command: "endpoint hashkv", output: unsupported + "nodes check", fails: true},
		{command: "member remove 1", output: unsupported + "use `blindlog replace`", fails: true},
		{command: "user list", output: unsupported + "rights go with certificates", fails: true},
		{command: "move-leader 3", output: `^Leadership transferred from +\d to +3\n$`},
		{command: "move-leader 2", output: `^Leadership transferred from +\d to +2\n$`},
		{command: "move-leader 9", output: `bad leader transferee`, fails: true},
	} {
		etcdctl := exec.CommandContext(bounded(t), "etcdctl", strings.Fields(step.command)...)
		// Its move-leader fails if these come from the environment.
		etcdctl.Env = []string{}
		etcdctl.Args = append(etcdctl.Args,
			"--endpoints="+strings.Join(endpoints, ","), "--dial-timeout=60s", "--command-timeout=60s",
			"--cacert="+c.PKI("ca.pem"), "--cert="+c.PKI("client.pem"), "--key="+c.PKI("client-key.pem"),
		)
		etcdctl.Stdin = strings.NewReader(step.input)
		output, err := etcdctl.CombinedOutput()
		if (err != nil) != step.fails || !regexp.MustCompile(step.output).Match(output) {
			t.Errorf("etcdctl %s: %v\n%s", step.command, err, output)
		}
	}
}
