// Drawing requests, and turning them into calls of the stock client.

package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/verify/history"
)

var wholeFolder = [history.FolderKeys]bool{true, true, true, true}

// draw picks a request. Guards compare with what some client last saw, so they often hold.
func (l *Load) draw(random *rand.Rand, folder int, lastSeen [history.FolderKeys]history.Record) history.Request {
	r := history.Request{Folder: folder}
	keys := random.Perm(history.FolderKeys)
	key := keys[0]
	switch percent := random.IntN(100); {
	case percent < 20: // get
		r.Looks[key] = true
	case percent < 35: // prefix read
		r.Looks = wholeFolder
	case percent < 65: // put, with or without the previous value
		r.Puts[key], r.Looks[key] = l.newValue(), percent < 45
	case percent < 72: // delete
		r.Deletes[key], r.Looks[key] = true, true
	case percent < 73: // delete a prefix
		r.Deletes, r.Looks = wholeFolder, wholeFolder
	case percent < 88: // compare and swap
		r.Guard = &history.Guard{Key: key, Record: lastSeen[key]}
		r.Puts[key], r.Looks[key] = l.newValue(), true
	default: // a transaction over the whole folder
		r.Guard = &history.Guard{Key: keys[3], Record: lastSeen[keys[3]]}
		r.Puts[keys[0]], r.Puts[keys[1]] = l.newValue(), l.newValue()
		r.Deletes[keys[2]], r.Looks = true, wholeFolder
	}
	return r
}

func send(ctx context.Context, kv clientv3.KV, r history.Request) (history.Answer, error) {
	target, scope := prefix(r.Folder), []clientv3.OpOption{clientv3.WithPrefix()}
	if r.Looks != wholeFolder {
		target, scope = keyName(r.Folder, slices.Index(r.Looks[:], true)), nil
	}
	switch {
	case r.Guard != nil:
		return transact(ctx, kv, r, clientv3.OpGet(target, scope...))
	case !r.Writes():
		response, err := kv.Get(ctx, target, scope...)
		if err != nil {
			return failure(err)
		}
		return answer(r, response.Header, response.Kvs...), nil
	case slices.Contains(r.Deletes[:], true):
		response, err := kv.Delete(ctx, target, append(scope, clientv3.WithPrevKV())...)
		if err != nil {
			return failure(err)
		}
		return answer(r, response.Header, response.PrevKvs...), nil
	default:
		return put(ctx, kv, r)
	}
}

func put(ctx context.Context, kv clientv3.KV, r history.Request) (history.Answer, error) {
	key := slices.IndexFunc(r.Puts[:], func(value history.Value) bool { return value != 0 })
	var options []clientv3.OpOption
	if r.Looks[key] {
		options = append(options, clientv3.WithPrevKV())
	}
	response, err := kv.Put(ctx, keyName(r.Folder, key), string(content(r.Puts[key])), options...)
	if err != nil {
		return failure(err)
	}
	if response.PrevKv == nil {
		return answer(r, response.Header), nil
	}
	return answer(r, response.Header, response.PrevKv), nil
}

// transact compares revisions where the model compares values. That is the same test, since a
// key's mod_revision names the put that it came from.
func transact(ctx context.Context, kv clientv3.KV, r history.Request, look clientv3.Op) (history.Answer, error) {
	steps := []clientv3.Op{look}
	for key := range history.FolderKeys {
		if r.Puts[key] != 0 {
			steps = append(steps, clientv3.OpPut(keyName(r.Folder, key), string(content(r.Puts[key]))))
		} else if r.Deletes[key] {
			steps = append(steps, clientv3.OpDelete(keyName(r.Folder, key)))
		}
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(keyName(r.Folder, r.Guard.Key)), "=", r.Guard.Record.Revision)
	response, err := kv.Txn(ctx).If(unchanged).Then(steps...).Else(look).Commit()
	if err != nil {
		return failure(err)
	}
	if len(response.Responses) == 0 {
		return history.Answer{Garbled: "a transaction without results"}, nil
	}
	a := answer(r, response.Header, response.Responses[0].GetResponseRange().GetKvs()...)
	a.GuardFailed = !response.Succeeded
	return a, nil
}

func answer(r history.Request, header *etcdserverpb.ResponseHeader, found ...*mvccpb.KeyValue) history.Answer {
	a := history.Answer{Shard: header.GetClusterId(), Revision: header.GetRevision()}
	for _, kv := range found {
		key := slices.Index([]string{"0", "1", "2", "3"}, strings.TrimPrefix(string(kv.Key), prefix(r.Folder)))
		value, intact := identify(kv.Value)
		switch {
		case key < 0 || !r.Looks[key] || a.Saw[key].Value != 0:
			a.Garbled = fmt.Sprintf("the unexpected key %q", kv.Key)
		case !intact:
			a.Garbled = fmt.Sprintf("%d wrong bytes under %q", len(kv.Value), kv.Key)
		default:
			a.Saw[key] = history.Record{Value: value, Version: kv.Version, Revision: kv.ModRevision}
		}
	}
	return a
}

// IsRefusal holds the server to its word: these three errors say that nothing was done.
func IsRefusal(err error) bool {
	refusals := []error{rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNoSpace}
	return slices.ContainsFunc(refusals, func(refusal error) bool {
		return errors.Is(err, refusal) || errors.Is(err, rpctypes.Error(refusal))
	})
}

func failure(err error) (history.Answer, error) {
	if IsRefusal(err) {
		return history.Answer{Outcome: history.Refused}, err
	}
	return history.Answer{Outcome: history.Unknown}, err
}
