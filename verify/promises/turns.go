package main

// What 0.4.0 added: gets in turns, stale reads, the feed of the trail, watches that share work,
// passes that overlap, slow keepers that shed clients, and links on demand.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
)

const (
	longTrail = "audit_bytes = \"2GiB\"\n"
	noCache   = "cache_bytes = \"64KiB\"\n"
	peakDisks = "history_bytes = \"256MiB\"\nlog_bytes_floor = \"512MiB\"\n"
)

// reconfigure returns once `apply` has succeeded. The edit may be made more than once.
func (r *run) reconfigure(edit func(string) string) {
	_, ok := await(6*patience, 0.2, func() bool {
		write(r.config(), edit(read(r.config())))
		_, ok := r.command(60, "apply", "--yes")
		if !ok {
			r.command(20, "fetch")
		}
		return ok
	})
	require(ok, "could not apply an edit")
}

func firstFew(list []string) string { return strings.Join(list[:min(len(list), 5)], "; ") }

// trailed holds the trail, and a feed whose command keeps being killed, against every saved write.
func trailed(script func(*run)) func(*run) {
	return func(r *run) {
		var feeds [][]byte
		var failures []string
		follow := func(lasting float64) {
			ctx, cancel := context.WithTimeout(context.Background(), seconds(lasting))
			defer cancel()
			command := exec.CommandContext(ctx, options.binary, "audit", "--config", r.config(), "--prefix", "k/", "--follow", "--cursor", r.dir+"/cursor")
			path, notes := r.dir+"/feed", new(strings.Builder)
			file := checked(os.Create(path))
			defer file.Close()
			command.Stdout, command.Stderr = file, notes
			if err := command.Run(); ctx.Err() == nil {
				r.note(&failures, "the feed ended by itself: %v: %s", err, notes)
				sleep(1)
			}
			text := checked(os.ReadFile(path))
			feeds = append(feeds, text[:bytes.LastIndexByte(text, '\n')+1])
		}
		stop := keepDoing(1, func(context.Context) { follow(2 + 12*rand.Float64()) })
		r.afterwards = append(r.afterwards, func() {
			stop()
			trail := r.trail("--prefix", "k/")
			// Every keeper has stored its calls by now, and the feed is five seconds behind.
			follow(8)
			for i := 0; i < 8 && (len(feeds[len(feeds)-1]) > 0 || bytes.Count(slices.Concat(feeds...), []byte("\n")) < len(trail)); i++ {
				follow(6)
			}
			var fed []auditLine
			for text := range bytes.Lines(slices.Concat(feeds...)) {
				fed = append(fed, auditLine{})
				must(json.Unmarshal(text, &fed[len(fed)-1]))
			}
			saved := map[change]bool{}
			for _, it := range r.load.calls {
				for _, key := range it.puts {
					if it.changed {
						saved[change{key, it.revision}] = true
					}
				}
			}
			for _, w := range r.load.watches {
				for _, event := range w.events {
					saved[change{event.key, event.mod}] = saved[change{event.key, event.mod}] || !event.dead
				}
			}
			for what, lines := range map[string][]auditLine{"trail": trail, "feed": fed} {
				var wrong []string
				times, puts, repeats := map[change]int{}, 0, 0
				for _, line := range lines {
					if at := (change{line.Key, line.Revision}); line.Outcome == "ok" && line.Action == "write" && line.Key < "k/a" {
						times[at]++
						if r.load.fullHistory && line.Method == "Put" && !saved[at] {
							wrong = append(wrong, fmt.Sprint("never saved: ", line))
						}
					}
				}
				for at, isPut := range saved {
					if !isPut {
						continue
					}
					puts, repeats = puts+1, repeats+max(0, times[at]-1)
					if times[at] == 0 || times[at] > 1 && what == "trail" {
						wrong = append(wrong, fmt.Sprint(at, " is there ", times[at], " times"))
					}
				}
				r.judge("S15", len(wrong) == 0 && puts > 0, "the %s has %d lines and %d repeats, and is wrong about %d of %d saved puts: %s", what, len(lines), repeats, len(wrong), puts, firstFew(wrong))
			}
			r.judge("S15", len(failures) == 0, "%d runs of the feed: %.1000s", len(feeds), firstFew(failures))
			output, ok := r.command(60, "audit", "--verify")
			r.judge("S15", ok, "%s", output)
		})
		script(r)
	}
}

