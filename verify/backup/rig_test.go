// Package backup runs `blindlog backup` and `blindlog restore` on real clusters, and judges the
// outcome through a stock client.
package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"blindlog/verify/cluster"
)

// Every value begins with it.
const secret = "diagnosis:"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, try func() error) {
	t.Helper()
	deadline := time.Now().Add(cluster.Patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// A site is a cluster and a client of it.
type site struct {
	*cluster.Cluster
	t      *testing.T
	client *clientv3.Client
}

func startSite(t *testing.T, options cluster.Options) site {
	c := cluster.ForTest(t, options)
	client, err := c.Client()
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return site{c, t, client}
}

func inShard(ctx context.Context, shard any) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "blindlog-shard", fmt.Sprint(shard))
}

// call repeats a request until it is answered. Its id has a write applied once.
func call[T any](t *testing.T, request func(context.Context) (T, error)) (answer T) {
	t.Helper()
	once := metadata.AppendToOutgoingContext(context.Background(), "blindlog-request-id", rand.Text()+".")
	await(t, func() (err error) {
		ctx, cancel := context.WithTimeout(once, 10*time.Second)
		defer cancel()
		answer, err = request(ctx)
		return err
	})
	return answer
}

func (s site) do(operations ...clientv3.Op) int64 {
	s.t.Helper()
	return call(s.t, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return s.client.Txn(ctx).Then(operations...).Commit()
	}).Header.Revision
}

func put(key string, size int) clientv3.Op {
	value := make([]byte, size)
	rand.Read(value)
	copy(value, secret)
	return clientv3.OpPut(key, string(value))
}

// admit gives each of these patients ten records of 8 KB.
func (s site) admit(first, end int) {
	for patient := first; patient < end; patient++ {
		var puts []clientv3.Op
		for note := range 10 {
			puts = append(puts, put(fmt.Sprintf("patient/%d/%d", patient, note), 8000))
		}
		s.do(puts...)
	}
}

func (s site) records(prefix string) []*mvccpb.KeyValue {
	return call(s.t, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return s.client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	}).Kvs
}

// loseAllData leaves an empty cluster with the same configuration.
func (s site) loseAllData() {
	must(s.t, s.Nodes.Wipe())
	must(s.t, s.ForgetBeginning())
	must(s.t, s.Nodes.Start())
	must(s.t, s.AwaitHealthy())
}

func requireSame(t *testing.T, found, right []*mvccpb.KeyValue, withRevisions bool) {
	t.Helper()
	if len(found) != len(right) || len(right) == 0 {
		t.Fatalf("there are %d records, and there should be %d", len(found), len(right))
	}
	for i, a := range found {
		b := right[i]
		hasNumbers := a.CreateRevision == b.CreateRevision && a.ModRevision == b.ModRevision && a.Version == b.Version
		if !bytes.Equal(a.Key, b.Key) || !bytes.Equal(a.Value, b.Value) || withRevisions && !hasNumbers {
			t.Fatalf("%q of revision %d is not %q of revision %d", a.Key, a.ModRevision, b.Key, b.ModRevision)
		}
	}
}

// quietMoment is a time that even a backup which was not following can tell from all writes so far.
func quietMoment() string {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1010 * time.Millisecond)))
	defer time.Sleep(5 * time.Millisecond)
	return time.Now().In(time.FixedZone("", -5*3600)).Format(time.RFC3339Nano)
}

// A vault is a backup's place and key, and the whole environment of the commands that use it.
type vault struct {
	t          *testing.T
	place, key string
	env        []string
}

func newVault(t *testing.T) vault {
	dir := t.TempDir()
	return vault{t, filepath.Join(dir, "backup"), filepath.Join(dir, "backup.key"), []string{}}
}

func (v vault) backUp(s site, flags ...string) *job {
	return v.command(append([]string{"backup", "--config", s.Config(), "--to", v.place}, flags...))
}

func (v vault) restore(s site, flags ...string) *job {
	return v.command(append([]string{"restore", "--config", s.Config(), "--from", v.place}, flags...))
}

func (v vault) verify() *job { return v.command([]string{"backup", "--verify", "--to", v.place}) }

func (v vault) command(arguments []string) *job {
	return launch(v.t, v.env, cluster.Binary(), append(arguments, "--key-file", v.key)...)
}

// files are those of a backup in a folder, by path.
func (v vault) files() (files map[string][]byte, size int) {
	files = map[string][]byte{}
	must(v.t, filepath.WalkDir(v.place, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
			size += len(files[path])
		}
		return err
	}))
	return files, size
}

type job struct {
	*exec.Cmd
	t     *testing.T
	log   string
	ended context.Context
}

func launch(t *testing.T, env []string, program string, arguments ...string) *job {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	must(t, err)
	defer output.Close()
	ended, end := context.WithCancel(context.Background())
	j := &job{exec.Command(program, arguments...), t, output.Name(), ended}
	j.Env, j.Stdout, j.Stderr = env, output, output
	j.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, j.Start())
	go func() { _ = j.Wait(); end() }()
	t.Cleanup(j.kill)
	return j
}

func (j *job) kill() {
	_ = j.Process.Kill()
	<-j.ended.Done()
}

// says waits for the text, and returns all output so far.
func (j *job) says(text string) (output string) {
	j.t.Helper()
	await(j.t, func() error {
		j.t.Helper()
		hasEnded := j.ended.Err() != nil
		said, _ := os.ReadFile(j.log)
		if output = string(said); strings.Contains(output, text) {
			return nil
		}
		err := fmt.Errorf("%v never said %q:\n%s", j.Cmd, text, output)
		if hasEnded {
			j.t.Fatal(err)
		}
		return err
	})
	return output
}

func (j *job) succeeds(text string) string { j.t.Helper(); return j.ends(0, text) }
func (j *job) fails(text string) string    { j.t.Helper(); return j.ends(1, text) }

func (j *job) ends(code int, text string) string {
	j.t.Helper()
	j.says(text)
	if <-j.ended.Done(); j.ProcessState.ExitCode() != code {
		j.t.Fatalf("%v ended with %v:\n%s", j.Cmd, j.ProcessState, j.says(""))
	}
	return j.says("")
}

// awaitBackupOf waits until a backup has told the cluster that it reaches past `moment`.
func (s site) awaitBackupOf(moment time.Time) {
	await(s.t, func() error {
		if end, err := s.Keepers()[0].Metric("backup_end_seconds"); int64(end) <= moment.Unix() {
			return fmt.Errorf("the backup reaches %v (%v), and not %v", end, err, moment.Unix())
		}
		return nil
	})
}
