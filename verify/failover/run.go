// The failover itself, and its judgement.

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

type options struct {
	sharing   string
	slots     int
	interrupt bool
}

type result struct {
	resumption              time.Duration
	extraBytes              int64
	leaderCPU, acceptorsCPU time.Duration
	recovered               int // of the slots that were in flight
}

type failover struct {
	*cluster.Cluster
	options
	logf    func(string, ...any)
	records records
	clients []*clientv3.Client
}

// run keeps the cluster's folder after a failure, and the error names it.
func run(o options, logf func(string, ...any)) (r result, err error) {
	c, err := cluster.Start(cluster.Options{Sharing: o.sharing, Tuning: wideWindow})
	if err != nil {
		return r, err
	}
	f := &failover{Cluster: c, options: o, logf: logf, records: records{acknowledged: map[int]int64{}}}
	defer func() {
		f.hangUp()
		c.Stop()
		switch cause := recover().(type) {
		case nil:
			err = os.RemoveAll(c.Dir)
		case failure:
			err = fmt.Errorf("%w; logs and data are kept in %s", cause, c.Dir)
		default:
			panic(cause)
		}
	}()

	leader, heirs := f.stage()
	killedAt := time.Now()
	f.kill(leader)
	chosen := f.verifyStage()
	if o.interrupt {
		f.recoverHalfway(heirs[0], chosen)
		killedAt = time.Now()
		f.kill(heirs[0])
	}
	r = f.resume(heirs[1], killedAt)
	r.recovered = f.details(heirs[1]).Committed - chosen
	logf("%s committed %d more slots; %d writes had been acknowledged", heirs[1], r.recovered, len(f.records.acknowledged))
	f.judge(heirs[1])
	return r, nil
}

// recoverHalfway lets the heir rebuild every slot in flight. Acceptors 1 to 3 accept them again
// under its ballot, with a dealing of its own on top, but its slow links keep it from committing.
func (f *failover) recoverHalfway(heir *cluster.Node, chosen int) {
	acceptors := f.Acceptors()
	f.Rejoin(cluster.Nodes{heir}, acceptors[:5])
	// Any slower, and it would lose those sessions and say so, which would hasten the next election.
	f.Throttle(cluster.Nodes{heir}, acceptors[3:5], 4*f.trickle())
	f.await("the heir to propose again", func(all map[string]cluster.Details) bool {
		end := all[heir.Name].Committed + all[heir.Name].InFlight
		return all[acceptors[0].Name].End == end && all[acceptors[4].Name].End > chosen
	})
	inFlight := f.details(heir).InFlight
	f.logf("%s has rebuilt them, and has %d slots in flight", heir, inFlight)
	require(inFlight > f.slots/2, "it is no longer in mid-recovery")
}

// resume gives the heir its links back, and measures until it has saved a write.
func (f *failover) resume(heir *cluster.Node, killedAt time.Time) result {
	f.Rejoin(cluster.Nodes{heir}, f.Nodes)
	before, acceptorsBefore := checked(heir.Usage()), f.acceptorsCPU()
	ctx, cancel := context.WithTimeout(context.Background(), cluster.Patience)
	defer cancel()
	must(f.records.put(ctx, f.connect(heir), f.records.next()))
	resumption, after := time.Since(killedAt), checked(heir.Usage())
	return result{
		resumption:   resumption,
		extraBytes:   after.PeakBytes - before.ResidentBytes,
		leaderCPU:    after.CPU - before.CPU,
		acceptorsCPU: f.acceptorsCPU() - acceptorsBefore,
	}
}

// judge reads everything from the new leader. Then a keeper with an empty disk must find the very
// same in acceptors 3 to 7, of which only one had all the slots before.
func (f *failover) judge(leader *cluster.Node) {
	f.hangUp()
	found := f.records.readBack(f.connect(leader))
	must(f.AwaitInService(f.Acceptors().And(leader)))
	f.Keepers().And(f.Acceptors()[:2]...).Kill()
	must(cluster.Nodes{leader}.Wipe())
	f.enthrone(leader, f.Acceptors()[2:])
	require(maps.Equal(found, f.records.readBack(f.connect(leader))), "the acceptors hold other records than the leader did")
	f.logf("%d records read back from the leader, and again from the acceptors alone", len(found))
}

func (f *failover) acceptorsCPU() (total time.Duration) {
	for _, acceptor := range f.Acceptors() {
		total += checked(acceptor.Usage()).CPU
	}
	return total
}

func (f *failover) connect(keeper *cluster.Node) *clientv3.Client {
	client := checked(f.Client(keeper))
	f.clients = append(f.clients, client)
	return client
}

func (f *failover) hangUp() {
	for _, client := range f.clients {
		client.Close()
	}
	f.clients = nil
	f.records.senders.Wait()
}

// failure is the panic that ends a run early.
type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func checked[T any](value T, err error) T {
	must(err)
	return value
}

func require(holds bool, format string, args ...any) {
	if !holds {
		must(fmt.Errorf(format, args...))
	}
}