// A namedGet has a user of its own, by which it is found in the trail.
type namedGet struct {
	auditLine
	start, end time.Duration
}

// judgeReads requires each get to be in the trail once. No keeper may have lost its disk or its power.
func (r *run) judgeReads(client string, gets []namedGet) {
	byUser, outcomes := map[string][]auditLine{}, map[string]int{}
	for _, line := range r.trail("--client", client) {
		line.Time, line.Action = time.Time{}, ""
		byUser[line.User] = append(byUser[line.User], line)
	}
	var wrong []string
	for _, get := range gets {
		if outcomes[get.Outcome]++; !slices.Equal(byUser[get.User], []auditLine{get.auditLine}) {
			wrong = append(wrong, fmt.Sprint(get, byUser[get.User]))
		}
	}
	r.judge("S16", len(wrong) == 0 && len(gets) > 0, "of the gets %v, the trail is wrong about %d: %s", outcomes, len(wrong), firstFew(wrong))
}

// A reader is a client whose gets join the record of all clients.
type reader struct {
	*run
	name        string
	connections map[*node]*grpc.ClientConn
	getsMu      sync.Mutex
	gets        []namedGet
}

func (r *run) newReader(name string) *reader {
	it := &reader{run: r, name: name, connections: map[*node]*grpc.ClientConn{}}
	for _, keeper := range r.keepers() {
		it.connections[keeper] = dial(tlsConfig(r.admin()+"/bundles/"+name+"/pki", "client"), keeper)
	}
	return it
}

type observedKV struct {
	pb.KVClient
	user   string
	header metadata.MD
	code   codes.Code
}

func (kv *observedKV) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	response, err := kv.KVClient.Range(metadata.AppendToOutgoingContext(ctx, "blindlog-user", kv.user), request, grpc.Header(&kv.header))
	kv.code = grpcstatus.Code(err)
	return response, err
}

// get dates a stale answer's call back by its stated age, so that the checker holds it to that.
func (c *reader) get(keeper *node, key string, serializable bool) {
	kv := &observedKV{KVClient: pb.NewKVClient(c.connections[keeper]), user: fmt.Sprint("dr.", c.load.ids.Add(1))}
	it := c.load.get(caller{&endpoint{keeper: keeper}, kv, time.Second}, only(key), &pb.RangeRequest{Serializable: serializable})
	get := namedGet{auditLine{Key: key, Method: "Range", Keeper: keeper.name, Client: c.name, User: kv.user, Revision: it.revision}, it.start, it.end}
	get.Outcome = map[codes.Code]string{codes.OK: "ok", codes.PermissionDenied: "denied"}[kv.code]
	if age := kv.header.Get("blindlog-stale-seconds"); len(age) > 0 && kv.code == codes.OK {
		if get.Outcome = "stale"; !serializable || c.name != "viewer" {
			c.load.violation(stale, "%s got a stale answer that it may not have: %v", c.name, it)
		}
		c.load.mu.Lock()
		it.start -= time.Duration(checked(strconv.Atoi(age[0]))) * time.Second
		c.load.mu.Unlock()
	}
	c.getsMu.Lock()
	defer c.getsMu.Unlock()
	if get.Outcome != "" {
		c.gets = append(c.gets, get)
	}
}

