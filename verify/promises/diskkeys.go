package main

// Keepers' disk keys are rotated, mixed up and lost, under load.

import "strings"

func diskKeys(r *run) {
	keyOf := func(n *node) string { return n.dir + "/disk-keys/" + n.name + ".key" }
	contents := func(n *node) string { return shell("find %s -type f | sort | xargs cksum | cksum", n.folder()) }
	mustRefuse := func(promise string, n *node, what string) {
		before := contents(n)
		output, started := commandWith(n.dir+"/cluster.toml", patience, "serve", "--node", n.name)
		r.judge(promise, !started && strings.Contains(output, "disk key") && contents(n) == before, "%s with %s: %s", n, what, output)
	}
	r.load.inserts.Store(200)
	for range 6 {
		n := r.leader()
		old := read(keyOf(n))
		rotate := []string{"disk-key", "rotate", "--node", n.name}
		for range 10 {
			commandWith(n.dir+"/cluster.toml", 0.03*random.Float64(), rotate...)
		}
		output, ok := commandWith(n.dir+"/cluster.toml", patience, rotate...)
		r.judge("S13", ok, "a rotation after ten that may have been killed: %s", output)
		sleep(2 * random.Float64() * random.Float64())
		say("%s is %s", n, r.crash(n))
		present := read(keyOf(n))
		write(keyOf(n), old)
		mustRefuse("S13", n, "its former key")
		write(keyOf(n), present)
		r.settle()
	}
	for _, n := range r.keepers().pick(3) {
		r.crash(n)
		for what, key := range map[string]string{"an empty key": "", "half a key": read(keyOf(n))[:32], "another's key": read(keyOf(r.keepers().except(n).any()))} {
			write(keyOf(n), key)
			mustRefuse("S12", n, what)
		}
		shell("rm %s", keyOf(n))
		mustRefuse("S12", n, "no key")
		r.wipe(n)
		r.settle()
	}
}
