// Package custody takes backups, erases patients and reads the audit trail while a trial's faults
// go on, and holds each against what the clients recorded.
package custody

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/history"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

// A restore may lack the writes that were acknowledged this shortly before its time.
const restoreSlack = time.Second

// Backup follows the cluster through the faults, and is itself killed after some. New clusters are
// then restored from it: as of its end, and as of a time during each fault.
//
// The backup may refuse a time at which it had fallen behind the history. It must restore `timesAtLeast`.
func Backup(t *trial.Trial, faults int, fault func(*trial.Trial), timesAtLeast int) {
	v := vault{t, filepath.Join(t.Dir, "vault"), "--key-file=" + filepath.Join(t.Dir, "vault.key")}
	succeed(t, t.Cluster, "backup", "--to", v.place, v.key)
	follower := v.follow()
	defer func() { _ = follower.Process.Kill() }()
	var moments []time.Time
	for range faults {
		began := time.Now()
		fault(t)
		moments = append(moments, began.Add(time.Duration(t.Random.Int64N(int64(time.Since(began))))))
		if t.Random.IntN(3) == 0 {
			v.kill(follower)
			follower = v.follow()
		}
	}
	v.kill(follower)
	end := t.Load.Now()
	succeed(t, t.Cluster, "backup", "--to", v.place, v.key)
	t.Must(v.restore(end, t.Load.Now()))

	restored := 0
	for _, moment := range moments {
		at := t.Load.At(moment)
		if err := v.restore(at-restoreSlack, at, "--at", moment.Format(time.RFC3339Nano)); err == nil {
			restored++
		} else {
			t.Note("%v", err)
			t.Require(strings.Contains(err.Error(), v.place+" cannot restore"), "%w", err)
		}
	}
	t.Require(restored >= timesAtLeast, "the backup restored only %d times of %d", restored, len(moments))
	t.Must(v.leaks())
}

type vault struct {
	t          *trial.Trial
	place, key string
}

func (v vault) follow() *exec.Cmd {
	log, err := os.OpenFile(v.place+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	v.t.Must(err)
	defer log.Close()
	follower := command(context.Background(), v.t.Cluster, "backup", "--follow", "--to", v.place, v.key)
	follower.Stdout, follower.Stderr = log, log
	v.t.Must(follower.Start())
	return follower
}

func (v vault) kill(follower *exec.Cmd) {
	v.t.Note("kill the backup")
	v.t.Must(follower.Process.Kill())
	err := follower.Wait()
	v.t.Require(fmt.Sprint(err) == "signal: killed", "the backup had ended by itself (%v); see %s.log", err, v.place)
}

// restore fills a new cluster, which must then hold what the old one held between the two times.
func (v vault) restore(from, until time.Duration, flags ...string) error {
	t := v.t
	fresh, err := cluster.Start(cluster.Options{Sharing: t.Sharing, Shards: 1 + t.Random.IntN(2)})
	t.Must(err)
	defer os.RemoveAll(fresh.Dir)
	defer fresh.Stop()
	t.Note("restoring %v", flags)
	if _, err := run(fresh, append([]string{"restore", "--from", v.place, v.key}, flags...)...); err != nil {
		return err
	}
	client, err := fresh.Client()
	t.Must(err)
	defer client.Close()
	copied, err := t.Load.ReadCopy(client, cluster.Patience)
	t.Must(err)
	t.Count(trial.Report{Restores: 1})
	t.Finally(func() error { return history.CheckCopy(t.Load.History(), copied, from, until, t.Dir) })
	return nil
}

func (v vault) leaks() error {
	return filepath.WalkDir(v.place, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(load.KeyMark)) || bytes.Contains(content, []byte(load.ValueMark)) {
			return fmt.Errorf("a key or a value can be read in %s", path)
		}
		return err
	})
}
