package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
)

// A stale channel learns what its peer was paid from the peer's word and from its claims on chain. A hash does not say
// which payer that was for, so the channel only reports each payout, once. The shard of the hash picks one incoming HTLC for it.

// PaidOut is a payment to the peer. One that it has only told us of has no Output, and may have no Amount.
type PaidOut struct {
	Output   wire.OutPoint `cbor:"1,keyasint"`
	Amount   ln.Sat        `cbor:"2,keyasint"`
	Preimage ln.Preimage   `cbor:"3,keyasint"`
}

// LostPayout is a PaidOut that no HTLC of the snapshot accounts for with certainty.
type LostPayout struct {
	PaidOut
	// For is the origin of the forward that has been settled for it all the same, or nil.
	For []byte
	// ID is the peer's word for the HTLC, if it is Told.
	ID   uint64
	From Source
	// Receipt says that the HTLC has left the commitments.
	Receipt bool
}

// Told reports whether only the peer's word stands behind it, which costs nothing to make up.
func (p *PaidOut) Told() bool { return p.Output == wire.OutPoint{} }

func mayEqual(a, b ln.Sat) bool { return a == b || a == 0 || b == 0 }

// needsOwnPayout reports whether a preimage of its hash is too little to settle an offer. It is enough for a payment or
// a relay, which may have gone in any parts.
func (c *Monitor) needsOwnPayout(h *HTLC) bool {
	return c.cfg.LostForwards != nil && htlc.IsPlainForward(h.Origin)
}

// HasPaid reports whether the peer has shown a preimage for an HTLC that the snapshot may lack.
func (c *Monitor) HasPaid(hash ln.Hash) bool { return c.shownPreimage(hash, nil) != nil }

// shownPreimage leaves out a payout that was for another origin, unless that is nil.
func (c *Monitor) shownPreimage(hash ln.Hash, origin []byte) *ln.Preimage {
	for _, preimage := range c.state.Shown {
		if preimage.Hash() == hash {
			return &preimage
		}
	}
	for i := range c.state.PeerReports {
		if word := &c.state.PeerReports[i]; word.Offered && word.Preimage != nil && word.Hash == hash && word.From.MayBeFor(origin) {
			return word.Preimage
		}
	}
	return nil
}

// Open reports whether the snapshot's offer with that index is neither paid nor failed.
func (c *Monitor) Open(index int) bool { return !c.Reported(index) && !c.conceded(index) }

// Concede counts such an offer as paid, because a payout has been given to it.
func (c *Monitor) Concede(index int, preimage ln.Preimage) { c.accept(index, preimage) }

// Dismiss ends a doubted offer with no outcome, because it has been booked elsewhere. It returns whether that takes back
// an outcome with a preimage.
func (c *Monitor) Dismiss(index int) (wasPaid bool) {
	p := &c.state.HTLCs[index]
	wasPaid, *p = p.Reported && p.Preimage != nil, progress{Reported: true}
	c.ruleOutLoss(index)
	return wasPaid
}

func (c *Monitor) ruleOutLoss(index int) {
	c.state.NoLoss.add(index)
}

// namedBy returns the index of the snapshot's offer that the peer's word is certainly about, or noHTLC.
func (c *Monitor) namedBy(word *PeerReport) int {
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; c.timesOut(o) && c.snap.HTLCs[o.HTLC].Hash == word.Hash {
			if k := c.cosigned(o); k != nil && k.ID == word.ID {
				return o.HTLC
			}
		}
	}
	return slices.IndexFunc(c.snap.HTLCs, func(h HTLC) bool { return h.Offered && h.ID == word.ID && h.Hash == word.Hash })
}

// confirmed reports whether the peer has spoken of an offer by its id.
func (c *Monitor) confirmed(h *HTLC) bool {
	i := c.peerReportOn(true, h.ID)
	return i != noPeerReport && c.state.PeerReports[i].Hash == h.Hash
}

// superseded reports whether the peer has described its commitment with another HTLC of that hash, and not this one.
func (c *Monitor) superseded(h *HTLC) bool {
	return !c.confirmed(h) && slices.ContainsFunc(c.state.PeerReports, func(word PeerReport) bool {
		return word.Offered && word.Hash == h.Hash && word.Expiry != 0
	})
}

// tally counts the payouts of a hash that have been dealt with: all that were told or claimed, and of those the ones
// that may be the same HTLC as another of that amount.
type tally struct{ told, claimed, toldAlike, claimedAlike int }

func (c *Monitor) tally(p *PaidOut) (n tally) {
	for i := range c.state.PeerReports {
		if word := &c.state.PeerReports[i]; word.Offered && word.Used && *word.Preimage == p.Preimage {
			n.told++
			if !word.isReceipt() && mayEqual(word.Amount.Sat(), p.Amount) {
				n.toldAlike++
			}
		}
	}
	for _, claim := range c.state.PaidOut[:c.state.ToldPaidOut] {
		if claim.Preimage == p.Preimage {
			n.claimed++
			if mayEqual(claim.Amount, p.Amount) {
				n.claimedAlike++
			}
		}
	}
	return n
}

