package scenarios

import (
	"context"
	"errors"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// Two acceptors and a keeper go down before a third acceptor first starts, so they never hear that it holds anything.
func TestThreeWipedAcceptorsStopTheLogThoughOneJoinedLate(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	acceptors := c.Acceptors()
	stale, late := acceptors[4:6], acceptors[6]
	c.Nodes.Kill()
	must(t, errors.Join(c.ForgetBeginning(), c.Nodes.Wipe(), c.Nodes.Except(late).Start()))
	must(t, putPatiently(t, client, "chart", "old"))
	leader, err := c.Leader()
	must(t, err)
	behind := c.Keepers().Except(leader)[0]
	time.Sleep(1500 * time.Millisecond) // No slot is in flight.
	stale.And(behind).Kill()
	must(t, cluster.Nodes{late}.Start())
	must(t, putPatiently(t, client, "chart", "new"))

	c.Nodes.Kill()
	must(t, acceptors[2:4].And(late).Wipe())
	must(t, acceptors[2:].And(behind).Start())
	reader, err := c.Client(behind)
	must(t, err)
	defer reader.Close()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		got, err := reader.Get(ctx, "chart")
		if cancel(); err == nil {
			t.Fatal("the cluster guesses:", got.Kvs)
		}
	}
}

// A write waits for the vote of an acceptor that has yet to start. No other write follows to say that it has.
func TestALatecomerThatIsWipedAfterItsFirstVoteLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	acceptors := c.Acceptors()
	stale, late := acceptors[4:6], acceptors[6]
	c.Nodes.Kill()
	must(t, errors.Join(c.ForgetBeginning(), c.Nodes.Wipe(), c.Nodes.Except(late).Start()))
	must(t, putPatiently(t, client, "chart", "old"))
	leader, err := c.Leader()
	must(t, err)
	behind := c.Keepers().Except(leader)[0]
	writer, err := c.Client(leader)
	must(t, err)
	defer writer.Close()
	time.Sleep(1500 * time.Millisecond) // No slot is in flight.
	cluster.Nodes{behind}.Kill()
	stale.Freeze()
	outcome := make(chan error, 1)
	go func() { outcome <- putPatiently(t, writer, "chart", "new") }()
	time.Sleep(100 * time.Millisecond)
	must(t, cluster.Nodes{late}.Start())
	must(t, <-outcome)

	c.Nodes.Kill()
	must(t, acceptors[2:4].And(late).Wipe())
	must(t, acceptors.And(behind).Start())
	reader, err := c.Client(behind)
	must(t, err)
	defer reader.Close()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		got, err := reader.Get(ctx, "chart")
		if cancel(); err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "new") {
			t.Fatal("an acknowledged write is lost:", got.Kvs)
		}
	}
}
