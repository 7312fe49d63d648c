package htlcswitch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// costShard is a Switch with no more around it than a forward needs, so that only its own work is counted.
type costShard struct {
	group.Env
	Channels
	sw      *Switch
	self    group.Index
	batch   *curve.Batch
	other   *costShard
	inbox   []group.Message
	offered []htlc.Outgoing
	settled int
	// stored counts the bytes of keys and values that are written.
	stored int
}

func (s *costShard) OwnPolicies(ln.ShortID) *htlc.Policies      { return nil }
func (s *costShard) Self() group.Index                          { return s.self }
func (s *costShard) Now() time.Time                             { return time.Unix(1, 0) }
func (s *costShard) Curve() *curve.Batch                        { return s.batch }
func (s *costShard) Get([]byte) []byte                          { return nil }
func (s *costShard) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}
func (s *costShard) Put(key, value []byte)                      { s.stored += len(key) + len(value) }
func (s *costShard) Create(key, value []byte)                   { s.Put(key, value) }
func (s *costShard) Delete(key []byte)                          { s.Put(key, nil) }
func (s *costShard) Replication() (_, _ uint64)                 { return 0, 0 }
func (s *costShard) Overrulings() uint32                        { return 0 }
func (s *costShard) Rollbacks() uint32                          { return 0 }
func (s *costShard) Overrides() uint32                          { return 0 }
func (s *costShard) Height() int32                              { return 1000 }
func (s *costShard) ChainUnsynced() string                      { return "" }
func (s *costShard) Resolve(ln.ShortID, uint64, htlc.Outcome) (ln.Msat, *htlc.Settled) {
	s.settled++
	return 0, nil
}

func (s *costShard) Send(_ group.Index, body any) {
	s.other.inbox = append(s.other.inbox, group.Message{From: s.self, Body: body})
}

func (s *costShard) AddHTLC(o htlc.Outgoing) *op.Error {
	s.offered = append(s.offered, o)
	return nil
}

func (s *costShard) step(work func()) {
	for i := range s.inbox {
		s.sw.shard.Box.Receive(&s.inbox[i], func(from group.Index, body any) { s.sw.Receive(from, body) })
	}
	s.inbox = s.inbox[:0]
	work()
	s.sw.cfg.Feed.Flush()
	s.sw.shard.Box.Flush()
}

// loneForward returns a function that forwards one payment between two shards, with a Step to itself at each
// turn, as on a hub of many shards. peel is the part of that which is the onion's.
func loneForward(tb testing.TB) (forward, peel func(), in, out *costShard) {
	ring := keys.NewRing(keys.Seed{1})
	in, out = &costShard{self: group.Shard(0)}, &costShard{self: group.Shard(1)}
	in.other, out.other = out, in
	for _, s := range []*costShard{in, out} {
		s.batch = curve.NewBatch()
		s.sw = New(s, mail.Open(s), s, Config{Ring: ring, Slots: slot.NewDirectory(s.Self(), slot.Founding(2)), Policy: testPolicy, Forwards: true, Feed: feed.Open(s)})
	}
	preimage := ln.Preimage{1}
	hash := preimage.Hash()
	next := onion.Payload{Amount: 1e6, Expiry: 1050, Channel: new(ln.ShardAlias(1, 7))}
	hop := onion.Hop{Node: ring.NodeID(), Payload: next.Encode()}
	packet, _, err := onion.Build(in.batch, onion.ShortSize, ring.NodeKey(), []onion.Hop{hop, hop}, hash[:])
	require.NoError(tb, err)
	htlcs := []htlc.Incoming{{Channel: ln.ShardAlias(0, 7), ID: 1000, Amount: 1_001_100, Hash: hash, Expiry: 1130, Onion: packet}}
	forward = func() {
		in.step(func() { in.sw.Committed(htlcs) })
		out.step(func() {})
		out.step(func() { out.sw.Resolved(&out.offered[0], htlc.Outcome{Preimage: &preimage}) })
		out.offered = out.offered[:0]
		in.step(func() {})
	}
	peel = func() { in.sw.shard.Peel(htlcs) }
	return forward, peel, in, out
}

func TestWhatAForwardCostsBetweenShards(t *testing.T) {
	forward, _, in, out := loneForward(t)
	for range 101 {
		forward()
	}
	require.Equal(t, 101, in.settled)
	require.Less(t, (in.stored+out.stored)/in.settled, 170)
}

func BenchmarkForward(b *testing.B) {
	forward, _, in, out := loneForward(b)
	b.ReportAllocs()
	for b.Loop() {
		forward()
	}
	b.ReportMetric(float64(in.stored+out.stored)/float64(in.settled), "stored-B/op")
}

func BenchmarkPeel(b *testing.B) {
	_, peel, _, _ := loneForward(b)
	b.ReportAllocs()
	for b.Loop() {
		peel()
	}
}
