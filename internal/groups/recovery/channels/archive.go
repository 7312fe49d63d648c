package channels

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// archiveIndex finds the shard's closed channels by what peers and the chain show of them. A peer's backup keeps closed
// channels, and another shard may have indexed their closes, so neither is evidence of lost state until it misses this index.
//
// The archive is stored by alias, so the index is read from it when it is first needed.
type archiveIndex struct {
	store    group.Store
	ids      map[peersID]bool
	fundings map[wire.OutPoint]bool
}

// peersID names a channel. Its id alone does not, since an opener can choose another's.
type peersID struct {
	peer ln.NodeID
	id   ln.ChannelID
}

func (a *archiveIndex) hasID(peer ln.NodeID, id ln.ChannelID) bool {
	a.load()
	return a.ids[peersID{peer, id}]
}

func (a *archiveIndex) hasFunding(funding wire.OutPoint) bool {
	a.load()
	return a.fundings[funding]
}

func (a *archiveIndex) load() {
	if a.ids != nil {
		return
	}
	a.ids, a.fundings = map[peersID]bool{}, map[wire.OutPoint]bool{}
	for closed := range channel.Closed(a.store, 0) {
		a.add(closed)
	}
}

func (a *archiveIndex) add(closed *op.Channel) {
	a.ids[peersID{closed.Peer, closed.ID}] = true
	if closed.ClosingTx != (chainhash.Hash{}) { // One that was never funded may have named another's funding.
		a.fundings[closed.Funding] = true
	}
}

// noteRemoval follows the save that has removed a channel, and perhaps archived it.
func (a *archiveIndex) noteRemoval(alias ln.ShortID) {
	if a.ids == nil {
		return
	}
	for closed := range channel.Closed(a.store, alias) {
		a.add(closed) // If this is a later channel, the index has it already.
		break
	}
}
