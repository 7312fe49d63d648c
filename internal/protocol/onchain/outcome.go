package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
)

// Outcome is the end of an HTLC that we offered.
type Outcome struct {
	ID     uint64
	Origin []byte
	// Preimage is nil for a failure.
	Preimage *ln.Preimage
	// Uncertain marks a failure that rests on an old state: the HTLC has expired and no preimage was
	// seen, but it may have been paid in a state that we lost.
	Uncertain bool
	// Undecided says that a payment of ours has not come back, and that its payee may have it or yet get it.
	Undecided bool
}

// WorthWaitingFor is the least HTLC for which a spike in fees is waited out, at the risk of the incoming channel.
const WorthWaitingFor ln.Msat = 10_000_000

// report gives each HTLC its outcome as soon as that is known.
func (t *pass) report() {
	for i, o := range t.htlcOutputs() {
		h, was := &t.snap.HTLCs[i], t.resolution(i)
		switch {
		case !h.Offered:
			t.reportReceived(i, o)
		case !t.state.HTLCs[i].Reported:
			if !t.awaitsDepth(i, o) {
				t.endRace(i, o)
				t.reportOffered(i, o)
			}
		default:
			t.reportKept(i, o)
			t.reportForfeited(i, o)
		}
		if now := t.resolution(i); now != was {
			t.result.Revisions = append(t.result.Revisions, Revision{Offered: h.Offered, ID: h.ID, Was: was, Now: now})
		}
	}
}

// reportKept finds an offered HTLC that was reported as paid, and that an earlier timeout of ours took back.
func (t *pass) reportKept(index int, o *output) {
	back := o != nil && o.TimedOut && t.final(o.SpentAt) && t.timesOut(o)
	if back && t.state.HTLCs[index].Preimage != nil && !t.state.Kept.has(index) {
		t.state.Kept.add(index)
		if !t.snap.HTLCs[index].Own && !t.state.Behind {
			t.state.Owing = append(t.state.Owing, t.snap.HTLCs[index].ID)
			t.account(o)
		}
	}
}

// reportOwed waits until no more can be kept, so that one close makes one debt.
func (t *pass) reportOwed() {
	open := func(o output) bool { return t.timesOut(&o) && !t.final(o.SpentAt) }
	if len(t.state.Owing) > 0 && (t.result.Status.Finished || !slices.ContainsFunc(t.state.Outputs, open)) {
		t.result.Owed, t.state.Owing = t.state.Owing, nil
	}
}

// reportForfeited finds an offered HTLC that was given up, and that its payee has been paid for all the same.
func (t *pass) reportForfeited(index int, o *output) {
	claimed := o != nil && !o.TimedOut && t.final(o.SpentAt) && t.timesOut(o) || o == nil && t.paidInLostState(index)
	if claimed && t.state.HTLCs[index].Preimage == nil {
		t.state.Forfeited.add(index)
	}
}

// htlcOutputs returns the output of each of the snapshot's HTLCs, or nil for one that has none.
func (c *Monitor) htlcOutputs() []*output {
	outputs := make([]*output, len(c.snap.HTLCs))
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; o.HTLC != noHTLC {
			outputs[o.HTLC] = o
		}
	}
	return outputs
}

// reportOffered decides for the HTLC at an index of the snapshot. o is its output, if it has one.
func (t *pass) reportOffered(index int, o *output) {
	h, p := &t.snap.HTLCs[index], &t.state.HTLCs[index]
	outcome := Outcome{ID: h.ID, Origin: h.Origin, Preimage: p.Preimage, Uncertain: p.Preimage == nil && t.state.Behind}
	failed := t.failed(h, o)
	switch decided := p.Preimage != nil || failed && (!h.Own || !t.trimmed(index, o)); {
	case !decided && (p.Undecided || !failed && !t.hopeless(h) && !t.givenUp(h, o)):
		return
	case p.Preimage == nil && t.cfg.MayFail != nil && !t.cfg.MayFail():
		return
	case decided:
		p.Reported = true
	case h.Own:
		outcome.Undecided, p.Undecided = true, true
	default: // waiting on would close the incoming channel too, which costs about as much as the HTLC
		p.Reported = true
	}
	if outcome.Uncertain && t.HasPaid(h.Hash) {
		t.ruleOutLoss(index)
	}
	if outcome.Preimage != nil {
		t.awaitCollection(h)
	}
	t.result.Outcomes = append(t.result.Outcomes, outcome)
}

