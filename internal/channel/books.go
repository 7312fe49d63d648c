package channel

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
)

// loss describes an HTLC that ended on this channel otherwise than the switch was told.
func (c *Channel) loss(h *commitments.HTLC) *op.Loss {
	l := &op.Loss{Channel: c.Alias, HTLC: h.ID, Hash: h.Hash, Amount: h.Amount, At: c.env.Now}
	if !h.Incoming {
		l.Amount = -l.Amount
	}
	return l
}

// settleRisk takes the switch's word on an incoming HTLC. lost says that it brought a preimage too late.
func (c *Channel) settleRisk(id uint64, lost bool) {
	i := slices.IndexFunc(c.Risks, func(l *op.Loss) bool { return l.HTLC == id })
	if i < 0 {
		return
	}
	if lost {
		c.Risks[i].At = c.env.Now
		c.raise((*Loss)(c.Risks[i]))
		c.noteLoss(c.Risks[i].Amount)
	}
	c.Risks = slices.Delete(c.Risks, i, i+1)
}

// awaitsSwitch reports whether an incoming HTLC has yet to get the switch's word. A forward can outlast
// the close of this channel by far, and only this channel can enter what its preimage brings or loses.
func (c *Channel) awaitsSwitch() bool {
	return len(c.Risks) > 0 || slices.ContainsFunc(c.commits.HTLCs(), c.withSwitch)
}

func (c *Channel) withSwitch(h *commitments.HTLC) bool {
	return h.Incoming && c.commits.Committed(h) && h.Outcome() == nil
}

