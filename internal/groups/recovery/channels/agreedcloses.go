package channels

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// A lost channel may have signed a cooperative close already. That pays the wallet and leaves no recovered channel, so nothing else would
// end the wait for it until the peer next connects.

func (s *lostChannels) watchForAgreedClose(r *Peer, id ln.ChannelID) {
	if !r.Dialled() || s.search == nil || len(s.disowned) >= maxBackups {
		return
	}
	if s.disowned == nil {
		s.disowned = map[ln.ChannelID]ln.NodeID{}
	}
	s.disowned[id] = r.id
}

// findAgreedCloses knows a close by the funding that a channel's id is made of.
func (s *lostChannels) findAgreedCloses(b *chain.Block) (changed bool) {
	if len(s.disowned) == 0 {
		return false
	}
	for _, tx := range b.Txs {
		if len(tx.TxIn) != 1 {
			continue
		}
		// Commitments and splices have such outputs, and the channel's money is still in them.
		toScript := func(out *wire.TxOut) bool { return txscript.IsPayToWitnessScriptHash(out.PkScript) }
		if slices.ContainsFunc(tx.TxOut, toScript) {
			continue
		}
		if r := s.takeDisowned(tx.TxIn[0].PreviousOutPoint); r != nil {
			s.countOneLess(r, r.id)
			changed = true
		}
	}
	return changed
}

// takeDisowned ends the watch on a funding, and returns the peer that has named its channel, or nil.
func (s *lostChannels) takeDisowned(funding wire.OutPoint) *Peer {
	id := ln.NewChannelID(funding)
	peer, lost := s.disowned[id]
	if !lost {
		return nil
	}
	delete(s.disowned, id)
	return s.Peer(peer)
}