// trimmed reports whether the miners have an offered HTLC that the peer may have passed on, since it was in our commitment.
func (c *Monitor) trimmed(index int, o *output) bool {
	kind := c.state.Close.Kind
	return o == nil && (kind == Ours || kind == Theirs) && slices.Contains(c.snap.Ours.HTLCs, index)
}

// reopenUndecided lets the peer's word decide a trimmed payment of ours that format 4 stored as having had its last outcome.
func (c *Monitor) reopenUndecided() {
	for i, o := range c.htlcOutputs() {
		h, p := &c.snap.HTLCs[i], &c.state.HTLCs[i]
		if h.Own && !h.Reported && p.Reported && p.Preimage == nil && c.trimmed(i, o) {
			p.Reported, p.Undecided = false, true
		}
	}
}

// failed reports whether the chain has given its last word on an offered HTLC, and shown no preimage.
func (t *pass) failed(h *HTLC, o *output) bool {
	switch closed := &t.state.Close; {
	case t.state.unread() && o == nil && !h.Own && t.Height < h.upstreamExpiry() && t.Contests(h.Hash, t.Height):
		return false
	case t.state.unread() && o == nil:
		refundAt := payersLock(new(h.terms(t.ownCommitment()))).TimeoutTarget(t.minedAt())
		return t.reached(t.timeoutTarget(h)) && (h.RefundDelay == 0 || t.reached(refundAt)) && t.final(closed.Height)
	case o == nil:
		return t.final(closed.Height)
	}
	return t.final(o.SpentAt)
}

// hopeless reports whether an HTLC is overdue, and too small for its budget to buy the chain's answer.
func (t *pass) hopeless(h *HTLC) bool {
	due := t.timeoutTarget(h)
	if h.Amount >= WorthWaitingFor {
		due += patience
	}
	return t.reached(due) && (t.isDust(h) || !risk.WorthClaiming(h.Amount, t.FeeRate))
}

// givenUp reports whether an HTLC is overdue, and has an output that we could spend and no longer try to.
func (t *pass) givenUp(h *HTLC, o *output) bool {
	if o == nil || o.SpentAt != 0 {
		return false
	}
	p := t.path(o)
	return p != nil && t.reached(max(t.timeoutTarget(h), t.abandonAt(o, p)))
}

// isDust reports whether an HTLC has an output in no commitment.
func (c *Monitor) isDust(h *HTLC) bool {
	return c.snap.Us.Trims(h.Amount) && c.snap.Them.Trims(h.Amount)
}

// reached is false while we are catching up, since a preimage may be in a block that we have not read.
func (t *pass) reached(height int32) bool { return t.Height >= height && t.Height >= t.Tip }