// heldIDs lists those of them that the peer cannot take back yet.
func (c *Channel) heldIDs() (ids []uint64) {
	for _, h := range c.commits.HTLCs() {
		if c.withSwitch(h) && c.blocksLeft(h) > 0 {
			ids = append(ids, h.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// lapse takes back what the books and the switch were told of an incoming HTLC that a close has lost.
func (r *resolver) lapse(h *commitments.HTLC) {
	if h.Preimage != nil { // or we had failed it before its preimage came
		h.Preimage = nil
		r.rebook(h, h.Amount)
	}
}

// keep enters the gain of an outgoing HTLC that was counted as paid, and that the chain has given back.
func (r *resolver) keep(h *commitments.HTLC) {
	h.Preimage = nil
	r.c.raise((*Loss)(r.c.loss(h)))
}

// forfeit enters the loss of an outgoing HTLC that was counted as failed, and that the peer has claimed on chain.
func (r *resolver) forfeit(h *commitments.HTLC) {
	r.c.Closing.Forfeited += h.Amount
	r.enter(h, h.Amount)
}

// bookPaid takes an offer of ours out of the balance. A doubted one is in no commitment that could show that.
func (r *resolver) bookPaid(id uint64, preimage *ln.Preimage) {
	if h := r.c.commits.Find(false, id); h != nil {
		r.c.claimed(h, preimage)
	} else if i := slices.IndexFunc(r.frozen.HTLCs, func(h onchain.HTLC) bool { return h.Offered && h.ID == id }); i >= 0 {
		r.c.Closing.Forfeited += r.frozen.HTLCs[i].Amount
	}
}

// writeOff enters the loss of an incoming HTLC that the close does not bring us. Its payer may have paid all the same.
func (r *resolver) writeOff(h *commitments.HTLC) {
	r.c.Closing.WrittenOff = append(r.c.Closing.WrittenOff, h.ID)
	if h.Preimage != nil {
		r.enter(h, h.Amount)
	}
}

// collect undoes writeOff.
func (r *resolver) collect(h *commitments.HTLC) {
	r.c.Closing.WrittenOff = slices.DeleteFunc(r.c.Closing.WrittenOff, func(id uint64) bool { return id == h.ID })
	if h.Preimage != nil {
		r.enter(h, -h.Amount)
	}
}

func (r *resolver) enter(h *commitments.HTLC, lost ln.Msat) {
	loss := r.c.loss(h)
	loss.Amount = lost
	r.c.raise((*Loss)(loss))
	r.c.noteLoss(lost)
}

// regain undoes lapse.
func (r *resolver) regain(h *commitments.HTLC) {
	if preimage := h.Outcome().Preimage; preimage != nil {
		h.Preimage = preimage
		r.rebook(h, -h.Amount)
	}
}

func (r *resolver) rebook(h *commitments.HTLC, lost ln.Msat) {
	c := r.c
	if !slices.Contains(c.Closing.WrittenOff, h.ID) {
		r.enter(h, lost)
	}
	if h.Outcome().Invoiced {
		c.raise(&Reversed{Hash: h.Hash, Amount: lost})
	}
}

// resized says what a candidate does when it locks.
func (c *Channel) resized(k *candidate) *op.Resized {
	change := &op.Resized{
		Channel: c.Alias, Peer: c.Peer, TxID: k.OutPoint.Hash, Capacity: k.Capacity,
		LocalDelta: k.Stake.LocalDelta, RemoteDelta: k.Stake.RemoteDelta, Fee: k.Fee, At: c.env.Now, BookedAtLock: true,
	}
	if r := c.Request; r != nil && r.ID == k.Request {
		change.Sent, change.Key, change.Script = -r.Sale.price(), r.Key, r.Script
		if len(r.Script) > 0 || r.Inbound != 0 {
			change.Sent = -r.Amount
		}
	}
	return change
}

// booked is our share as the export counts it.
func (c *Channel) booked() ln.Msat {
	balance := c.commits.Paid().Ours - c.Closing.Forfeited
	for _, id := range c.Closing.WrittenOff {
		if h := c.commits.Find(true, id); h.Preimage != nil {
			balance -= h.Amount
		}
	}
	return balance
}

// noteExpected is for a close that has just been mined. Only a commitment that we know pays no more than our books have.
func (c *Channel) noteExpected() {
	cl := &c.Closing
	if cl.Expected = nil; cl.Progress.Kind != onchain.Ours && cl.Progress.Kind != onchain.Theirs {
		cl.Expected = new(max(0, c.booked()-c.resolver.mayYetPay()) - c.SplicedIn.Msat())
	}
}

// mayYetPay adds up the offers that a late preimage would take out of the balance after a penalty. Any other close
// has left them out of what it pays us, or has decided them.
func (r *resolver) mayYetPay() (sum ln.Msat) {
	if r.closer.ClosedAs() != onchain.Revoked {
		return 0
	}
	for _, f := range r.frozen.HTLCs {
		if h := r.c.commits.Find(false, f.ID); f.Offered && h != nil && h.Preimage == nil {
			sum += f.Amount
		}
	}
	return sum
}

// noteClosure dates the end of a close, and each later change in what it has cost.
func (c *Channel) noteClosure() {
	cl := &c.Closing
	if !cl.Progress.Final {
		cl.Closures = nil
	}
	if len(cl.Closures) == 0 && !cl.Progress.Settled {
		return
	}
	now := op.Closure{At: cl.SettledAt, Height: c.env.Height, Balance: c.booked(), Taken: cl.taken(), Unrecorded: cl.unrecorded()}
	if n := len(cl.Closures); n > 0 {
		if last := cl.Closures[n-1]; last.Balance == now.Balance && last.Taken == now.Taken && last.Unrecorded == now.Unrecorded {
			return
		}
		now.At = c.env.Now
	} else if c.void() {
		c.noteLoss(max(0, now.Balance-c.Opening.Start.Share))
	}
	cl.Closures = append(cl.Closures, now)
}

// Books describes the channel for an export.
func (c *Channel) Books() *op.ChannelBooks {
	b := &op.ChannelBooks{
		Channel: c.Alias, Peer: c.Peer, Opener: c.Opener, Funded: c.Opening.Height != 0, Start: c.Opening.Start, Balance: c.booked(),
		ClosingTx: cmp.Or(c.Closing.Progress.EndedBy, c.Closing.TxID), Script: c.Closing.LocalScript, ClosedAt: c.Closing.SettledAt,
		Taken: c.Closing.taken(), Unrecorded: c.Closing.unrecorded(), Closures: slices.Clone(c.Closing.Closures),
	}
	if len(b.Closures) > 0 {
		b.ClosedAt = b.Closures[0].At
	}
	if expected := c.Closing.Expected; expected != nil {
		b.Expected = new(*expected + c.SplicedIn.Msat())
	}
	if c.resolver != nil {
		b.Claimed, b.Lost = c.resolver.closer.Claimed(), c.resolver.closer.LostSplices()
	}
	for k := range c.candidates {
		b.Candidates = append(b.Candidates, *c.resized(k))
	}
	return b
}
