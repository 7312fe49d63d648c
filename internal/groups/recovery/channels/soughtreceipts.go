package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A forward that an overridden payer's shard repeats may have been settled here and forgotten. Its payee still has a receipt.

// maxSought fits in one message.
const maxSought = 1024

// askForReceipts does so once on each connection, for all of a peer's parts together.
func (s *DoubtedParts) askForReceipts(r *Peer) {
	if r == nil || r.Conn() == nil || !r.Conn().Init.Has(lnwire.Settlements) {
		return
	}
	var sought []ln.Hash
	for _, p := range s.parts {
		if p.MayHaveEnded && p.Offer.Peer == r.id && p.askedOn != r.Conn() && len(sought) < maxSought {
			p.askedOn, p.awaited, sought = r.Conn(), true, append(sought, p.Offer.Hash)
		}
	}
	if len(sought) == 0 {
		return
	}
	for _, e := range r.Channels() {
		if e.isReal() && !e.Gone() {
			r.Conn().Out = append(r.Conn().Out, &lnwire.PaidHTLCs{On: lnwire.On{ID: e.ID}, Reply: true, Sought: sought})
		}
	}
	s.Flush(r)
}

// hearOfReceipts takes such a question, or its answer. Only a peer that we dial may ask, since the search is long.
func (s *DoubtedParts) hearOfReceipts(r *Peer, m *lnwire.PaidHTLCs) {
	e := r.Find(m.ID)
	if e == nil {
		return
	}
	if len(m.Sought) > 0 && (r.Dialled() || !s.Coordinator) {
		if answer := channel.SoughtReceipts(e.Channel, m.Sought); answer != nil {
			r.Conn().Out = append(r.Conn().Out, answer)
		}
	}
	for _, p := range slices.Clone(s.parts) {
		if p.awaited && p.Offer.Peer == r.id {
			s.settleByReceipt(r, p, m)
		}
	}
}

// settleByReceipt takes the part's own receipt, since the payee may have refused it and been paid by another payer.
func (s *DoubtedParts) settleByReceipt(r *Peer, p *DoubtedPart, m *lnwire.PaidHTLCs) {
	paid := slices.DeleteFunc(slices.Clone(m.HTLCs), func(h lnwire.PaidHTLC) bool { return h.Offered || h.Preimage.Hash() != p.Offer.Hash })
	if len(paid) == 0 {
		return
	}
	p.awaited = false
	if (s.tagged(&p.Offer, m) || allWerePaid(r, &p.Offer, len(paid))) && len(s.holders(&p.Offer)) == 0 {
		s.Drop(p)
		s.Switch.Recovery.RepeatPreimage(htlc.Upstream(p.Offer.Origin), paid[0].Preimage)
	}
}

func (s *DoubtedParts) tagged(o *htlc.Outgoing, m *lnwire.PaidHTLCs) bool {
	in := htlc.Upstream(o.Origin)
	for i := range m.Received {
		if s.Shared.SourceOf(m, i) == (onchain.Source{Channel: in.Channel, HTLC: in.HTLC}) {
			return true
		}
	}
	return false
}

// allWerePaid is for receipts with no tag. It reports whether they cover every HTLC with the offer's hash, and the offer is one.
func allWerePaid(r *Peer, o *htlc.Outgoing, receipts int) bool {
	var expiries []uint32
	for _, e := range r.Channels() {
		expiries = append(expiries, channel.RecentOffers(e.Channel, o.Hash)...)
	}
	return len(expiries) <= receipts && slices.Contains(expiries, o.Expiry)
}
