// What someone who holds an acceptor can get at.

package scenarios

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"blindlog/verify/cluster"
	"blindlog/verify/load"
	"blindlog/verify/trial"
)

func TestAcceptorsCertificateCannotActAsAClient(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		const key = load.KeyMark + "guarded"
		t.Put(t.Leader(), key, "genuine")
		acceptor, err := t.TLS(t.Zones("provider-a")[0].Name)
		t.Must(err)
		anonymous := &tls.Config{RootCAs: acceptor.RootCAs}

		attempts := make(chan error)
		for _, identity := range []*tls.Config{acceptor, anonymous} {
			for _, keeper := range t.Keepers() {
				go func() { attempts <- intrude(identity, keeper, key) }()
			}
		}
		for range 2 * len(t.Keepers()) {
			t.Must(<-attempts)
		}
		t.Insist(func(ctx context.Context) error {
			answer, err := t.ClientOf(t.Leader()).Get(ctx, key)
			t.Require(err != nil || string(answer.Kvs[0].Value) == "genuine", "an intruder changed a record")
			return err
		})
	})
}

func intrude(identity *tls.Config, keeper *cluster.Node, key string) error {
	client, err := cluster.Connect(identity, "https://"+keeper.Client)
	if err != nil {
		return err
	}
	defer client.Close()
	reading, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, readErr := client.Get(reading, key)
	writing, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if _, writeErr := client.Put(writing, key, "forged"); readErr == nil || writeErr == nil {
		return errors.New(keeper.Name + " served an intruder")
	}
	return nil
}

// Every trial ends with a search for keys and values. Here is its control: the same search finds
// them on the keepers. Acceptors are searched while the log is young, and again after one was refilled.
func TestNoKeyOrValueOnAnyAcceptor(t *testing.T) {
	inBothModes(t, nil, func(t *trial.Trial) {
		for _, mark := range []string{load.KeyMark, load.ValueMark} {
			t.Eventually(func() error {
				if len(t.Keepers().FilesHolding([]byte(mark))) == 0 {
					return errors.New("the search finds nothing even on the keepers")
				}
				return nil
			})
			found := t.Acceptors().FilesHolding([]byte(mark))
			t.Require(len(found) == 0, "%q can be read in %v", mark, found)
		}
		t.Survive(trial.Wipe, t.Zones("provider-a").And(t.Leader()))
	})
}
