package liquidity

import (
	"cmp"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// An operator finds a customer's payments by its channels. So one that waits with an order, or fails there, is shown with a channel of its payee's.

// shownAs returns zero if the order's peer has no channel.
func (s *Seller) shownAs(o *order) (alias ln.ShortID) {
	for _, e := range s.shard.ChannelsOf(o.Peer) {
		if e.Listed() && (alias == 0 || !e.Closing.Wanted) {
			alias = e.Alias
		}
	}
	return alias
}

// failPart ends a part that has been taken from an order.
func (s *Seller) failPart(o *order, part *htlc.Outgoing, outcome htlc.Outcome) {
	if alias := s.shownAs(o); alias != 0 && htlc.IsForward(part.Origin) {
		part.Channel = alias
	}
	s.htlcSwitch.Resolved(part, outcome)
}

// Held lists the matching parts that wait with orders.
func (s *Seller) Held(r *op.ListHTLCs) iter.Seq[op.HTLC] {
	return func(yield func(op.HTLC) bool) {
		for _, o := range s.orders.active {
			ofPeer := slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), func(e *channel.Channel) bool { return slices.Contains(r.Channels, e.Alias) })
			for _, p := range o.Parts {
				held := op.HTLC{Hash: p.Hash, Channel: cmp.Or(s.shownAs(o), p.Channel), Peer: o.Peer, Online: s.shard.Conn(o.Peer) != nil, Amount: p.Amount, Expiry: p.Expiry, Status: op.HTLCHeld}
				if (ofPeer || r.Wants(p.Channel, p.Hash)) && !yield(held) {
					return
				}
			}
		}
	}
}