// keepGetting sends bursts of gets for the first three partitions.
func (c *reader) keepGetting(serializable func() bool) (stop func()) {
	var stops []func()
	for keeper := range c.connections {
		stops = append(stops, keepDoing(3, func(context.Context) {
			var burst sync.WaitGroup
			for range 1 + rand.IntN(8) {
				burst.Go(func() { c.get(keeper, register(rand.IntN(3), rand.IntN(registers)), serializable()) })
			}
			burst.Wait()
			sleep(0.1 * rand.Float64())
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (c *reader) count(holds func(namedGet) bool) (count int) {
	c.getsMu.Lock()
	defer c.getsMu.Unlock()
	for _, get := range c.gets {
		if holds(get) {
			count++
		}
	}
	return count
}

// guarded has a clinic that may always read partition 0, never 2, and 1 only now and then.
func guarded(script func(*run)) func(*run) {
	return func(r *run) {
		type period struct {
			from, to time.Duration
			outcome  string
		}
		var periods []period
		clinic := r.newReader("clinic")
		stopGetting := clinic.keepGetting(func() bool { return false })
		stopEditing := keepDoing(1, func(context.Context) {
			may := len(periods)%2 == 0
			r.reconfigure(func(text string) string {
				if text = strings.Replace(text, `"k/1/", `, "", 1); may {
					text = strings.Replace(text, `read = ["k/0/",`, `read = ["k/1/", "k/0/",`, 1)
				}
				return text
			})
			from := now()
			sleep(0.5 + 3*rand.Float64())
			periods = append(periods, period{from, now(), map[bool]string{true: "ok", false: "denied"}[may]})
		})
		script(r)
		stopEditing()
		stopGetting()
		wrong := clinic.count(func(get namedGet) bool { return get.Outcome == []string{"denied", "", "ok"}[partitionOf(get.Key)] })
		r.judge("S6", wrong == 0, "%d of %d gets went against rights that never changed", wrong, len(clinic.gets))
		within := 0
		wrong = clinic.count(func(get namedGet) bool {
			i := slices.IndexFunc(periods, func(it period) bool { return it.from < get.start && get.end < it.to })
			if i < 0 || partitionOf(get.Key) != 1 {
				return false
			}
			if within++; get.Outcome != periods[i].outcome {
				say("%v, in %v", get, periods[i])
			}
			return get.Outcome != periods[i].outcome
		})
		r.judge("S7", wrong == 0 && within > 0, "%d of %d gets went by former rights, over %d changes", wrong, within, len(periods))
		r.judgeReads("clinic", clinic.gets)
	}
}

func staleReads(r *run) {
	r.reconfigure(func(text string) string {
		return text + "\n[[client]]\nname = \"viewer\"\nread = [\"k/0/\", \"k/1/\", \"k/e/\"]\nstale_reads = true\n"
	})
	r.insist("S7", "cert", "issue", "viewer", "--config", r.config())
	viewer, clinic := r.newReader("viewer"), r.newReader("clinic")
	stopViewer, stopClinic := viewer.keepGetting(func() bool { return rand.IntN(8) > 0 }), clinic.keepGetting(coin)
	sleep(2)
	answersAt := func(keeper *node, since time.Duration, outcomes ...string) int {
		return viewer.count(func(get namedGet) bool {
			return get.Keeper == keeper.name && get.start > since && slices.Contains(outcomes, get.Outcome)
		})
	}
	for trial := range 8 {
		keeper := r.leader()
		if coin() {
			keeper = r.keepers().except(keeper).any()
		}
		switch trial % 4 {
		case 0:
			fault("three acceptors %s, and the keepers cut from each other", r.crash(r.acceptors().pick(3)...))
			r.cut(r.keepers(), r.keepers())
		case 1:
			fault("%s is paused, and wakes cut off", keeper)
			r.pause(keeper)
			r.cut(nodes{keeper}, r.all())
			sleep(4)
			r.resume(keeper)
		case 2:
			fault("%s hears the others 3 s late, and then not at all", keeper)
			r.delay(r.all(), nodes{keeper}, 3*time.Second)
			sleep(5)
			r.cut(nodes{keeper}, r.all())
		case 3:
			fault("%s is cut off", keeper)
			r.cut(nodes{keeper}, r.all())
		}
		since := now()
		sleep(6)
		say("%s gave %d stale answers", keeper, answersAt(keeper, since, "stale"))
		if trial%4 == 3 {
			fault("%s restarts", keeper)
			r.kill(keeper)
			since = now()
			r.start(keeper)
			sleep(5)
			r.judge("L22", answersAt(keeper, since, "stale", "ok") == 0, "%s, restarted while cut off, gives no answer", keeper)
		}
		r.settle()
		sleep(1)
	}

	// A command may succeed only if no keeper goes on answering by what was before it.
	seen := func(keeper *node) int64 {
		response, err := withTimeout(func(ctx context.Context) (*pb.RangeResponse, error) {
			return pb.NewKVClient(viewer.connections[keeper]).Range(ctx, &pb.RangeRequest{Key: []byte("k/e/1"), Serializable: true})
		})
		say("at %s the viewer gets %d records: %v", keeper, len(response.GetKvs()), err)
		return int64(len(response.GetKvs()))
	}
	for _, it := range []struct {
		promise string
		args    []string
	}{{"S14", []string{"erase", "--prefix", "k/e/", "--yes", "--no-wait"}}, {"S7", []string{"cert", "revoke", "viewer"}}} {
		r.load.insistOn(do(putOp("k/e/1", value(0, 2000))))
		sleep(2)
		away := r.keepers().any()
		fault("%s is cut from the other nodes during %v", away, it.args)
		r.cut(nodes{away}, r.all())
		r.serves(patience, r.keepers().except(away))
		sleep(4)
		output, ok := r.command(90, it.args...)
		shown := seen(away)
		r.judge(it.promise, ok && shown == 0 || !ok && strings.Contains(output, away.name), "it succeeds: %v, and %s shows %d: %s", ok, away, shown, output)
		r.settle()
		sleep(1)
		fault("the keepers are cut off")
		r.cut(r.keepers(), r.all())
		sleep(5)
		for _, keeper := range r.keepers() {
			r.judge(it.promise, seen(keeper) == 0, "in the next outage, at %s", keeper)
		}
		r.settle()
	}
	stopViewer()
	stopClinic()
	beyond := viewer.count(func(get namedGet) bool { return partitionOf(get.Key) == 2 && get.Outcome != "denied" })
	beyond += clinic.count(func(get namedGet) bool { return partitionOf(get.Key) != 0 && get.Outcome != "denied" })
	r.judge("S6", beyond == 0, "%d answers beyond a client's rights", beyond)
	require(viewer.count(func(get namedGet) bool { return get.Outcome == "stale" }) > 0, "no answer was stale")
	// A revoked certificate is turned away before its message is read, so those events name no key.
	r.judgeReads("viewer", slices.DeleteFunc(viewer.gets, func(get namedGet) bool { return get.Outcome == "denied" }))
	r.judgeReads("clinic", clinic.gets)
}

// crowdWatching asks for many watches on one call, from different revisions, and holds each
// against its partition's watcher.
func crowdWatching(script func(*run)) func(*run) {
	return func(r *run) {
		type narrow struct {
			watch
			keys span
		}
		var mu sync.Mutex
		var all []*narrow
		l := r.load
		stop := keepDoing(3, func(context.Context) {
			if l.noWatching.Load() {
				sleep(0.1)
				return
			}
			p := rand.IntN(partitions)
			atAnyKeeper(l, func(ctx context.Context, to *grpc.ClientConn) (*pb.WatchResponse, error) {
				stream, err := pb.NewWatchClient(to).Watch(ctx)
				if err != nil {
					return nil, err
				}
				var mine []*narrow
				latest := l.latest[p].Load()
				for id := range 5 + rand.Int64N(20) {
					i, from := rand.IntN(registers), max(1, latest+3-rand.Int64N(1<<rand.IntN(10)))
					s := []span{only(register(p, i)), only(register(p, i)), {register(p, i), register(p, i+3)}, {prefix(p) + "n", prefix(p) + "o"}}[rand.IntN(4)]
					request := watchRequest(s, from, false)
					request.GetCreateRequest().Key, request.GetCreateRequest().RangeEnd = s.bounds()
					request.GetCreateRequest().WatchId = id + 1
					mine = append(mine, &narrow{watch{partition: p, from: from, to: from - 1}, s})
					_ = stream.Send(request) // Recv tells of any failure
				}
				defer func() { mu.Lock(); all = append(all, mine...); mu.Unlock() }()
				for live := map[int64]*narrow{}; ; {
					response, err := stream.Recv()
					if err != nil {
						return nil, err
					}
					switch id := response.WatchId; {
					case response.Canceled:
						delete(live, id)
					case response.Created:
						live[id] = mine[id-1]
					case len(response.Events) == 0:
						for other, w := range live {
							if id == other || id == -1 && len(live) == len(mine) {
								w.to = max(w.to, response.Header.Revision)
							}
						}
					default:
						for _, event := range response.Events {
							seen := l.record(event.Kv, event.Type == mvccpb.DELETE)
							if seen.dead = event.Type == mvccpb.DELETE; seen.mod <= mine[id-1].to {
								l.violation(watchWrong, "%v came to one of many watches that had reached %d", seen, mine[id-1].to)
							}
							mine[id-1].events = append(mine[id-1].events, seen)
						}
						mine[id-1].to = response.Events[len(response.Events)-1].Kv.ModRevision
					}
					if len(live) == len(mine) && rand.IntN(50) == 0 {
						_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
					}
				}
			})
		})
		r.afterwards = append(r.afterwards, func() {
			var wrong []string
			compared, events := 0, 0
			for _, w := range all {
				i := slices.IndexFunc(l.watches, func(it *watch) bool { return it.partition == w.partition && it.from <= w.from && w.to <= it.to })
				if i < 0 {
					continue
				}
				var right []record
				for _, event := range l.watches[i].events {
					if w.from <= event.mod && event.mod <= w.to && w.keys.holds(event.key) {
						right = append(right, event)
					}
				}
				if compared, events = compared+1, events+len(right); !slices.Equal(right, w.events) {
					wrong = append(wrong, fmt.Sprintf("%q from %d to %d has %d events, in place of %d", w.keys, w.from, w.to, len(w.events), len(right)))
				}
			}
			r.judge("W1", len(wrong) == 0 && events > 0, "%d of %d watches, with %d events, are wrong: %s", len(wrong), compared, events, firstFew(wrong))
		})
		defer stop()
		script(r)
	}
}

// Erasures and `redeal` keep passes running, while small and large records are overwritten.
func passes(r *run) {
	r.load.rate.Store(1000)
	r.load.inserts.Store(300)
	sleep(10)
	r.load.inserts.Store(20)
	stop := keepDoing(3, func(context.Context) {
		if e := r.load.anyEndpoint(); e != nil {
			r.load.put(e.caller(), r.load.oldKey(register(0, 0)), r.load.valueSize(), false)
		}
		sleep(0.005)
	})
	for trial := range 12 {
		if trial%4 == 0 {
			r.command(3, "redeal")
		}
		sleep(4 * random.Float64())
		if trial%3 == 2 {
			fault("all lose power")
			r.powerOff(r.all()...)
		} else {
			pair := nodes{r.leader(), r.acceptors().any()}
			fault("%v %s", pair, r.crash(pair...))
			sleep(2 * random.Float64())
		}
		r.settle()
	}
	stop()
	r.load.rate.Store(usualRate)
	r.rebuild()
}

// etcd's stock client sends a write again when a slow keeper refuses it.
func shedding(r *run) {
	var endpoints []string
	for _, keeper := range r.keepers() {
		endpoints = append(endpoints, "https://"+clientAddress(keeper.host))
	}
	var stocks []pb.KVClient
	var refusals atomic.Int64
	counting := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, to *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, to, options...)
		if strings.Contains(fmt.Sprint(err), "there is no connection available") {
			refusals.Add(1)
		}
		return err
	})
	for i := range 6 { // the last three know one keeper each
		known := endpoints
		if i >= 3 {
			known = endpoints[i-3 : i-2]
		}
		client := checked(clientv3.New(clientv3.Config{Endpoints: known, TLS: r.clientTLS(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{counting}}))
		stocks = append(stocks, clientv3.RetryKVClient(client))
	}
	stop := keepDoing(60, func(context.Context) {
		r.load.anyRequest(caller{&endpoint{}, stocks[rand.IntN(len(stocks))], 5 * time.Second})
		sleep(0.05)
	})
	for trial := range 8 {
		slow := r.keepers().any()
		fault("%s %s", slow, []string{"keeps standing still", "syncs in 400 ms"}[trial%2])
		slow.set(syncMicros, int64(trial%2*400_000))
		for since := now(); now()-since < 9*time.Second; sleep(0.15) {
			if trial%2 == 0 {
				r.pause(slow)
				sleep(0.25)
				r.resume(slow)
			}
		}
		if trial%4 >= 2 {
			victim := nodes{r.leader(), slow}.any()
			fault("%s is killed", victim)
			r.kill(victim)
		}
		r.settle()
		sleep(4)
	}
	stop()
	say("the stock clients were refused %d times", refusals.Load())
	if refusals.Load() == 0 {
		r.unjudged("no keeper shed a client")
	}
}

// Nine keepers hold three shards. Leaders change while the links between the shards have lapsed.
func onDemand(r *run) {
	for _, like := range r.keepers() {
		r.addSpare(r.addSpare(like))
	}
	r.insist("H4", "rebalance", "--config", r.config())
	r.settle()
	for trial := range 3 {
		resume := r.quiesce()
		r.load.noWatching.Store(true)
		sleep(25)
		leader := r.leader()
		fault("%s is %s after a pause in all calls", leader, []string{"cut off", "paused", "powered off"}[trial])
		[]func(){func() { r.cut(nodes{leader}, r.all()) }, func() { r.pause(leader) }, func() { r.powerOff(leader) }}[trial]()
		sleep(3 * random.Float64())
		r.load.noWatching.Store(false)
		resume()
		r.mustServe("A1", r.keepers().except(leader), "beside %s", leader)
		r.settle()
		keeperFaults(12, true)(r)
	}
}

// `bench` offers the peak load beside the recorded clients, checks its own answers, and reads all back.
func peak(r *run) {
	bench := inBackground("bench", "--config", r.config(), "--load", fmt.Sprint(options.records), "--rate", fmt.Sprint(options.writes*3/2),
		"--duration", "150s", "--mix", "overwrite=64,cas=3,read=28,recent=5", "--connections", fmt.Sprint(max(30, options.writes*3/400)), "--read-back")
	sleep(15)
	for trial, since := 0, now(); now()-since < 125*time.Second && trial < 16; trial++ { // so at most two acceptors are wiped
		leader, acceptors := r.leader(), r.acceptors().pick(2)
		standby := r.keepers().except(leader).any()
		pair := []nodes{{leader, acceptors[0]}, acceptors, {leader}, {leader, standby}, {standby, acceptors[0]}, {leader}}[trial%6]
		fault("%v %s", pair, []string{"killed", "killed", "paused", "killed", "wiped", "killed"}[trial%6])
		[]func(...*node){r.kill, r.kill, r.pause, r.kill, r.wipe, r.kill}[trial%6](pair...)
		sleep(1.5 + random.Float64())
		r.heal()
		r.start(r.all()...)
		r.mustServe("A5", r.keepers(), "after that")
		await(5, 0.5, r.whole) // which an overloaded cluster is not
		sleep(3)
	}
	_, hasEnded := await(120, 0.5, bench.hasEnded)
	hadFailed := bench.kill()
	r.judge("G5", hasEnded && !hadFailed, "bench ended: %v, and failed: %v. Its report is in the timeline", hasEnded, hadFailed)
}
