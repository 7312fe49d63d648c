package channel

import (
	"slices"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A payment is judged when it arrives, but an app may hold it while fees rise. Its invoice must
// not become paid once the payer could keep the money by falling silent. With a claim window silence gains it nothing.

// awaitsClose reports whether the HTLCs still depend on a commitment that no block has.
func (c *Channel) awaitsClose() bool {
	return c.isOpen() || c.onChain() && !c.Recovers() && !c.spent()
}

// withdrawHeld has the held invoices cancelled, whichever shards they are on, once a close costs more than it saves. It looks once in a block.
func (c *Channel) withdrawHeld() {
	if c.watch.Rise.TooExpensive == 0 && c.isOpen() || c.heldJudgedAt == c.env.Height || !c.env.Seeing() || c.env.Unpriced || !c.awaitsClose() {
		return
	}
	c.heldJudgedAt = c.env.Height
	p := c.position()
	// A new connection would take back the HTLCs that are not in our commitment.
	ours, _ := c.commits.Unrevoked()
	signed := slices.DeleteFunc(ours.HTLCs, func(i int) bool { return !p.HTLCs[i].Output })
	if c.limits.Review(risk.AssessWith(p, len(signed))) != risk.GiveBack {
		return
	}
	c.giveBackHeld(func(h *commitments.HTLC) bool { return !h.Windowed })
}

func (c *Channel) giveBackHeld(match func(*commitments.HTLC) bool) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && match(h) && c.commits.Committed(h) && h.Outcome() == nil {
			c.raise(&events.Unclaimable{Channel: c.Alias, ID: h.ID, Hash: h.Hash})
		}
	}
}

// CheckSettle says why an incoming HTLC must not be settled just now.
func (c *Channel) CheckSettle(id uint64) *op.Error {
	h := c.commits.Find(true, id)
	if h != nil && h.ExtraFee == 0 && c.Opening.onTrust() && c.Opening.fundingOverdue() {
		return op.Errorf(op.Unavailable, "channel %v could not enforce the payment: its funding transaction has not been mined", c.Alias)
	}
	onOurs := c.resolver() != nil && c.resolver().monitor.ClosedAs() == onchain.Ours
	if h == nil || !c.awaitsClose() && !onOurs {
		return nil
	}
	var why string
	p := c.position()
	assessment, unpriced := risk.Assess(p), c.env.Unpriced || c.env.Caveats.Unquoted
	switch action, phone := c.limits.Review(assessment), c.env.Unreserved(); {
	case assessment.AtStake <= c.limits.MaxAtRisk.Msat():
		return nil
	// A claim on the payer's commitment pays for itself. One on ours may need a coin, so we publish ours only with one.
	case (h.Windowed || onOurs) && c.onChain() && p.Underpaid(c.commits.Describe(h)) && !p.Backed():
		why = "it is closing, its claim pays less than the market, and no coin is held for it"
	case onOurs && phone && unpriced:
		why = "the market's fee rate is not known yet"
	case h.Windowed || onOurs:
		return nil
	case phone && unpriced:
		why = "the market's fee rate is not known yet"
	case action == risk.GiveBack:
		why = "a close would cost more than it saves"
	case action != risk.CarryOn && c.Guard.InDoubt() && (phone || c.Guard.Restored()):
		why = "fees are rising, and it cannot close early until its peer has confirmed its state"
	case p.Stuck():
		why = "its commitment pays less than the market, and no coin is held for it"
		c.Backing.reserve(c, p.CoinsNeeded())
	default:
		return nil
	}
	return op.Errorf(op.Unavailable, "channel %v could not enforce the payment: %s", c.Alias, why)
}