// Status is how far a close has come. A reorg can take it back.
type Status struct {
	Kind Kind `cbor:"1,keyasint"`
	// TxID spent Funding at Height. They are zero while Kind is Unspent.
	TxID    chainhash.Hash `cbor:"2,keyasint"`
	Funding wire.OutPoint  `cbor:"3,keyasint"`
	Height  int32          `cbor:"4,keyasint"`
	// EndedBy is the transaction that closed the channel after a Lost splice, or zero.
	EndedBy chainhash.Hash `cbor:"5,keyasint,omitzero"`

	// Pending is what confirmed outputs hold that we can claim, now or later. Swept has reached the wallet.
	Pending ln.Sat `cbor:"6,keyasint"`
	Swept   ln.Sat `cbor:"7,keyasint"`
	// NeedsCoins says that a claim is held back, or pays too little, for want of wallet coins.
	NeedsCoins bool `cbor:"8,keyasint"`
	// Outpriced says that a deadline is near, and that getting the commitment mined would cost too much of what is at stake.
	Outpriced bool `cbor:"9,keyasint,omitzero"`
	// HeldUp says that blocks pass over every commitment, with a deadline near or long after a splice should have been mined,
	// or long over a penalty.
	HeldUp bool `cbor:"10,keyasint,omitzero"`

	// Final says that the close is chain.FinalDepth deep. Candidates that do not lead to Funding are
	// then dead, and their wallet inputs are free.
	Final bool `cbor:"11,keyasint"`
	// Settled says that every output and HTLC is resolved to that depth too.
	Settled bool `cbor:"12,keyasint"`
	// Finished says that they are resolved to ForgetDepth. The Monitor and its records can go.
	Finished bool `cbor:"13,keyasint"`

	// Unaccounted adds up the HTLCs of a stale channel's close that may be ours, and that the peer has taken back or we cannot spend.
	Unaccounted ln.Sat `cbor:"30,keyasint,omitzero"`
	// Ambiguous is a further output that is either an HTLC, or the balance of a peer that has not given its point.
	Ambiguous ln.Sat `cbor:"31,keyasint,omitzero"`
	// Unexplained adds up the unspent outputs of a revoked commitment that the penalty history lacks.
	Unexplained ln.Sat `cbor:"32,keyasint,omitzero"`
	// Uncollected adds up what the peer of a channel that the disk lacks has claimed, and no payer has been found for.
	Uncollected ln.Sat `cbor:"33,keyasint,omitzero"`
	// MayHaveKept is the hash of an offer that has timed out, and is not known to be owed though a payer has paid for that hash.
	MayHaveKept ln.Hash `cbor:"34,keyasint,omitzero"`
}

// PossibleLoss is the most that the close can have cost us beyond its known losses and fees.
func (s *Status) PossibleLoss() ln.Sat { return s.Unaccounted + s.Ambiguous + s.Uncollected }

func (t *pass) status() Status {
	s, closed := &t.state, &t.state.Close
	status := Status{Kind: closed.Kind, TxID: closed.TxID, Height: closed.Height, NeedsCoins: len(t.shortages) > 0, Outpriced: t.outpriced, HeldUp: t.heldUp, Final: t.final(closed.Height)}
	if f := t.snap.Found; f != nil {
		status.Funding = f.Funding
	} else if closed.Height != 0 {
		status.Funding = t.snap.Fundings[closed.Funding].OutPoint
	}
	// last is the height of all that we waited for, and lastSpend takes in what either end does after that.
	last, lastSpend := closed.Height, int32(0)
	if end := s.lostEnd(); end != nil {
		status.EndedBy, last = end.TxID, end.At
	}
	for i := range s.Outputs {
		o := &s.Outputs[i]
		var end int32
		if o.SpentAt != 0 {
			status.Swept += o.Swept
			end = t.resolvedAt(o)
		} else {
			p := t.path(o)
			if p != nil {
				status.Pending += o.Amount
			}
			end = t.abandonAt(o, p)
		}
		lastSpend = max(lastSpend, o.SpentAt, end)
		if !slices.Contains(s.Left, o.OutPoint) {
			last = max(last, end)
		}
	}
	status.Unaccounted, status.Ambiguous = t.unaccounted()
	status.Unexplained, status.Uncollected, status.MayHaveKept = t.unexplainedByHistory(), t.uncollected(), t.mayHaveKept()
	status.Settled = t.final(last) && (closed.Kind != Lost || len(s.Outputs) > 0 || s.lostEnd() != nil)
	for i, h := range t.snap.HTLCs {
		status.Settled = status.Settled && (!h.Offered || s.HTLCs[i].Reported || s.HTLCs[i].Undecided)
	}
	if status.Settled {
		t.noteLeft()
	}
	status.Finished = status.Settled && !t.lostSplice() && chain.Depth(max(last, lastSpend), t.Height) >= ForgetDepth && len(s.Coins) == 0 && s.Asking == 0 &&
		!t.awaitsWord() && !t.mayYetPunish() || t.foundNothing()
	return status
}

