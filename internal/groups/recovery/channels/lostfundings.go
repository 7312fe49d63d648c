package channels

import (
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A lost state may have paid a customer in a new channel whose funding then reached no miner. That channel can never close, and
// the customer is owed its balance. Only the customer knows that sum, and a miner may yet have the funding, so the hub only reports it.

// closePatience is how many blocks a lost channel has to close in, once its peer has been told to.
const closePatience = 144

// unclosed is a peer's word on what it was paid in a lost channel that we funded, and that it still has open.
type unclosed struct {
	// Hash is that of one of the payments.
	Hash   ln.Hash `cbor:"1,keyasint"`
	Amount ln.Msat `cbor:"2,keyasint"`
	// Due is zero once the channel has closed or been reported.
	Due int32 `cbor:"3,keyasint,omitzero"`
}

func (l *lostChannel) awaitsClose() bool { return l.Unclosed != nil && l.Unclosed.Due != 0 }

// noteResumed takes a channel that a peer has tried to reestablish.
func (s *lostChannels) noteResumed(peer ln.NodeID, id ln.ChannelID) {
	for _, lost := range s.search.leads.lost(peer) {
		lost.resumed = lost.resumed || lost.Backup.ID == id
	}
}

// noteClosed takes a commitment that has been mined.
func (s *lostChannels) noteClosed(c *stray.Commitment) {
	for _, lost := range s.search.leads.byHint[c.Number.Hint()] {
		lost.closed = lost.closed || lost.fits(s.deriving(), c)
	}
}

// awaitClose takes the sum of a lost channel's receipts.
func (s *lostChannels) awaitClose(peer ln.NodeID, id ln.ChannelID, paid unclosed) {
	for _, lost := range s.search.leads.lost(peer) {
		if lost.Backup.ID == id && lost.Backup.WeOpened && lost.resumed && lost.Unclosed == nil && paid.Amount > 0 && format.Has(format.UnclosedChannels) {
			paid.Due = max(s.Shared.Height, s.Shared.Tip) + closePatience
			lost.Unclosed, s.noneUnclosed = &paid, false
			s.Env.Put(leadKey(peer), codec.Marshal(s.search.leads.byPeer[peer]))
		}
	}
}

// reportUnclosed follows each block.
func (s *lostChannels) reportUnclosed(b *chain.Block) (changed bool) {
	if s.search == nil || s.noneUnclosed {
		return false
	}
	awaited := map[ln.ChannelID]*lostChannel{}
	for _, d := range s.search.leads.byPeer {
		for _, lost := range d.Lost {
			if lost.awaitsClose() {
				awaited[lost.Backup.ID] = lost
			}
		}
	}
	if s.noneUnclosed = len(awaited) == 0; s.noneUnclosed {
		return false
	}
	for _, tx := range b.Txs {
		for _, in := range tx.TxIn {
			if lost := awaited[ln.NewChannelID(in.PreviousOutPoint)]; lost != nil {
				lost.closed = true
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(awaited), func(a, b ln.ChannelID) int { return slices.Compare(a[:], b[:]) }) {
		lost := awaited[id]
		if !lost.closed && b.Height < lost.Unclosed.Due {
			continue
		}
		if !lost.closed {
			s.Log.Error("a lost channel has not closed, and its peer says that it was paid in it; if the funding never confirmed, the peer is owed its balance",
				"peer", lost.peer, "channel_id", id, "received_msat", lost.Unclosed.Amount, "hash", lost.Unclosed.Hash)
		}
		lost.Unclosed.Due, changed = 0, true
		s.Env.Put(leadKey(lost.peer), codec.Marshal(s.search.leads.byPeer[lost.peer]))
	}
	return changed
}
