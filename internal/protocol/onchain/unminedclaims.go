package onchain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A payee's claim of an offer that the snapshot lacks may wait in the mempool until the payer's HTLC has expired. So a node
// that forwards reads the mempool for those outputs too, and reports such a claim as a payout. If our timeout is mined all the same, the payee is owed the money.

// mayBeLostOffer reports whether the peer may yet claim an output that is tied to no HTLC, and that has had no payout.
func (c *Monitor) mayBeLostOffer(o *output) bool {
	u := c.unreadAt(o)
	return c.cfg.LostForwards != nil && u != nil && o.SpentAt == 0 && o.HTLC == noHTLC &&
		(c.timesOutUnread(u) || c.unexplained(o) && !c.isPeersBalance(o)) && c.payoutOf(o) == nil
}

func (c *Monitor) payoutOf(o *output) *PaidOut {
	if i := slices.IndexFunc(c.state.PaidOut, func(p PaidOut) bool { return p.Output == o.OutPoint }); i >= 0 {
		return &c.state.PaidOut[i]
	}
	return nil
}

// payersMayBeOpen is false once the payer of any offer in the unread commitment has had time to take its HTLC back.
func (c *Monitor) payersMayBeOpen() bool {
	u := c.state.Unread
	return u != nil && (c.cfg.Tip == nil || c.cfg.Tip() <= u.At+maxExpiryGap)
}

// mayHoldOffers reports whether that many outputs, which nothing explains, are worth the looks. A lone one is nearly always the
// peer's balance, and a restored hub has thousands of those.
func (c *Monitor) mayHoldOffers(count int) bool {
	if c.snap.Found == nil { // The reserve lets no peer spend its balance down to dust.
		return count > 1 || c.snap.Them.Trims(c.snap.Ours.ToThem)
	}
	// Anybody could have made the commitment. After a restore from a backup, few are of this kind.
	return c.cfg.Restored != nil && c.cfg.Restored() && (count > 1 || !c.cfg.FromSeed)
}

// lostOffers is their part of Contested.
func (c *Monitor) lostOffers() (outpoints []wire.OutPoint) {
	s := &c.state
	if !c.payersMayBeOpen() {
		return nil
	}
	readable := s.Close.Named
	for i := range s.Outputs {
		if o := &s.Outputs[i]; c.mayBeLostOffer(o) {
			outpoints, readable = append(outpoints, o.OutPoint), readable || c.unreadAt(o).Terms != nil
		}
	}
	if readable || c.mayHoldOffers(len(outpoints)) {
		return outpoints
	}
	for i := range c.snap.HTLCs {
		if h := &c.snap.HTLCs[i]; h.Offered && !h.Own && c.Open(i) {
			return outpoints
		}
	}
	return nil
}

// overhearLostOffer takes an unmined spend of such an output. While our timeout is out, the preimage waits in Shown for endLostRaces.
func (c *Monitor) overhearLostOffer(o *output, spend stray.Spend) {
	shown, _ := bolt3.ReadHTLCScript(spend.Script)
	if spend.Preimage == nil || shown.Offered != c.ownsOutput(o) || shown.ShortHash != hashes.RIPEMD160(spend.Preimage.Hash()) ||
		!bytes.Equal(bolt3.ScriptOutput(spend.Script), c.unreadAt(o).Script) {
		return
	}
	c.noteShown(*spend.Preimage)
	if !c.state.unread() || !c.timesOutUnread(c.unreadAt(o)) || !c.takingBack(spend.Preimage.Hash()) {
		c.payOut(o, *spend.Preimage)
	}
}

// endLostRaces is endRace for those outputs.
func (t *pass) endLostRaces() {
	for _, preimage := range t.state.Shown {
		hash := preimage.Hash()
		if !t.takingBack(hash) || t.payersCanWait(hash) {
			continue
		}
		for i := range t.state.Outputs {
			o := &t.state.Outputs[i]
			if u := t.unreadAt(o); t.timesOutUnread(u) && u.Terms.ScriptHash() == hashes.RIPEMD160(hash) && t.mayBeLostOffer(o) {
				t.payOut(o, preimage)
			}
		}
	}
}

// payersCanWait is false for a hash that no open offer has, since its payer's expiry is then unknown.
func (t *pass) payersCanWait(hash ln.Hash) (known bool) {
	for i := range t.snap.HTLCs {
		switch h := &t.snap.HTLCs[i]; {
		case !h.Offered || h.Hash != hash || !t.Open(i):
		case !h.Own && (h.Amount < WorthWaitingFor || t.atLastCall(h)):
			return false
		default:
			known = true
		}
	}
	return known
}

// payOut does for an unmined claim what a mined one does, except that a payment of ours waits for the chain.
func (c *Monitor) payOut(o *output, preimage ln.Preimage) {
	c.state.PaidOut = append(c.state.PaidOut, PaidOut{o.OutPoint, o.Amount, preimage})
	for i := range c.snap.HTLCs {
		if h := &c.snap.HTLCs[i]; h.Offered && h.Hash == preimage.Hash() && !h.Own && !c.needsOwnPayout(h) {
			c.accept(i, preimage)
		}
	}
}

// leftToPeer reports whether an output has had a payout, unless that has found no payer because one has been refunded.
func (c *Monitor) leftToPeer(o *output) bool {
	p := c.payoutOf(o)
	if p == nil {
		return false
	}
	hash := p.Preimage.Hash()
	refund := func(k Timeout) bool { return !k.Offered && k.ShortHash == hashes.RIPEMD160(hash) }
	refunded := c.cfg.Timeouts != nil && slices.ContainsFunc(c.cfg.Timeouts(), refund)
	for i := range c.snap.HTLCs {
		h := &c.snap.HTLCs[i]
		refunded = refunded || h.Offered && h.Hash == hash && c.Failed(i)
	}
	return !refunded || c.cfg.Collections != nil && c.cfg.Collections.CollectedPayouts(hash)
}