// noteLeft is for a close that is settled. If fees fall, we still claim what it has given up, but that does not unsettle it.
func (t *pass) noteLeft() {
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; o.SpentAt == 0 && t.path(o) != nil {
			t.state.leave(o)
		}
	}
}

func (s *state) leave(o *output) {
	if !slices.Contains(s.Left, o.OutPoint) {
		s.Left = append(s.Left, o.OutPoint)
	}
}

// mayYetPunish reports whether a cheat has left a delayed refund unspent that lower fees would let us punish.
func (t *pass) mayYetPunish() bool {
	return slices.ContainsFunc(t.state.Outputs, func(o output) bool {
		if o.SpentAt != 0 || !t.cheatRefunds(&o) {
			return false
		}
		p := t.path(&o)
		return p != nil && t.pays(ln.MinFeeRate, &o, p)
	})
}

// awaitsWord reports whether the two ends may yet have to tell each other what became of an HTLC, or how to spend it.
func (t *pass) awaitsWord() bool {
	if t.reached(t.state.Close.Height + wordPatience) {
		return false
	}
	for i, o := range t.htlcOutputs() {
		p := &t.state.HTLCs[i]
		if t.closedWith(i) && (o == nil && (p.Preimage != nil || p.Undecided) || o != nil && o.SpentAt == 0) || t.mayBeUnread(i) {
			return true
		}
	}
	return t.mayBeAsked() || t.foundMayHoldHTLC() || t.mayYetKeep() || t.awaitsPayer()
}

// pays reports whether an output is worth a transaction of its own, at some rate.
func (t *pass) pays(rate ln.FeeRate, o *output, p *path) bool {
	return max(rate.Fee(p.WeightAlone(t.snap.Sweep)), bolt3.DustLimit(t.snap.Sweep)) <= feebump.ClaimBudget(o.Amount)
}

// resolvedAt is the height at which a spent output stopped keeping the close open. The peer may take its time over
// one that we had left to it.
func (t *pass) resolvedAt(o *output) int32 {
	p := t.path(o)
	if p != nil && (o.Role != roleHTLC || t.state.Close.Kind == Revoked || o.TimedOut == t.timesOut(o)) {
		return o.SpentAt
	}
	return min(o.SpentAt, t.leftAt(o, p))
}

// abandonAt is the height from which an unspent output no longer keeps the close open.
func (t *pass) abandonAt(o *output, p *path) int32 {
	if p != nil && t.pays(t.FeeRate, o, p) {
		return claim.NoDeadline
	}
	return t.leftAt(o, p)
}

// leftAt is abandonAt, unless the market falls.
func (t *pass) leftAt(o *output, p *path) int32 {
	switch {
	case t.cheatRefunds(o) && p != nil: // Not even the last resort has paid for its penalty by then.
		return o.At + int32(o.Terms.RefundDelay)
	case t.cheatRefunds(o), p != nil && t.pays(feebump.CalmRate, o, p):
		return claim.NoDeadline
	case p != nil && t.pays(ln.MinFeeRate, o, p):
		return max(p.From(o.At), t.waitingSince(o.OutPoint)) + patience
	case p != nil:
		return p.From(o.At) + patience
	case o.Role == roleHTLC && !t.snap.HTLCs[o.HTLC].Offered: // its preimage may yet come
		return o.lastSafeBlock()
	case t.state.Close.Kind == Revoked: // the peer may yet move it to where we can punish it
		return o.At + patience
	}
	return o.At
}
