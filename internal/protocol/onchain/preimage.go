package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/stray"
)

// An offered HTLC is either paid or taken back, never both. Once its preimage is accepted we leave the
// output to the peer for good. Once we have begun to take it back, only the peer's own claim of that
// output can make it paid, and it takes a block to say which of the two has won.

// Fulfil lets us claim the received HTLC with that id, and reports whether the preimage fits one.
// No other is claimed, whatever its hash: revealing a preimage is the caller's decision.
func (c *Monitor) Fulfil(id uint64, preimage ln.Preimage) bool {
	i := c.find(false, id, preimage)
	if i != noHTLC {
		c.state.HTLCs[i].Preimage = &preimage
	}
	return i != noHTLC
}

// Acknowledge takes the peer's word that it counts the received HTLC with that id as paid.
func (c *Monitor) Acknowledge(id uint64, preimage ln.Preimage) {
	if i := c.find(false, id, preimage); i != noHTLC {
		c.state.Acknowledged.add(i)
	}
}

// ExpectNoAcknowledgement says that the peer could not give one: it is not spliced, or has lost its state.
func (c *Monitor) ExpectNoAcknowledgement() {
	settled := slices.ContainsFunc(c.snap.HTLCs, func(h HTLC) bool { return !h.Offered && h.Preimage != nil })
	c.peerForgets = true
	c.state.PeerForgets = c.state.PeerForgets || settled
}

// Learn takes the peer's word that it claims the offered HTLC with that id, unless we are taking that back
// already. Another of the same hash may be a second payment, which the peer will never claim.
func (c *Monitor) Learn(id uint64, preimage ln.Preimage) {
	switch i := c.find(true, id, preimage); {
	case i == noHTLC || c.takingBack(preimage.Hash()):
	case !c.state.TimingOut.has(i) && c.pastConceding(i):
		c.noteLate(i, preimage)
	case !c.state.TimingOut.has(i):
		c.accept(i, preimage)
	case c.snap.HTLCs[i].Own:
		c.putBy(i, preimage)
	}
}

// LearnUnrecorded is Learn for an id that only a lost state knew.
func (c *Monitor) LearnUnrecorded(id uint64, preimage ln.Preimage) {
	var from Source
	if i := c.peerReportOn(true, id); i != noPeerReport {
		from = c.state.PeerReports[i].From
	}
	hash := preimage.Hash()
	for i := range c.snap.HTLCs {
		if h := &c.snap.HTLCs[i]; h.ID >= UnrecordedID && h.Hash == hash && !c.needsOwnPayout(h) && from.MayBeFor(h.Origin) {
			c.Learn(h.ID, preimage)
		}
	}
}

func (c *Monitor) find(offered bool, id uint64, preimage ln.Preimage) int {
	hash := preimage.Hash()
	return slices.IndexFunc(c.snap.HTLCs, func(h HTLC) bool { return h.Offered == offered && h.ID == id && h.Hash == hash })
}

// accept counts an offered HTLC as paid, unless it has been failed to its sender.
func (c *Monitor) accept(index int, preimage ln.Preimage) {
	if p := &c.state.HTLCs[index]; !p.Reported {
		p.Preimage = &preimage
	}
}

// Contested lists the unspent outputs whose spend by the peer would show a preimage that we lack, or would
// keep our commitment out, and those on which other members may be closing.
func (c *Monitor) Contested() (outpoints []wire.OutPoint) {
	if c.watching {
		for _, f := range c.snap.Fundings {
			outpoints = append(outpoints, f.OutPoint)
		}
		outpoints = slices.AppendSeq(outpoints, c.besideOurs)
	}
	for _, o := range c.state.Outputs {
		if o.SpentAt == 0 && o.HTLC != noHTLC && c.snap.HTLCs[o.HTLC].Offered && !c.state.HTLCs[o.HTLC].Reported {
			outpoints = append(outpoints, o.OutPoint)
		}
	}
	return append(outpoints, c.lostOffers()...)
}

// Overhear learns from a transaction that is not in a block.
func (c *Monitor) Overhear(tx *wire.MsgTx) {
	c.notePark(tx)
	c.noteNeighbour(tx)
	for input, in := range tx.TxIn {
		switch i := slices.IndexFunc(c.state.Outputs, func(o output) bool { return o.OutPoint == in.PreviousOutPoint }); {
		case i < 0:
		case c.mayBeLostOffer(&c.state.Outputs[i]):
			c.overhearLostOffer(&c.state.Outputs[i], stray.ReadSpend(tx, input))
		default:
			c.readSpend(&c.state.Outputs[i], in.Witness, c.acceptUnmined)
		}
	}
}

// acceptUnmined takes the preimage from a claim that our own timeout, if that is out, may yet beat. A payment
// of ours can wait for the winner. A forward can wait only while its incoming HTLC lasts.
func (c *Monitor) acceptUnmined(index int, preimage ln.Preimage) {
	switch s := &c.state; {
	case s.Close.Kind != Revoked && c.pastConceding(index):
		c.noteLate(index, preimage)
	case !s.TimingOut.has(index) || s.Close.Kind == Revoked:
		c.accept(index, preimage)
	default:
		c.putBy(index, preimage)
	}
}

