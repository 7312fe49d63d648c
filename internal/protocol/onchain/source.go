package onchain

import (
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
)

// Source is the incoming HTLC that a payout was made for, by the tag that its payee has given back. The zero one may be any.
type Source struct {
	Channel ln.ShortID `cbor:"1,keyasint,omitzero"`
	HTLC    uint64     `cbor:"2,keyasint,omitzero"`
}

// NoPayer is the Channel of a payment of our own.
const NoPayer ln.ShortID = math.MaxUint64

// MayBeOn takes zero for a channel whose alias is unknown.
func (s Source) MayBeOn(channel ln.ShortID) bool {
	return s.Channel == 0 || s.Channel == channel || channel == 0 && s.Channel != NoPayer
}

// OpenOffers is the peer's word on which of its HTLCs a close can hold, since that shows no ids. A lie spares it an HTLC that
// the snapshot lacks. So does withholding its point, or closing on a commitment from before that HTLC.
type OpenOffers struct {
	IDs []uint64 `cbor:"1,keyasint,omitzero"`
	// Next is the first id on which it says nothing.
	Next uint64 `cbor:"2,keyasint,omitzero"`
	// Ranks is as in lnwire.PaidHTLCs. It only orders the outputs of one hash, and rules none out.
	Ranks []uint16 `cbor:"3,keyasint,omitzero"`
}

func (o *OpenOffers) mayHold(s Source) bool {
	return s.Channel == 0 || s.HTLC >= o.Next || slices.Contains(o.IDs, s.HTLC)
}

// outputOf returns the unread output that the peer says is its offer with that id, or nil. In our commitment its signatures say so.
func (c *Monitor) outputOf(id uint64, hash ln.Hash) *output {
	offers := &c.state.PeersOffers
	var alike []*output
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		if k := c.cosigned(o); k != nil && !k.Terms.Offered && k.ID == id {
			return o
		}
		if u := c.unreadAt(o); u != nil && c.receivedScript(u, hash) != nil {
			alike = append(alike, o)
		}
	}
	if i := slices.Index(offers.IDs, id); i >= 0 && i < len(offers.Ranks) && int(offers.Ranks[i]) < len(alike) {
		return alike[len(alike)-1-int(offers.Ranks[i])]
	}
	return nil
}

// ownFirst takes outputs of one payment hash, and returns them with that of the peer's offer at the front.
func (c *Monitor) ownFirst(outputs []*output, id uint64, hash ln.Hash) []*output {
	if len(outputs) > 1 {
		if i := slices.Index(outputs, c.outputOf(id, hash)); i > 0 {
			return slices.Concat(outputs[i:i+1], outputs[:i], outputs[i+1:])
		}
	}
	return outputs
}

// paidFirst does so for the offers that a payee's tag names. A payout collects the first that fits.
func (c *Monitor) paidFirst(outputs []*output, preimage ln.Preimage) []*output {
	for _, h := range slices.Backward(c.state.PaidIncoming) {
		if h.Preimage == preimage {
			outputs = c.ownFirst(outputs, h.ID, preimage.Hash())
		}
	}
	return outputs
}

// HearOfOffers keeps the first such word. The peer's HTLCs no longer change.
func (c *Monitor) HearOfOffers(o OpenOffers) {
	if c.cfg.LostForwards != nil && c.state.PeersOffers.Next == 0 && o.Next != 0 {
		c.state.PeersOffers, c.tried = o, false
	}
}

// MayBeFor reports whether the payout may be that of an offer with this origin. Ids are not compared, since a retry takes
// the place of the backup's HTLC in a close.
func (s Source) MayBeFor(origin []byte) bool {
	switch {
	case s.Channel == 0 || len(origin) == 0:
		return true
	case !htlc.IsForward(origin):
		return s.Channel == NoPayer
	}
	return s.Channel == htlc.Upstream(origin).Channel
}
