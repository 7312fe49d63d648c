package onchain

import (
	"math"
	"slices"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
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

// paidFirst takes the outputs of one payment hash, and moves those that a payee's tag names to the front. A payout collects the first that fits.
func (c *Closer) paidFirst(outputs []*output, preimage ln.Preimage) []*output {
	var paid []*output
	offers := &c.state.PeersOffers
	for _, h := range c.state.PaidIncoming {
		if i := slices.Index(offers.IDs, h.ID); h.Preimage == preimage && i >= 0 && i < len(offers.Ranks) && int(offers.Ranks[i]) < len(outputs) {
			if o := outputs[len(outputs)-1-int(offers.Ranks[i])]; !slices.Contains(paid, o) {
				paid = append(paid, o)
			}
		}
	}
	return append(paid, slices.DeleteFunc(outputs, func(o *output) bool { return slices.Contains(paid, o) })...)
}

// HearOfOffers keeps the first such word. The peer's HTLCs no longer change.
func (c *Closer) HearOfOffers(o OpenOffers) {
	if format.Active() >= 8 && c.cfg.LostForwards != nil && c.state.PeersOffers.Next == 0 && o.Next != 0 {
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
