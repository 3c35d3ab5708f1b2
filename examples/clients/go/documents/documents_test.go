package documents

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/example/keepers"
)

// meanwhile is an empty reader that does something when its turn comes.
type meanwhile func()

func (action meanwhile) Read([]byte) (int, error) {
	action()
	return 0, io.EOF
}

// `examples/clients/run go-documents` runs it.
func TestADocumentOf100MBIsSavedReplacedAndDeletedAtomically(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	client, err := keepers.Connect()
	must(err)
	defer client.Close()
	ctx, key := t.Context(), "patient/7/scan."+rand.Text()
	first, second := make([]byte, 100_000_000), make([]byte, 3*chunkBytes)
	rand.Read(first)
	rand.Read(second)
	expect := func(content []byte) {
		t.Helper()
		var loaded bytes.Buffer
		if _, err := Load(ctx, client, key, &loaded); err != nil || !bytes.Equal(loaded.Bytes(), content) {
			t.Fatalf("it has %d bytes in place of %d: %v", loaded.Len(), len(content), err)
		}
	}
	expectRecords := func(count int64) {
		t.Helper()
		if found, err := client.Get(ctx, key, clientv3.WithPrefix(), clientv3.WithCountOnly()); err != nil || found.Count != count {
			t.Fatalf("in place of %d records: %v, %v", count, found, err)
		}
	}
	interrupted := func(by io.Reader) io.Reader {
		return io.MultiReader(bytes.NewReader(second[:2*chunkBytes]), by, bytes.NewReader(second[2*chunkBytes:]))
	}

	version, err := Save(ctx, client, key, bytes.NewReader(first), 0)
	must(err)
	if _, err := Save(ctx, client, key, interrupted(iotest.ErrReader(io.ErrUnexpectedEOF)), version); err == nil {
		t.Fatal("a part of a document was saved")
	}
	_, err = Save(ctx, client, key, interrupted(meanwhile(func() { expect(first) })), version)
	must(err)
	expect(second)
	expectRecords(1 + 3)
	if _, err := Save(ctx, client, key, bytes.NewReader(first), version); !errors.Is(err, ErrConflict) {
		t.Fatalf("an update was lost: %v", err)
	}

	must(Delete(ctx, client, key))
	if _, err := Save(ctx, client, key, interrupted(meanwhile(func() { must(Delete(ctx, client, key)) })), 0); !errors.Is(err, ErrConflict) {
		t.Fatalf("a document was saved without its first chunks: %v", err)
	}
	expectRecords(0)
}
