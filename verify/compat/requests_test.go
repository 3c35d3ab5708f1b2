// Seeded random KV requests, sound and unsound, with every option.

package compat

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// stableSortMax is the most records that etcd sorts stably. Beyond it, ties come in any order.
const stableSortMax = 12

type generator struct {
	*rand.Rand
	keys      [][]byte
	hasLeases bool
	revision  int64 // the newest, so that requests can name revisions near it
}

func newGenerator(seed uint64, keys int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for range keys {
		g.keys = append(g.keys, g.bytes(1+g.IntN(4)))
	}
	return g
}

func (g *generator) request() message {
	switch n := g.IntN(100); {
	case n < 30:
		return g.rangeRequest()
	case n < 60:
		return g.put()
	case n < 66:
		return g.deleteRange()
	case n < 98:
		txn := g.txn(2)
		if ignoresThenMisses(txn) {
			return g.request()
		}
		return txn
	default:
		return &pb.CompactionRequest{Revision: g.nearRevision(), Physical: g.oneIn(2)}
	}
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// bytes come from a small alphabet, so that they are often equal or prefixes of each other.
func (g *generator) bytes(length int) []byte {
	const alphabet = "\x00\x01/ab\xff"
	bytes := make([]byte, length)
	for i := range bytes {
		bytes[i] = alphabet[g.IntN(len(alphabet))]
	}
	return bytes
}

func (g *generator) key() []byte {
	if g.oneIn(150) {
		return nil
	}
	return g.keys[g.IntN(len(g.keys))]
}

func (g *generator) value() []byte {
	if g.oneIn(40) {
		return g.bytes(g.IntN(200_000))
	}
	return g.bytes(g.IntN(3))
}

// span is one key or, once in `rarity` times, a range that may be open, empty or inverted.
func (g *generator) span(rarity int) (key, end []byte) {
	if !g.oneIn(rarity) {
		return g.key(), nil
	}
	switch g.IntN(5) {
	case 0:
		return []byte{0}, []byte{0}
	case 1:
		return g.key(), []byte{0}
	case 2:
		return g.bytes(1), g.bytes(2)
	default:
		return g.key(), g.key()
	}
}

func (g *generator) nearRevision() int64 {
	if g.oneIn(15) {
		return g.Int64N(4) - 2
	}
	return g.revision + 2 - g.Int64N(1+g.Int64N(120))
}

// sometimesRevision leaves an option unset but once in `rarity` times.
func (g *generator) sometimesRevision(rarity int) int64 {
	if g.oneIn(rarity) {
		return g.nearRevision()
	}
	return 0
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Revision:          g.sometimesRevision(3),
		Serializable:      g.oneIn(4),
		KeysOnly:          g.oneIn(5) && !(g.hasLeases && *isLater),
		CountOnly:         g.oneIn(8),
		MinModRevision:    g.sometimesRevision(8),
		MaxModRevision:    g.sometimesRevision(8),
		MinCreateRevision: g.sometimesRevision(8),
		MaxCreateRevision: g.sometimesRevision(8),
		SortOrder:         pb.RangeRequest_SortOrder(g.IntN(3)),
	}
	r.Key, r.RangeEnd = g.span(1 + g.IntN(2))
	if g.oneIn(2) {
		r.Limit = g.Int64N(7) - 1
	}
	if len(g.keys) <= stableSortMax {
		r.SortTarget = pb.RangeRequest_SortTarget(g.IntN(5))
	}
	return r
}

func (g *generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(15), IgnoreLease: g.oneIn(15)}
	if !r.IgnoreValue || g.oneIn(5) {
		r.Value = g.value()
	}
	if g.oneIn(40) {
		r.Lease = 7
	} else if g.hasLeases && g.oneIn(2) {
		r.Lease = g.lease()
	}
	return r
}

func (g *generator) deleteRange() *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{PrevKv: g.oneIn(2)}
	r.Key, r.RangeEnd = g.span(6)
	return r
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	r := &pb.TxnRequest{Success: g.branch(depth), Failure: g.branch(depth)}
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	return r
}

func (g *generator) branch(depth int) (ops []*pb.RequestOp) {
	for range g.IntN(4) {
		op := &pb.RequestOp{}
		switch n := g.IntN(200); {
		case n < 80:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest()}
		case n < 140:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: g.put()}
		case n < 170 && depth > 0:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}
		case n < 199:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRange()}
		}
		ops = append(ops, op)
	}
	return ops
}

// compare now and then has an unknown operator or target, or an operand of the wrong kind.
func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5))}
	c.Key, c.RangeEnd = g.span(4)
	switch c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.nearRevision()}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.nearRevision()}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.bytes(g.IntN(3))}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(3) - 1}
	}
	if g.oneIn(15) {
		c.Result, c.Target = pb.Compare_CompareResult(g.IntN(5)), pb.Compare_CompareTarget(g.IntN(6))
	}
	return c
}

// ignoresThenMisses says whether a transaction might delete a key and then put it with
// ignore_value or ignore_lease. That makes etcd itself panic, so there is no answer to compare.
func ignoresThenMisses(txn *pb.TxnRequest) bool {
	var deletesOpenly, ignores bool
	var visit func(*pb.TxnRequest)
	visit = func(txn *pb.TxnRequest) {
		for _, op := range append(txn.Success[:len(txn.Success):len(txn.Success)], txn.Failure...) {
			deletesOpenly = deletesOpenly || string(op.GetRequestDeleteRange().GetRangeEnd()) == "\x00"
			ignores = ignores || op.GetRequestPut().GetIgnoreValue() || op.GetRequestPut().GetIgnoreLease()
			if inner := op.GetRequestTxn(); inner != nil {
				visit(inner)
			}
		}
	}
	visit(txn)
	return deletesOpenly && ignores
}
