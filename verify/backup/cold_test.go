package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

func (s *coldSite) recoverFromAcceptors(env []string) *job {
	arguments := []string{"recover", "--config", s.Config(), "--into", filepath.Join(s.t.TempDir(), "new")}
	for _, n := range s.Acceptors() {
		arguments = append(arguments, n.Data())
	}
	return launch(s.t, env, cluster.Binary(), arguments...)
}

func TestColdStorageInS3OutlastsAnOutageAndEveryKeeper(t *testing.T) {
	t.Parallel()
	v := startS3(t)
	if len(v.env) == 0 {
		t.Skip("there is no S3 server")
	}
	valve := openValve(t, strings.TrimPrefix(v.env[0], "AWS_ENDPOINT_URL=http://"))
	env := []string{"AWS_ENDPOINT_URL=http://" + valve.address, v.env[1], v.env[2]}
	s := startColdSite(t, cluster.Options{})
	restart := func(nodes cluster.Nodes, env []string) {
		nodes.Kill()
		for _, n := range nodes {
			n.Env = env
		}
		must(t, nodes.Start())
	}
	acceptors := s.Acceptors()
	restart(s.Nodes, env)
	s.admit(0, 200)
	s.setColdStorage("s3://vault/cold")
	s.admit(200, 400)
	s.awaitCold()

	wrongEnv := []string{env[0], env[1], "AWS_SECRET_ACCESS_KEY=wrong"}
	restart(acceptors[:1], wrongEnv)
	s.awaitWarning(acceptors[:1], "403")
	restart(acceptors[:1], env)
	s.awaitCold()

	// Every bucket hangs, across an election and the restart of more acceptors than can be spared.
	valve.Lock()
	s.admit(400, 450)
	s.awaitWarning(s.Nodes, "cold storage is away")
	leader, err := s.Leader()
	must(t, err)
	restart(acceptors[:3].And(leader), env)
	s.admit(450, 500)
	// Longer than a challenge may be ignored.
	for until := time.Now().Add(15 * time.Second); time.Now().Before(until); time.Sleep(time.Second) {
		s.awaitWarning(s.Nodes, "cold storage is away")
	}
	for _, n := range s.Nodes {
		if log, _ := os.ReadFile(n.Log()); bytes.Contains(log, []byte("should be replaced")) {
			t.Errorf("%s accused an acceptor", n)
		}
	}
	valve.Unlock()
	s.awaitCold()

	right := s.records("patient/")
	s.loseKeepers()
	requireSame(t, s.records("patient/"), right, true)
	s.awaitCold()

	s.Nodes.Kill()
	s.recoverFromAcceptors(wrongEnv).fails("no cluster was made: reads of")
	if said := s.recoverFromAcceptors(env).succeeds("The new cluster is in"); strings.Contains(said, "lacks") {
		t.Fatal(said)
	}
}

func TestColdStorageIsRepairedAndCanBeTurnedOff(t *testing.T) {
	t.Parallel()
	place, s := t.TempDir(), startColdSite(t, cluster.Options{})
	s.setColdStorage(place)
	s.admit(0, 200)
	s.awaitCold()
	right, acceptors := s.records("patient/"), s.Acceptors()
	objectsOf := func(n *cluster.Node) []string {
		return slices.Sorted(maps.Keys(filesBelow(filepath.Join(place, n.Name), ".cold")))
	}
	for _, n := range s.Nodes {
		for _, path := range objectsOf(n) {
			if object, _ := os.ReadFile(path); bytes.Contains(object, []byte(secret)) {
				t.Fatalf("%s shows a record", path)
			}
		}
	}
	acceptors[:1].Kill()
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(acceptors[0].Data())))
	launch(t, nil, cluster.Binary(), "inspect", copied).succeeds("in cold storage, which this does not cover")
	must(t, os.CopyFS(copied, os.DirFS(filepath.Join(place, acceptors[0].Name))))
	if said := launch(t, nil, cluster.Binary(), "inspect", copied).succeeds("What is not here"); strings.Contains(said, "cold storage") {
		t.Fatal(said)
	}
	must(t, acceptors.Start())
	s.awaitCold()

	// A folder that is not mounted has lost nothing.
	unmounted := filepath.Join(place, acceptors[0].Name)
	must(t, os.Rename(unmounted, unmounted+".away"))
	s.awaitWarning(acceptors[:1], "is not a folder")
	must(t, os.Rename(unmounted+".away", unmounted))

	// One object is lost while its node is down, one is another's, a bucket is emptied, and a disk.
	s.harmed = acceptors[1:4]
	acceptors[1:2].Kill()
	harmed := slices.Concat(objectsOf(acceptors[1])[:1], objectsOf(acceptors[2])[:1], objectsOf(acceptors[4]))
	noise, err := os.ReadFile(harmed[1])
	rand.Read(noise)
	must(t, errors.Join(err, os.Remove(harmed[0]), os.WriteFile(harmed[1], noise, 0o600)))
	lostStubs := slices.Concat(stubsOf(acceptors[1], harmed[:1]), stubsOf(acceptors[3], objectsOf(acceptors[3])))
	for path := range filesBelow(filepath.Join(place, acceptors[3].Name), "") {
		must(t, os.Remove(path))
	}
	must(t, errors.Join(acceptors[4:5].Wipe(), acceptors.Start()))
	await(t, func() error {
		for _, path := range slices.Concat(harmed, lostStubs) {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s is still there", path)
			}
		}
		return nil
	})
	s.awaitCold()
	s.awaitOneObjectForEachStub(place)

	s.setColdStorage("")
	s.awaitNodes(s.Nodes, "left its bucket", func(_ *cluster.Node, it nodeReport) bool { return it.ColdBytes == nil })
	if left := filesBelow(place, ""); len(left) > 0 {
		t.Fatalf("the buckets still have %v", left)
	}
	// Of the five that are left, only one has not been repaired.
	acceptors[5:].Kill()
	must(t, errors.Join(s.Keepers().Wipe(), s.Keepers().Start()))
	requireSame(t, s.records("patient/"), right, true)
}

