package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/money/risk"
)

// reportReceived decides for the HTLC at an index of the snapshot. o is its output, if it has one.
func (t *pass) reportReceived(index int, o *output) {
	h, p := &t.snap.HTLCs[index], &t.state.HTLCs[index]
	if p.Preimage == nil {
		if !t.claimable(h, o) && !t.state.Unclaimable.has(index) {
			t.state.Unclaimable.add(index)
			t.result.Unclaimable = append(t.result.Unclaimable, h.ID)
		}
		return
	}
	t.reportWrittenOff(index, o)
	payer := t.payerView(index, o)
	if payer == PayerRefunded && (o == nil || o.SpentAt == 0) && h.Preimage != nil && (t.peerForgets || t.state.PeerForgets) {
		payer = PayerUnsure // its silence says nothing of our update_fulfill_htlc
	}
	p.Reported = payer == PayerRefunded
	t.state.Unsure.put(index, payer == PayerUnsure)
}

// reportWrittenOff decides for a received HTLC whose preimage we have.
func (t *pass) reportWrittenOff(index int, o *output) {
	h, s := &t.snap.HTLCs[index], &t.state
	switch before := s.WrittenOff.has(index); {
	case !t.final(s.Close.Height):
	case !before && t.closedWith(index) && (o == nil || o.SpentAt == 0 && t.leftUnspent(h, o)),
		!before && o == nil && t.mayBeUnread(index) && t.reached(t.timeoutTarget(h)):
		s.WrittenOff.add(index)
	case before && o != nil && t.final(o.SpentAt) && !o.TimedOut,
		before && o == nil && s.unread() && !t.mayBeUnread(index): // the output was something else
		s.WrittenOff.put(index, false)
	}
}

// leftUnspent reports whether a received HTLC has long expired, and is worth neither our claim nor the peer's timeout.
func (t *pass) leftUnspent(h *HTLC, o *output) bool {
	return t.hopeless(h) && !t.pays(t.FeeRate, o, t.path(o))
}

// claimable reports whether a received HTLC's preimage would still bring us its money.
func (t *pass) claimable(h *HTLC, o *output) bool {
	if t.state.Close.Height != 0 && (o == nil || o.SpentAt != 0) {
		return false
	}
	return !t.state.Behind && risk.WorthClaiming(h.Amount, t.FeeRate)
}

// payerView decides for a received HTLC whose preimage we have.
func (t *pass) payerView(index int, o *output) PayerView {
	h, before := &t.snap.HTLCs[index], t.resolution(index).Payer
	switch {
	case !t.final(t.state.Close.Height) || o != nil && o.SpentAt != 0 && !t.final(o.SpentAt):
		return before
	case o != nil && o.Role == roleOther:
		return refundedIf(o.SpentAt != 0 && o.TimedOut)
	case !t.closedWith(index):
		return PayerPaid
	case o != nil && o.SpentAt != 0:
		return refundedIf(o.TimedOut)
	case t.acknowledged(index):
		return PayerPaid
	case before == PayerRefunded && o != nil && t.mayBeRevealed(index):
		return PayerUnsure
	case before != PayerPaid:
		return before
	case o == nil: // the miners have it, and the peer fails it now
		return refundedIf(t.Height >= t.Tip)
	case !t.leftUnspent(h, o):
		return PayerPaid
	case t.mayBeRevealed(index):
		return PayerUnsure
	case !t.hasClaimed: // A node that was off may be about to publish its claim.
		t.result.Searching = t.result.Searching || t.Height >= t.Tip && t.snap.Sweep != nil
		return PayerPaid
	}
	return PayerRefunded // the peer fails it as it lies
}

// mayBeRevealed reports whether the peer could have read a received HTLC's preimage in a claim, ours or our tower's.
func (t *pass) mayBeRevealed(index int) bool { return t.HasTower || t.state.Revealed.has(index) }

func refundedIf(refunded bool) PayerView {
	if refunded {
		return PayerRefunded
	}
	return PayerPaid
}

// nameUnread takes the spend of an output of a commitment that our state lacks. Only then does its script show
// whether it is one of the HTLCs that we count as received.
func (c *Monitor) nameUnread(o *output, shortHash [20]byte) {
	s := &c.state
	if u := c.unreadAt(o); o.Role != roleOther || o.HTLC != noHTLC || !s.unread() || u != nil && u.Preimage != nil {
		return
	}
	for i, h := range c.snap.HTLCs {
		if !h.Offered && h.Amount.Sat() == o.Amount && hashes.RIPEMD160(h.Hash) == shortHash &&
			!slices.ContainsFunc(s.Outputs, func(other output) bool { return other.HTLC == i }) {
			o.HTLC = i
			return
		}
	}
}

// mayBeUnread reports whether a received HTLC that we count as paid may lie in such an output, unspent. Each output
// stands for one HTLC of its amount.
func (t *pass) mayBeUnread(index int) bool {
	s, amount := &t.state, t.snap.HTLCs[index].Amount.Sat()
	alike := func(i int) bool {
		h := &t.snap.HTLCs[i]
		return !h.Offered && s.HTLCs[i].Preimage != nil && h.Amount.Sat() == amount
	}
	if !s.unread() || s.Close.Named || !alike(index) {
		return false
	}
	outputs := 0
	for _, o := range s.Outputs {
		switch {
		case o.Role != roleOther || o.Amount != amount:
		case o.HTLC == index:
			return !t.final(o.SpentAt)
		case o.HTLC != noHTLC && o.HTLC < index && alike(o.HTLC), o.HTLC == noHTLC && !t.final(o.SpentAt):
			outputs++
		}
	}
	for i := range index {
		if alike(i) {
			outputs--
		}
	}
	return outputs > 0
}

// closedWith reports whether an unrevoked commitment that still holds an HTLC has confirmed.
func (t *pass) closedWith(index int) bool {
	closed := &t.state.Close
	if closed.Kind == Ours {
		return slices.Contains(t.snap.Ours.HTLCs, index)
	}
	if t.state.unread() {
		return slices.ContainsFunc(t.state.Outputs, func(o output) bool { return o.Role == roleHTLC && o.HTLC == index })
	}
	return closed.Kind == Theirs && slices.ContainsFunc(t.snap.Theirs, func(c Commitment) bool {
		return c.Number == closed.Number && slices.Contains(c.HTLCs, index)
	})
}

// acknowledged reports whether the peer has a received HTLC's preimage: it has said so since the
// close, or had revoked every commitment that holds the HTLC.
func (t *pass) acknowledged(index int) bool {
	return t.state.Acknowledged.has(index) || !slices.Contains(t.snap.Theirs[0].HTLCs, index)
}