// putBy keeps a preimage for endRace.
func (c *Monitor) putBy(index int, preimage ln.Preimage) {
	if c.state.Racing == nil {
		c.state.Racing = map[int]ln.Preimage{}
	}
	c.state.Racing[index] = preimage
}

// collectAhead is what must be left of an incoming HTLC to collect it: the blocks of a claim on chain, and a few to settle it first.
const collectAhead = 22

// endRace accepts the preimage of a forward that neither the claim nor our timeout has spent, once it can wait no
// longer. Both may pay too little to be mined until the incoming HTLC has expired. A payment of ours waits until its output is given up.
func (t *pass) endRace(index int, o *output) {
	preimage, racing := t.state.Racing[index]
	if !racing || o == nil || o.SpentAt != 0 {
		return
	}
	switch h := &t.snap.HTLCs[index]; {
	case h.Own:
		if t.givenUp(h, o) {
			t.accept(index, preimage)
		}
	case t.pastConceding(index):
		delete(t.state.Racing, index)
		t.noteLate(index, preimage)
	case t.atLastCall(h):
		t.accept(index, preimage)
	}
}

// atLastCall reports whether a forward can wait no longer for the winner.
func (t *pass) atLastCall(h *HTLC) bool {
	return t.hopeless(h) || t.reached(max(h.target(), h.upstreamExpiry()-collectAhead))
}

// awaitsDepth holds back the success of a payment of ours whose claim has beaten our timeout, until no reorg can swap the two.
// If one has undone the claim, the race goes on.
func (t *pass) awaitsDepth(index int, o *output) bool {
	h, p := &t.snap.HTLCs[index], &t.state.HTLCs[index]
	switch {
	case !h.Own || p.Preimage == nil || !t.state.TimingOut.has(index) || t.state.unread() || t.state.Close.Kind == Revoked:
	case o != nil && o.SpentAt != 0 && !o.TimedOut:
		return !t.final(o.SpentAt)
	default:
		t.putBy(index, *p.Preimage)
		p.Preimage = nil
	}
	return false
}

// conceded reports whether an offered HTLC is the peer's to spend, because we have seen its preimage.
func (c *Monitor) conceded(index int) bool {
	_, racing := c.state.Racing[index]
	return racing && !c.snap.HTLCs[index].Own || c.state.HTLCs[index].Preimage != nil
}

// readSpend gives accept each offered HTLC that a spend of an output claims. Only in an unrevoked commitment that
// the snapshot has do we know for certain which HTLC an output is.
func (c *Monitor) readSpend(o *output, witness wire.TxWitness, accept func(int, ln.Preimage)) {
	certain := o.HTLC != noHTLC && c.state.Close.Kind != Revoked && !c.state.unread()
	preimage, found := bolt3.PreimageIn(witness)
	if !found {
		return
	}
	c.noteShown(preimage)
	hash := preimage.Hash()
	for i, h := range c.snap.HTLCs {
		if h.Offered && h.Hash == hash && (i == o.HTLC || !certain && (!c.state.unread() || !c.needsOwnPayout(&h))) {
			accept(i, preimage)
		}
	}
}

func (c *Monitor) noteShown(preimage ln.Preimage) {
	if c.state.unread() && !slices.Contains(c.state.Shown, preimage) {
		c.state.Shown = append(c.state.Shown, preimage)
	}
}

// unread reports whether the channel was closed from a state that the snapshot lacks.
func (s *state) unread() bool { return s.Close.Kind == Unknown || s.Close.Kind == Lost }

// mayBeAsked reports whether such a close has shown a preimage, or still may. On a node that forwards, the peer may
// also tell of one, or another channel's peer may show that an HTLC here was lost.
func (c *Monitor) mayBeAsked() bool {
	s := &c.state
	if c.cfg.LostForwards != nil && s.Behind && s.Close.Kind == Mutual {
		return true // for the peer's receipts
	}
	return s.unread() && (c.cfg.LostForwards != nil || len(s.Shown) > 0 ||
		slices.ContainsFunc(s.Outputs, func(o output) bool { return o.Role == roleOther && o.SpentAt == 0 }))
}

// notePublished records the HTLCs that this turn's transactions take back or claim. The record is durable
// before they leave.
func (t *pass) notePublished() {
	spent := map[wire.OutPoint]bool{}
	for _, tx := range t.result.Broadcast {
		for _, in := range tx.TxIn {
			spent[in.PreviousOutPoint] = true
		}
	}
	for _, o := range t.state.Outputs {
		switch {
		case spent[o.OutPoint] && t.timesOutUnread(t.unreadAt(&o)):
			if hash := t.unreadAt(&o).Terms.ScriptHash(); !slices.Contains(t.state.TakingBack, hash) {
				t.state.TakingBack = append(t.state.TakingBack, hash)
			}
		case !spent[o.OutPoint] || o.HTLC == noHTLC || t.state.Close.Kind == Revoked:
		case t.timesOut(&o):
			t.state.TimingOut.add(o.HTLC)
		default:
			t.state.Revealed.add(o.HTLC)
		}
	}
}

// timesOut reports whether our spend of an output is the timeout of an HTLC.
func (c *Monitor) timesOut(o *output) bool {
	return o.HTLC != noHTLC && c.snap.HTLCs[o.HTLC].Offered && c.state.Close.Kind != Revoked
}
