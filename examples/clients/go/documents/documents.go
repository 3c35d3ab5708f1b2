// Package documents stores documents that are too large for one record, such as a scan of 100 MB.
//
// A document is a small manifest and many chunks:
//
//	patient/7/scan.42             which upload is current, its size and its SHA-256
//	patient/7/scan.42#UPLOAD#N    a megabyte of that upload
//
// Chunks are written first, and count for nothing until one transaction switches the manifest and
// deletes all other chunks. So a reader gets the old document or the new one, whoever crashes when.
// All keys have the same last `/`, and so share a shard. A document's key must not contain `#`.
package documents

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const chunkBytes = 1 << 20

var (
	ErrConflict = errors.New("someone else has changed the document")
	ErrNotFound = errors.New("there is no such document")
)

type manifest struct {
	Upload string
	Chunks int
	SHA256 string
}

// Save stores the document if it is still at version ifMatch, or absent if that is 0, and returns the
// new version. The chunks of a Save that fails are deleted by the next Save or Delete.
func Save(ctx context.Context, kv clientv3.KV, key string, content io.Reader, ifMatch int64) (int64, error) {
	next, digest, chunk := manifest{Upload: rand.Text()}, sha256.New(), make([]byte, chunkBytes)
	// A rival that finishes first changes the version, or deletes this upload's first chunk.
	unchanged := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", ifMatch)}
	for ; ; next.Chunks++ {
		size, err := fill(content, chunk)
		if err != nil {
			return 0, err
		} else if size == 0 {
			break
		}
		digest.Write(chunk[:size])
		if _, err := commit(ctx, kv, unchanged, clientv3.OpPut(next.chunk(key, next.Chunks), string(chunk[:size]))); err != nil {
			return 0, err
		}
		unchanged = append(unchanged[:1], clientv3.Compare(clientv3.Version(next.chunk(key, 0)), ">", 0))
	}
	next.SHA256 = fmt.Sprintf("%x", digest.Sum(nil))
	encoded, _ := json.Marshal(next)
	own := key + "#" + next.Upload
	// `$` follows `#`.
	return commit(ctx, kv, unchanged, clientv3.OpPut(key, string(encoded)),
		clientv3.OpDelete(key+"#", clientv3.WithRange(own+"#")), clientv3.OpDelete(own+"$", clientv3.WithRange(key+"$")))
}

// Load writes the document as it was at one revision, and returns its version. After an error,
// discard what was written.
func Load(ctx context.Context, kv clientv3.KV, key string, to io.Writer) (int64, error) {
	found, err := kv.Get(ctx, key)
	if err != nil {
		return 0, err
	} else if found.Count == 0 {
		return 0, ErrNotFound
	}
	var current manifest
	if err := json.Unmarshal(found.Kvs[0].Value, &current); err != nil {
		return 0, err
	}
	digest := sha256.New()
	for number := range current.Chunks {
		chunk, err := kv.Get(ctx, current.chunk(key, number), clientv3.WithRev(found.Header.Revision))
		if err != nil {
			return 0, err
		} else if chunk.Count == 0 {
			return 0, ErrNotFound // it was erased meanwhile
		}
		if _, err := io.MultiWriter(to, digest).Write(chunk.Kvs[0].Value); err != nil {
			return 0, err
		}
	}
	if fmt.Sprintf("%x", digest.Sum(nil)) != current.SHA256 {
		return 0, errors.New("the chunks do not match the manifest")
	}
	return found.Kvs[0].ModRevision, nil
}

// Delete removes the document in one revision. `blindlog erase` of the patient also removes its history.
func Delete(ctx context.Context, kv clientv3.KV, key string) error {
	_, err := commit(ctx, kv, nil, clientv3.OpDelete(key), clientv3.OpDelete(key+"#", clientv3.WithPrefix()))
	return err
}

func (m manifest) chunk(key string, number int) string {
	return fmt.Sprintf("%s#%s#%06d", key, m.Upload, number)
}

// fill differs from io.ReadFull in that a download which was cut short stays an error.
func fill(from io.Reader, chunk []byte) (size int, err error) {
	for size < len(chunk) && err == nil {
		var more int
		more, err = from.Read(chunk[size:])
		size += more
	}
	if err == io.EOF {
		err = nil
	}
	return size, err
}

func commit(ctx context.Context, kv clientv3.KV, conditions []clientv3.Cmp, operations ...clientv3.Op) (int64, error) {
	response, err := kv.Txn(ctx).If(conditions...).Then(operations...).Commit()
	if err != nil {
		return 0, err
	} else if !response.Succeeded {
		return 0, ErrConflict
	}
	return response.Header.Revision, nil
}
