package onchain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/hashes"
)

// reportReceived decides for the HTLC at an index of the snapshot. o is its output, if it has one.
func (t *turn) reportReceived(index int, o *output) {
	h, p := &t.snap.HTLCs[index], &t.state.HTLCs[index]
	if p.Preimage == nil {
		if !t.claimable(h, o) && !t.state.Unclaimable.has(index) {
			t.state.Unclaimable.add(index)
			t.result.Unclaimable = append(t.result.Unclaimable, h.ID)
		}
		return
	}
	t.reportWrittenOff(index, o)
	switch lapsed := t.lapsed(index, o); {
	case lapsed && !p.Reported:
		t.result.Lapsed, p.Reported = append(t.result.Lapsed, h.ID), true
	case !lapsed && p.Reported:
		t.result.Regained, p.Reported = append(t.result.Regained, h.ID), false
	}
}

// reportWrittenOff decides for a received HTLC whose preimage we have.
func (t *turn) reportWrittenOff(index int, o *output) {
	h, s := &t.snap.HTLCs[index], &t.state
	switch before := s.WrittenOff.has(index); {
	case !t.final(s.Close.Height):
	case !before && t.closedWith(index) && (o == nil || o.SpentAt == 0 && t.leftUnspent(h, o)),
		!before && o == nil && t.mayBeUnread(index) && t.reached(int32(h.Expiry)+TimeoutWindow):
		s.WrittenOff.add(index)
		t.result.WrittenOff = append(t.result.WrittenOff, h.ID)
	case before && o != nil && t.final(o.SpentAt) && !o.TimedOut,
		before && o == nil && s.unread() && !t.mayBeUnread(index): // the output was something else
		s.WrittenOff = slices.DeleteFunc(s.WrittenOff, func(i int) bool { return i == index })
		t.result.Collected = append(t.result.Collected, h.ID)
	}
}

// leftUnspent reports whether a received HTLC has long expired, and is worth neither our claim nor the peer's timeout.
func (t *turn) leftUnspent(h *HTLC, o *output) bool {
	return t.reached(int32(h.Expiry)+TimeoutWindow) && t.hopeless(h) && !t.pays(t.FeeRate, o, t.path(o))
}

// claimable reports whether a received HTLC's preimage would still bring us its money.
func (t *turn) claimable(h *HTLC, o *output) bool {
	if t.state.Close.Height != 0 && (o == nil || o.SpentAt != 0) {
		return false
	}
	return !t.state.Behind && WorthClaiming(h.Amount, t.FeeRate)
}

// lapsed reports whether a received HTLC whose preimage we have is, as far as we can tell, failed at its payer.
func (t *turn) lapsed(index int, o *output) bool {
	h, before := &t.snap.HTLCs[index], t.state.HTLCs[index].Reported
	switch {
	case !t.final(t.state.Close.Height) || o != nil && o.SpentAt != 0 && !t.final(o.SpentAt):
		return before
	case o != nil && o.Role == roleOther:
		return o.SpentAt != 0 && o.TimedOut
	case !t.closedWith(index):
		return false
	case o != nil && o.SpentAt != 0:
		return o.TimedOut
	case t.acknowledged(index):
		return false
	case o == nil: // the miners have it, and the peer fails it now
		return before || t.Height >= t.Tip
	}
	return before || t.leftUnspent(h, o) // the peer fails it as it lies
}

// nameUnread takes the spend of an output of a commitment that our state lacks. Only then does its script show
// whether it is one of the HTLCs that we count as received.
func (c *Closer) nameUnread(o *output, witness wire.TxWitness) {
	s := &c.state
	if u := c.unreadAt(o); o.Role != roleOther || o.HTLC != noHTLC || !s.unread() || len(witness) == 0 || u != nil && u.Preimage != nil {
		return
	}
	for i, h := range c.snap.HTLCs {
		short := hashes.RIPEMD160(h.Hash)
		if !h.Offered && h.Amount.Sat() == o.Amount && bytes.Contains(witness[len(witness)-1], short[:]) &&
			!slices.ContainsFunc(s.Outputs, func(other output) bool { return other.HTLC == i }) {
			o.HTLC = i
			return
		}
	}
}

// mayBeUnread reports whether a received HTLC that we count as paid may lie in such an output, unspent. Each output
// stands for one HTLC of its amount.
func (t *turn) mayBeUnread(index int) bool {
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
func (t *turn) closedWith(index int) bool {
	closed := &t.state.Close
	if closed.Kind == Ours {
		return slices.Contains(t.snap.Ours.HTLCs, index)
	}
	if closed.Named {
		return slices.ContainsFunc(t.state.Outputs, func(o output) bool { return o.Role == roleHTLC && o.HTLC == index })
	}
	return closed.Kind == Theirs && slices.ContainsFunc(t.snap.Theirs, func(c Commitment) bool {
		return c.Number == closed.Number && slices.Contains(c.HTLCs, index)
	})
}

// acknowledged reports whether the peer has a received HTLC's preimage: it has said so since the
// close, or had revoked every commitment that holds the HTLC.
func (t *turn) acknowledged(index int) bool {
	return t.state.Acknowledged.has(index) || !slices.Contains(t.snap.Theirs[0].HTLCs, index)
}
