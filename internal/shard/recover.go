package shard

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/lnwire"
)

// firstBlockKey holds the height of the first block that the shard was given.
var firstBlockKey = []byte("R")

// rescanned is the event that brings a recovery its next block.
type rescanned struct {
	entry *entry
	block *chain.Block
}

// startRecoveries resumes the stored recoveries. A restored node has one for each peer that it dials,
// because a peer that has closed already says nothing of the channel.
func (s *shard) startRecoveries() {
	if s.env.Get(firstBlockKey) == nil {
		s.env.Put(firstBlockKey, codec.Marshal(s.follower.Height()+1))
	}
	for _, e := range s.channels {
		if e.Recovers() {
			s.rescan(e)
		}
	}
	for _, id := range s.peerIDs() {
		s.recoverIfRestored(s.peers[id])
	}
}

func (s *shard) recoverIfRestored(r *remote) {
	if s.Birth > 0 {
		s.recoverFrom(r)
	}
}

// disown answers channel_reestablish for a channel that we have no record of.
func (s *shard) disown(r *remote, m *lnwire.ChannelReestablish) {
	if answer := channel.Disown(&s.shared, m); answer != nil {
		r.conn.Out = append(r.conn.Out, answer...)
		s.recoverFrom(r)
	}
}

// findStrays looks in a block for a commitment that pays us from a channel that is younger than our
// disk. A peer that closed it while we were away will never speak of it.
func (s *shard) findStrays(b *chain.Block) (found bool) {
	if !s.Alone || b.Inputs() == 0 {
		return false
	}
	for _, id := range s.peerIDs() {
		r := s.peers[id]
		if len(r.addrs) == 0 {
			continue
		}
		if r.payout == nil {
			r.payout = channel.Payout(&s.shared, id)
		}
		for _, at := range b.Paying(r.payout) {
			spent := b.Tx(at.Hash).TxIn[0].PreviousOutPoint
			if !slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Sweeps(spent) }) {
				s.recoverFrom(r)
				found = true
			}
		}
	}
	return found
}

// recoverFrom starts to look for our money in a peer's commitments. Only a peer that the operator
// has named gets that, and only once, so no peer can make us hold more.
func (s *shard) recoverFrom(r *remote) {
	if len(r.addrs) == 0 || slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Recovers() }) {
		return
	}
	from := cmp.Or(s.Birth, *codec.Stored[int32](s.env.Get(firstBlockKey)))
	s.Log.Info("looking for money in channels that this disk has no record of", "peer", r.id, "from_height", from)
	s.rescan(s.adopt(channel.Recover(&s.shared, s.newAlias(), r.id, from)))
}

func (s *shard) rescan(e *entry) {
	env := s.env
	s.Chain.Next(*e.Closing.Rescan, func(b *chain.Block) { env.Post(&rescanned{e, b}) })
}

func (s *shard) rescanned(ev *rescanned) {
	s.touch(ev.entry)
	ev.entry.Rescan(ev.block, func(funding wire.OutPoint) bool {
		return slices.ContainsFunc(ev.entry.remote.channels, func(e *entry) bool { return e.HasFunding(funding) })
	})
	s.rescan(ev.entry)
}
