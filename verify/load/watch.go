// Watchers beside the load, and their record. Each server has two. One stays with it and watches
// every folder, leaving it to the stock client to resume. The other watches one busy folder at a
// time, and carries that watch from server to server.

package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/history"
)

const (
	stayPerServer    = 700 * time.Millisecond
	serversPerFolder = 4
	progressInterval = 250 * time.Millisecond
)

// Watchers are the running watchers and their record.
type Watchers struct {
	load    *Load
	servers []clientv3.Watcher
	stop    context.CancelFunc
	running sync.WaitGroup

	mutex   sync.Mutex
	watches []*history.Watch
	current map[string]*history.Watch // by watcher
}

// Watch starts the watchers. The servers are the load's.
func (l *Load) Watch(servers []clientv3.Watcher) *Watchers {
	ctx, stop := context.WithCancel(context.Background())
	w := &Watchers{load: l, servers: servers, stop: stop, current: map[string]*history.Watch{}}
	for server := range servers {
		stayer, roamer := stayerAt(server), fmt.Sprint("roaming watcher ", server)
		w.open(stayer, history.AllFolders) // so that it is waited for even before it runs
		w.running.Go(func() { w.stay(ctx, stayer, server) })
		w.running.Go(func() { w.roam(clientv3.WithRequireLeader(ctx), roamer, server) })
	}
	return w
}

func stayerAt(server int) string { return fmt.Sprint("the watcher at server ", server) }

// Stop ends the watchers.
func (w *Watchers) Stop() {
	w.stop()
	w.running.Wait()
}

// History has every watch that was created, as it stands now.
func (w *Watchers) History() (watches []*history.Watch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watch := range w.watches {
		watches = append(watches, new(*watch))
	}
	return watches
}

// AwaitCaughtUp waits until each watcher has been told all up to its shard's last answer so far.
// Only one that stays at an absent server is excused.
func (w *Watchers) AwaitCaughtUp(patience time.Duration, absent ...int) error {
	goals := map[uint64]int64{}
	for _, o := range w.load.History() {
		if o.Outcome == history.Answered {
			goals[o.Shard] = o.Revision
		}
	}
	caughtUp := map[string]bool{}
	for _, server := range absent {
		caughtUp[stayerAt(server)] = true
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(5 * time.Millisecond) {
		var behind error
		w.mutex.Lock()
		for name, watch := range w.current {
			caughtUp[name] = caughtUp[name] || watch.Created > 0 && watch.Through() >= goals[watch.Shard]
			if !caughtUp[name] {
				behind = fmt.Errorf("after %v, %s was still at revision %d in %v", patience, name, watch.Through(), watch)
			}
		}
		w.mutex.Unlock()
		if behind == nil || time.Now().After(deadline) {
			return behind
		}
	}
}

func (w *Watchers) stay(ctx context.Context, name string, server int) {
	for ; ctx.Err() == nil; time.Sleep(pauseAfterFailure) {
		if err := w.listen(ctx, server, w.open(name, history.AllFolders)); err != nil && strings.Contains(err.Error(), "spans") {
			// The cluster has several shards, so only single folders can be watched.
			w.mutex.Lock()
			defer w.mutex.Unlock()
			delete(w.current, name)
			return
		}
	}
}

func (w *Watchers) roam(ctx context.Context, name string, server int) {
	for ctx.Err() == nil {
		watch := w.open(name, w.load.busyFolder())
		for stays := 0; stays < serversPerFolder && !watch.Compacted && ctx.Err() == nil; stays++ {
			stay, leave := context.WithTimeout(ctx, stayPerServer)
			if err := w.listen(stay, server, watch); err != nil {
				time.Sleep(pauseAfterFailure)
			}
			leave()
			server = (server + 1) % len(w.servers)
		}
	}
}

func (w *Watchers) open(watcher string, folder int) *history.Watch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.current[watcher] = &history.Watch{Folder: folder, Opened: w.load.Now()}
	return w.current[watcher]
}

// listen creates or resumes the watch at one server, and records what it is told until it ends.
func (w *Watchers) listen(ctx context.Context, server int, watch *history.Watch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key, end := prefix(watch.Folder), clientv3.GetPrefixRangeEnd(prefix(watch.Folder))
	if watch.Folder == history.AllFolders {
		key, end = prefix(0), KeyMark+":" // the digits end there
	}
	options := []clientv3.OpOption{clientv3.WithRange(end), clientv3.WithPrevKV(), clientv3.WithCreatedNotify()}
	if watch.Created > 0 {
		options = append(options, clientv3.WithRev(max(watch.Created, watch.Through())+1))
	}
	responses := w.servers[server].Watch(ctx, key, options...)
	w.running.Go(func() {
		for time.Sleep(progressInterval); ctx.Err() == nil; time.Sleep(progressInterval) {
			_ = w.servers[server].RequestProgress(ctx) // if it is lost, so is the watch
		}
	})
	for response := range responses {
		told := history.Response{Server: server, Progress: response.Header.Revision}
		for _, event := range response.Events {
			recorded, err := recordEvent(event)
			if told.Events = append(told.Events, recorded); err != nil {
				told.Garbled = err.Error()
			}
		}
		w.mutex.Lock()
		switch {
		case response.Err() != nil:
			watch.Compacted = response.CompactRevision != 0
		case !response.Created:
			watch.Responses = append(watch.Responses, told)
		case watch.Created == 0:
			watch.Shard, watch.Created = response.Header.ClusterId, response.Header.Revision
			w.watches = append(w.watches, watch)
		}
		w.mutex.Unlock()
		if response.Err() != nil {
			return response.Err()
		}
	}
	return nil
}

// busyFolder is the one that was last written to.
func (l *Load) busyFolder() int {
	for _, o := range slices.Backward(l.History()) {
		if o.Writes() {
			return o.Folder
		}
	}
	return 0
}

func recordEvent(event *clientv3.Event) (e history.Event, err error) {
	_, err = fmt.Sscanf(string(event.Kv.Key), KeyMark+"%d/%d", &e.Folder, &e.Key)
	if err != nil || e.Key < 0 || e.Key >= history.FolderKeys {
		return history.Event{}, fmt.Errorf("the unexpected key %q", event.Kv.Key)
	}
	record := func(kv *mvccpb.KeyValue) history.Record {
		value, intact := identify(kv.Value)
		if !intact {
			err = errors.Join(err, fmt.Errorf("%d wrong bytes under %q", len(kv.Value), kv.Key))
		}
		return history.Record{Value: value, Version: kv.Version, Revision: kv.ModRevision}
	}
	if e.Revision = event.Kv.ModRevision; event.Type == mvccpb.PUT {
		e.Record = record(event.Kv)
	}
	if event.PrevKv != nil {
		previous := record(event.PrevKv)
		e.Previous = &previous
	}
	return e, err
}
