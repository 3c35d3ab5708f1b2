package scenarios

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindlog/verify/cluster"
)

// What a keeper saves when it catches acceptor-5. The number is the member's id, a hash of that name.
const acceptor5Lied = `{"4149116300820491196": {"name": "acceptor-5", "offence": "missing-shares"}}`

// Two acceptors are declared lost while the one keeper that knows of a liar is down. That keeper
// returns, and the command objects. Nobody may then settle the doubtful write on the liar's word.
func TestADeclarationEndsAtEveryKeeperOnceALiarIsKnown(t *testing.T) {
	declareBeforeALiarIsKnown(t, true)
}

func TestADeclarationEndsOnceALiarIsKnownAfterTheCommandHasEnded(t *testing.T) {
	declareBeforeALiarIsKnown(t, false)
}

func declareBeforeALiarIsKnown(t *testing.T, commandWaits bool) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{})
	witness, others := c.Keepers()[2:], c.Keepers()[:2]
	lost, late := c.Acceptors()[:2], c.Acceptors()[6:]
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	put := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := client.Put(ctx, "patient/7/allergy", "penicillin")
		return err
	}
	awaitStatus := func(words string) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
			if status, _ := c.Command("status"); strings.Contains(status, words) {
				return
			} else if time.Since(began) > 20*time.Second {
				t.Fatalf("status does not say %q:\n%s", words, status)
			}
		}
	}

	// Of the acceptors that survive, only two hold the last write.
	must(t, put(cluster.Patience))
	c.Acceptors()[4:].Freeze()
	_ = put(time.Second)
	c.Nodes.Kill()
	c.HealAndReset()
	must(t, errors.Join(c.Keepers().And(lost...).Wipe(), c.Acceptors().Except(lost...).And(others...).Start()))
	awaitStatus("blindlog declare-lost")

	// Without a quorum, the declaration has no effect yet.
	late.Kill()
	objection, timeout := make(chan string, 1), "15s"
	if !commandWaits {
		timeout = "1s"
	}
	go func() {
		output, _ := c.Command("declare-lost", lost[0].Name, lost[1].Name, "--timeout", timeout)
		objection <- output
	}()
	if commandWaits {
		time.Sleep(3 * time.Second)
	} else if output := <-objection; !strings.Contains(output, "Declaring") {
		t.Fatalf("the command did not declare:\n%s", output)
	}
	must(t, os.MkdirAll(witness[0].Data(), 0o700))
	must(t, errors.Join(os.WriteFile(filepath.Join(witness[0].Data(), "liars.json"), []byte(acceptor5Lied), 0o600), witness.Start()))
	if !commandWaits {
		awaitStatus("acceptor-5 cannot be relied on")
	} else if output := <-objection; !strings.Contains(output, "Declaring") || !strings.Contains(output, "at acceptor-5 already count") {
		t.Fatalf("the command did not first declare and then object:\n%s", output)
	}

	// So that one of the others campaigns.
	witness.Kill()
	must(t, late.Start())
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if put(time.Second) == nil {
			t.Fatal("the cluster serves again under a declaration that a known liar has made unsafe")
		}
	}
}