// stubsOf finds the stubs by their objects' nonces.
func stubsOf(n *cluster.Node, objects []string) (stubs []string) {
	for _, object := range objects {
		_, ending, _ := strings.Cut(filepath.Base(object), ".")
		stubs = slices.AppendSeq(stubs, maps.Keys(filesBelow(n.Data(), "."+ending)))
	}
	return stubs
}

func TestColdStorageLevelsOffThroughCrashesErasureAndARedeal(t *testing.T) {
	t.Parallel()
	place, s := t.TempDir(), startColdSite(t, cluster.Options{})
	s.setColdStorage(place)
	const patients, shareBytes = 200, 200 * 10 * 8000 / 3
	s.admit(0, patients)
	for round, n := range s.Acceptors() {
		// Each file keeps some survivors, so that cleaning must read it from the bucket.
		for patient := range patients {
			if patient%7 != round {
				s.admit(patient, patient+1)
			}
			if patient == patients/2 {
				cluster.Nodes{n, s.Keepers()[round%3]}.Kill()
				must(t, s.Nodes.Start())
			}
		}
	}
	awaitLevel := func() {
		s.awaitNodes(s.Nodes, "levelled off", func(_ *cluster.Node, it nodeReport) bool {
			return it.ColdBytes != nil && *it.ColdBytes < 3*shares[it.Role]*shareBytes
		})
		s.awaitCold()
		s.awaitOneObjectForEachStub(place)
	}
	awaitLevel()

	s.run("erase", "--prefix", "patient/7/", "--yes").succeeds("No node's disk can yield")
	dealtBefore := filesBelow(place, ".cold")
	s.run("redeal", "--yes").succeeds("")
	await(t, func() error {
		for path := range filesBelow(place, ".cold") {
			if _, isOld := dealtBefore[path]; isOld {
				return fmt.Errorf("%s has outlived the redeal", path)
			}
		}
		return nil
	})
	awaitLevel()
	right := s.records("patient/")
	s.loseKeepers()
	requireSame(t, s.records("patient/"), right, true)
	if len(right) != (patients-1)*10 {
		t.Fatalf("there are %d records", len(right))
	}
}

func TestColdStorageHoldsMoreThanTheQuotaAlsoInARefill(t *testing.T) {
	t.Parallel()
	place, s := t.TempDir(), startColdSite(t, cluster.Options{})
	s.setColdStorage(place)
	// The disks are far smaller than `hot_bytes`, and than the 27 MB of each share or the 80 MB of values.
	text, err := os.ReadFile(s.Config())
	edited := strings.NewReplacer("hot_bytes = '1MiB'", "quota_bytes = '12MiB'", "hot_bytes = '3MiB'", "quota_bytes = '36MiB'").Replace(string(text))
	must(t, errors.Join(err, os.WriteFile(s.Config(), []byte(edited), 0o644)))
	s.run("apply", "--yes").succeeds("")
	refill := func(nodes cluster.Nodes) {
		for _, n := range nodes {
			must(t, os.WriteFile(filepath.Join(s.Dir, n.Name+".toml"), []byte(edited), 0o644))
		}
		must(t, errors.Join(nodes.Wipe(), nodes.Start()))
	}
	refill(s.Acceptors()[:2].And(s.Keepers()[2]))
	must(t, s.AwaitHealthy())
	restart := s.Keepers()[:2]
	restart.Kill()
	for _, n := range restart {
		must(t, os.WriteFile(filepath.Join(s.Dir, n.Name+".toml"), []byte(edited), 0o644))
	}
	must(t, restart.Start())
	s.admit(0, 1000)
	refill(s.Acceptors()[:1].And(s.Keepers()[0]))
	s.awaitNodes(s.Acceptors()[:2].And(s.Keepers()...), "kept within its quota", func(n *cluster.Node, it nodeReport) bool {
		isWell := isInService(it) && !strings.Contains(strings.Join(it.Warnings, ""), "space")
		return isWell && it.ColdBytes != nil && *it.ColdBytes > shares[n.Role]*14<<20 && localBytes(n) < shares[n.Role]*12<<20
	})
}

func TestAReplacedNodesColdStorageIsSweptByItsSuccessor(t *testing.T) {
	t.Parallel()
	place, s := t.TempDir(), startColdSite(t, cluster.Options{Shards: 2, Spares: true})
	s.setColdStorage(place)
	s.admit(0, 200)
	s.awaitCold()
	former := map[string]int64{}
	for _, old := range s.Acceptors()[2:3].And(s.Keepers()[0]) {
		maps.Copy(former, filesBelow(filepath.Join(place, old.Name), ""))
		must(t, s.Replace(old, s.Twin(old)))
	}
	// Both replacements are interrupted.
	successors := cluster.Nodes{s.Acceptors()[2], s.Keepers()[0]}
	successors.Kill()
	must(t, successors.Start())
	await(t, func() error {
		for path := range former {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s is still there", path)
			}
		}
		return nil
	})
	s.awaitCold()
	s.awaitOneObjectForEachStub(place)
	s.Nodes.Kill()
	if said := s.recoverFromAcceptors(nil).succeeds("The new cluster is in"); strings.Contains(said, "lacks") {
		t.Fatal(said)
	}
}
