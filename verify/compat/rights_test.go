// Who may do what, as a stock client finds it.

package compat

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	v3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/cluster"
)

// Every key in this file contains it, and no log may.
const secret = "zq7"

type table = map[string]any

func TestRights(t *testing.T) {
	c := cluster.ForTest(t, cluster.Options{})
	const r, w, rw, none = secret + "/r/", secret + "/w/", secret + "/rw/", secret + "/none/"
	admin := table{"name": "client", "read": []string{""}, "write": []string{""}, "admin": true}
	const p, labs = secret + "/p/", secret + "/p/*/lab/"
	ward := table{"name": "ward", "read": []string{r, rw, labs}, "write": []string{w, rw}, "put": []string{labs}}
	admit(t, c, admin, ward)
	client := enrol(t, c, "ward")
	await(t, client, v3.OpGet(r), nil)

	when := func(compare v3.Cmp) v3.Op { return v3.OpTxn([]v3.Cmp{compare}, nil, nil) }
	exists := func(key string) v3.Cmp { return v3.Compare(v3.Version(key), ">", 0) }
	for name, step := range map[string]struct {
		op      v3.Op
		allowed bool
	}{
		"get":                       {v3.OpGet(r + "1"), true},
		"get a prefix":              {v3.OpGet(r, v3.WithPrefix()), true},
		"get what it only writes":   {v3.OpGet(w + "1"), false},
		"count past the prefix":     {v3.OpGet(r, v3.WithRange(secret+"/r1"), v3.WithCountOnly()), false},
		"get across a gap":          {v3.OpGet(r, v3.WithRange(rw+"1")), false},
		"get to the end":            {v3.OpGet(rw, v3.WithFromKey()), false},
		"get everything":            {v3.OpGet("", v3.WithPrefix()), false},
		"put":                       {v3.OpPut(w+"1", "v"), true},
		"put what it only reads":    {v3.OpPut(r+"1", "v"), false},
		"swap":                      {v3.OpPut(rw+"1", "v", v3.WithPrevKV()), true},
		"swap what it only writes":  {v3.OpPut(w+"1", "v", v3.WithPrevKV()), false},
		"delete a prefix":           {v3.OpDelete(w, v3.WithPrefix()), true},
		"delete to the end":         {v3.OpDelete(w, v3.WithFromKey()), false},
		"delete what it only reads": {v3.OpDelete(r + "1"), false},
		"take what it only writes":  {v3.OpDelete(w+"1", v3.WithPrevKV()), false},
		"compare":                   {when(exists(r + "1")), true},
		"compare elsewhere":         {when(exists(w + "1")), false},
		"compare past the prefix":   {when(exists(r).WithRange(w)), false},
		"get one patient's part":    {v3.OpGet(p+"7/lab/", v3.WithPrefix()), true},
		"get another part":          {v3.OpGet(p + "7/notes/lab/1"), false},
		"get across patients":       {v3.OpGet(p+"7/lab/", v3.WithRange(p+"8/lab0")), false},
		"put where it only puts":    {v3.OpPut(p+"7/lab/1", "v"), true},
		"delete where it only puts": {v3.OpDelete(p + "7/lab/1"), false},
		"lease where it only puts":  {v3.OpPut(p+"7/lab/1", "v", v3.WithLease(1)), false},
	} {
		// Alone, and in a branch that never runs of a nested transaction.
		hidden := v3.OpTxn(nil, []v3.Op{v3.OpTxn(nil, nil, []v3.Op{step.op})}, nil)
		for _, op := range []v3.Op{step.op, hidden} {
			if _, err := client.Do(bounded(t), op); step.allowed && err != nil || !step.allowed && !denied(err) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	// A put that names no lease takes its key off the one that it has.
	owner, err := c.Client(c.Keepers()...)
	if err != nil {
		t.Fatal(err)
	}
	defer owner.Close()
	const leased = p + "8/lab/1"
	lease, err := owner.Grant(bounded(t), 600)
	if err != nil {
		t.Fatal(err)
	}
	await(t, owner, v3.OpPut(leased, "v", v3.WithLease(lease.ID)), nil)
	for _, detach := range []v3.Op{v3.OpPut(leased, "w"), v3.OpTxn(nil, []v3.Op{v3.OpPut(rw+"half", "v"), v3.OpPut(leased, "w")}, nil)} {
		if _, err := client.Do(bounded(t), detach); !denied(err) {
			t.Errorf("end a key's lease where it only puts: %v", err)
		}
	}
	await(t, client, v3.OpPut(leased, "w", v3.WithIgnoreLease()), nil)
	await(t, owner, v3.OpPut(rw+"leased", "v", v3.WithLease(lease.ID)), nil)
	await(t, client, v3.OpPut(rw+"leased", "w"), nil)

	half := v3.OpTxn(nil, []v3.Op{v3.OpPut(rw+"half", "v"), v3.OpPut(none, "v")}, nil)
	await(t, client, half, rpctypes.ErrPermissionDenied)
	if got, err := client.Get(bounded(t), rw+"half"); err != nil || got.Count != 0 {
		t.Errorf("half of a refused transaction: %v, %v", got, err)
	}
	if _, err := client.Compact(bounded(t), 1); !denied(err) {
		t.Errorf("compact: %v", err)
	}
	if _, err := client.Status(bounded(t), client.Endpoints()[0]); !denied(err) {
		t.Errorf("status: %v", err)
	}
	if _, err := client.MemberList(bounded(t)); err != nil {
		t.Errorf("member list: %v", err)
	}

	if refused := <-client.Watch(bounded(t), w, v3.WithPrefix()); !refused.Canceled {
		t.Errorf("watch what it only writes: %v", refused)
	}
	watching := bounded(t)
	watch := client.Watch(watching, rw, v3.WithPrefix(), v3.WithCreatedNotify())
	if created := <-watch; !created.Created || created.Canceled {
		t.Errorf("watch: %v", created)
	}

	if err := client.ActiveConnection().Invoke(bounded(t), "/etcdserverpb.Loader/Load", &pb.StatusRequest{}, &pb.StatusRequest{}); !errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied) {
		t.Errorf("a client that is no administrator asked about a load, and got %v", err)
	}

	// From here on, the connection stays open.
	ward["read"] = []string{none}
	admit(t, c, admin, ward)
	await(t, client, v3.OpGet(r), rpctypes.ErrPermissionDenied)
	await(t, client, v3.OpGet(none), nil)
	await(t, client, v3.OpPut(rw+"unseen", "v"), nil)
	// The stock client closes the channel of a watch that the server cancels.
	if next, open := <-watch; open || watching.Err() != nil {
		t.Errorf("a watch outlived its right: %v", next)
	}

	renewed := enrol(t, c, "ward")
	command(t, c, "cert", "revoke", "--earlier", "ward")
	await(t, client, v3.OpGet(none), rpctypes.ErrPermissionDenied)
	await(t, renewed, v3.OpGet(none), nil)

	admit(t, c, admin)
	await(t, renewed, v3.OpGet(none), rpctypes.ErrPermissionDenied)

	began := time.Now()
	before := refusalsLogged(t, c)
	for range 200 {
		await(t, renewed, v3.OpGet(none), rpctypes.ErrPermissionDenied)
	}
	if more := refusalsLogged(t, c) - before; before == 0 || more > 1+int(time.Since(began).Seconds()) {
		t.Errorf("%d refusals were logged, and then %d more", before, more)
	}
}

func denied(err error) bool { return errors.Is(err, rpctypes.ErrPermissionDenied) }

// await repeats a request until it has the outcome wanted.
func await(t *testing.T, client *v3.Client, op v3.Op, wanted error) {
	t.Helper()
	for ctx := bounded(t); ; time.Sleep(50 * time.Millisecond) {
		if _, err := client.Do(ctx, op); errors.Is(err, wanted) {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("wanted %v, and got %v", wanted, err)
		}
	}
}

// enrol issues a certificate, and connects with it to one keeper.
func enrol(t *testing.T, c *cluster.Cluster, name string) *v3.Client {
	command(t, c, "cert", "issue", name)
	identity, err := c.TLS(name)
	if err != nil {
		t.Fatal(err)
	}
	// The stock client would otherwise read the files again at each handshake.
	certificate, err := identity.GetClientCertificate(nil)
	if err != nil {
		t.Fatal(err)
	}
	identity.GetClientCertificate, identity.Certificates = nil, append(identity.Certificates, *certificate)
	client, err := cluster.Connect(identity, "https://"+c.Keepers()[0].Client)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

// admit makes these the cluster's clients, while it runs.
func admit(t *testing.T, c *cluster.Cluster, clients ...table) {
	var config table
	text, err := os.ReadFile(c.Config())
	if err := errors.Join(err, toml.Unmarshal(text, &config)); err != nil {
		t.Fatal(err)
	}
	config["client"] = clients
	text, err = toml.Marshal(config)
	if err := errors.Join(err, os.WriteFile(c.Config(), text, 0o644)); err != nil {
		t.Fatal(err)
	}
	command(t, c, "apply")
}

func command(t *testing.T, c *cluster.Cluster, words ...string) {
	words = slices.Concat(words, []string{"--config", c.Config()})
	if output, err := exec.Command(cluster.Binary(), words...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func refusalsLogged(t *testing.T, c *cluster.Cluster) int {
	log, err := os.ReadFile(c.Keepers()[0].Log())
	if err != nil || strings.Contains(string(log), secret) {
		t.Fatalf("the log names a key, or %v:\n%s", err, log)
	}
	return strings.Count(string(log), "refused a client")
}
