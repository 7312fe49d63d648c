package channel

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

func (r *resolver) passYounger(act *onchain.Result) {
	c := r.c
	for i := range act.Payouts {
		c.raise(&events.PaidOut{LostPayout: act.Payouts[i]})
	}
	for _, y := range append(act.Unpaid, act.Younger...) {
		c.raise(&events.FoundPayer{ID: htlc.YoungerID + uint64(y.Index), Hash: y.Hash, Amount: y.Amount})
	}
	for _, id := range act.Absent {
		c.raise(&events.PayerAbsent{Channel: c.Alias, ID: id, Hash: c.commits.Find(true, id).Hash})
	}
	for i := range act.Timeouts {
		c.raise((*events.TimedOut)(&act.Timeouts[i]))
	}
	for i := range act.Collections {
		c.raise((*events.Collected)(&act.Collections[i]))
	}
	for i := range act.Kept {
		c.raise((*events.KeptForward)(&act.Kept[i]))
	}
	r.bookMissed(shortfall{Height: act.Status.Height, Amount: act.Missed.Msat(), Unrecorded: c.Recovers()})
	if act.BookedDust > 0 {
		c.Lately.add(&c.env.Node, act.BookedDust.Msat())
	}
}

// tellOwnClaims does so once, before any payout can have brought a preimage.
func (r *resolver) tellOwnClaims() {
	c := r.c
	if r.toldClaims || c.env.LostForwards == nil || !c.Guard.RolledBack() {
		return
	}
	r.toldClaims = true
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil {
			c.raise((*events.OwnClaim)(&h.Hash))
		}
	}
}

// lostRecords is onchain.View.Stale.
func (r *resolver) lostRecords() bool {
	c := r.c
	return c.Guard.RolledBack() || c.Recovers() && (c.env.FromSeed || c.env.Trust.Rollbacks > 0)
}

// arrivingIDs is onchain.View.Arriving.
func (r *resolver) arrivingIDs() (ids []uint64) {
	c := r.c
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && !c.commits.Committed(h) && c.Guard.MayHaveForked() {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// bookMissed books the loss of an HTLC that was never in our books. A negative amount takes one back.
func (r *resolver) bookMissed(s shortfall) {
	if s.Amount != 0 {
		r.Shortfalls = append(r.Shortfalls, s)
	}
	if s.Amount > 0 {
		r.c.Lately.prolong(&r.c.env.Node)
	}
}

// ClosingOutputs lists the outputs of a close whose claims the channel accounts for. A stand-in may not.
func ClosingOutputs(c *Channel) []wire.OutPoint {
	if r := c.resolver(); r != nil && !c.Recovers() {
		return r.monitor.Outputs()
	}
	return nil
}
