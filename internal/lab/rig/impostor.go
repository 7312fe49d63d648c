package rig

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/impostor"
)

// NameFunding has a stranger open a channel with no money, and name an outpoint as its funding. The stranger's own node
// knows nothing of that channel, so all that it is sent is dropped until the Wire is released.
func (w *World) NameFunding(stranger, to *Node, at wire.OutPoint) *Wire {
	w.T.Helper()
	x := w.Connect(stranger, to)
	w.Run()
	x.From(to).Rewrite = func(lnwire.Message) []lnwire.Message { return nil }
	open := impostor.Proposal(*w.Chain.Network().GenesisHash, ln.ChannelID{1}, ln.MinFeeRate)
	x.From(stranger).Inject(open)
	w.Run()
	x.From(stranger).Inject(impostor.Created(open, Last[*lnwire.AcceptChannel](x.From(to)), at))
	w.Run()
	Last[*lnwire.FundingSigned](x.From(to))
	return x
}