// reportTold takes the peer's word that it was paid, before that is Used.
func (t *pass) reportTold(word *PeerReport) {
	p := PaidOut{Amount: word.Amount.Sat(), Preimage: *word.Preimage}
	if i := t.namedBy(word); i != noHTLC {
		t.Learn(t.snap.HTLCs[i].ID, p.Preimage)
	} else if n := t.tally(&p); word.isReceipt() || n.claimedAlike <= n.toldAlike {
		t.reportUnrecorded(LostPayout{PaidOut: p, ID: word.ID, From: word.From, Receipt: word.isReceipt()}, n)
	}
}

// reportClaimed takes a claim on chain, before it is counted in ToldPaidOut.
func (t *pass) reportClaimed(p PaidOut) {
	i, n := t.claimedHTLC(&p), t.tally(&p)
	switch {
	case n.toldAlike > n.claimedAlike:
	case i == noHTLC:
		t.reportUnrecorded(LostPayout{PaidOut: p}, n)
	default:
		t.accept(i, p.Preimage)
		// A retry has the same script as the attempt that the snapshot has.
		if h := &t.snap.HTLCs[i]; !h.Own && !h.Reported && !t.confirmed(h) && !t.Failed(i) {
			t.result.Payouts = append(t.result.Payouts, LostPayout{PaidOut: p, For: h.Origin})
		}
	}
}

// claimedHTLC returns the index of the snapshot's offer that a claim seems to be of, or noHTLC.
func (c *Monitor) claimedHTLC(p *PaidOut) int {
	hash, first := p.Preimage.Hash(), noHTLC
	for i, o := range c.htlcOutputs() {
		h := &c.snap.HTLCs[i]
		open := c.Open(i) && h.ID < UnrecordedID
		switch {
		case o != nil && o.OutPoint == p.Output:
			return i
		case first == noHTLC && o == nil && open && h.Offered && h.Hash == hash && h.Amount.Sat() == p.Amount && !c.superseded(h):
			first = i
		}
	}
	return first
}

// reportUnrecorded leaves one payout to each offer that has no payer to collect from: a payment of ours, or a forward that has ended.
func (t *pass) reportUnrecorded(payout LostPayout, n tally) {
	hash, ended := payout.Preimage.Hash(), 0
	for i := range t.snap.HTLCs {
		switch h := &t.snap.HTLCs[i]; {
		case !h.Offered || h.Hash != hash || !t.needsOwnPayout(h) && !payout.From.MayBeFor(h.Origin):
		case h.Own || (h.Preimage != nil || t.Failed(i) && !t.state.NoLoss.has(i)) && t.mayAccountFor(h, &payout.PaidOut):
			ended++
		case !t.needsOwnPayout(h):
			payout.For = h.Origin
		}
	}
	if max(n.told, n.claimed) >= ended {
		t.result.Payouts = append(t.result.Payouts, payout)
	}
}

// mayAccountFor reports whether a payout that names no HTLC of the snapshot can be that of an offer with its hash.
func (c *Monitor) mayAccountFor(h *HTLC, p *PaidOut) bool {
	if h.ID < UnrecordedID {
		return !p.Told() && p.Amount == h.Amount.Sat()
	}
	return !c.needsOwnPayout(h) || mayEqual(p.Amount, h.Amount.Sat())
}

// paidInLostState reports whether the peer has shown that it was paid for a forward that we have refunded, and that has
// no known output in its newer commitment.
func (t *pass) paidInLostState(index int) bool {
	h, s := &t.snap.HTLCs[index], &t.state
	if !s.unread() || h.Own || !t.Failed(index) {
		return false
	}
	if t.confirmed(h) && s.PeerReports[t.peerReportOn(true, h.ID)].Preimage != nil {
		return true
	}
	alike := func(other HTLC) bool { return other.Offered && other.Hash == h.Hash && other.Amount == h.Amount }
	if s.NoLoss.has(index) || slices.IndexFunc(t.snap.HTLCs, alike) != index {
		return false
	}
	for _, p := range s.PaidOut {
		claimed := func(o output) bool {
			return o.OutPoint == p.Output && o.HTLC == noHTLC && !o.TimedOut && t.final(o.SpentAt)
		}
		if p.Amount == h.Amount.Sat() && p.Preimage.Hash() == h.Hash && slices.ContainsFunc(s.Outputs, claimed) {
			return true
		}
	}
	return slices.ContainsFunc(s.PeerReports, func(word PeerReport) bool {
		return word.Offered && word.Preimage != nil && word.Hash == h.Hash && t.mayAccountFor(h, &PaidOut{Amount: word.Amount.Sat()})
	})
}

// reportPayers runs once for each block, since a payout may be given to an HTLC only after a wait, or after another has proved absent.
func (t *pass) reportPayers() {
	s := &t.state
	if t.repeatedAt != t.Height && t.Height >= t.Tip && t.cfg.LostForwards != nil && t.stale() {
		t.repeatedAt = t.Height
		t.result.Unpaid = slices.Clone(t.unpaid)
		closed := s.Close.Kind != Lost && t.final(s.Close.Height) || s.lostEnd() != nil && t.final(s.lostEnd().At)
		for i, o := range t.htlcOutputs() {
			h := &t.snap.HTLCs[i]
			if closed && o == nil && !h.Offered && h.Preimage == nil && s.HTLCs[i].Preimage != nil && !t.isDust(h) && !t.mayBeUnread(i) {
				t.result.Absent = append(t.result.Absent, h.ID)
			}
		}
	}
	for _, y := range t.result.Younger {
		if !slices.Contains(t.unpaid, y) {
			t.unpaid = append(t.unpaid, y)
		}
	}
}
