package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// On its own commitment, a node with no coin can claim an HTLC only at the prepaid fee. On the payer's it can pay any
// fee out of the HTLC. So a thief wants ours mined in a spike, and can ask for it with an error or a protocol fault.

// awaitsCoin reports whether our commitment must stay secret until we could pay for it and for its windowed claims.
func (r *resolver) awaitsCoin() bool { return r.withholdsFor(r.c.watch.LacksCoin) }

// awaitsQuote reports whether it must stay secret until an estimate has come, which may show that we could not.
func (r *resolver) awaitsQuote() bool {
	return r.withholdsFor(func(*commitments.HTLC) bool { return r.c.quoteIsComing() })
}

// withholdsFor reports whether our commitment can wait, and one of its claims has a reason to.
func (r *resolver) withholdsFor(reason func(*commitments.HTLC) bool) (waits bool) {
	c := r.c
	if !c.Closing.Forced || c.Closing.Ordered || c.spent() || r.monitor.Published() || !c.Guard.MayPublish() {
		return false
	}
	for _, h := range c.commits.HTLCs() {
		switch {
		case !h.Incoming || h.Preimage == nil || !c.HasOutput(h.Amount):
		case !h.Windowed: // waiting would lose this one
			return false
		default:
			waits = waits || c.watch.WorthWaitingFor(h) && reason(h)
		}
	}
	return waits
}

// standby is what the Monitor should hold in coins that it has no use for yet: so that our commitment
// can be published, whatever else it waits for, or so that a held payment can be settled.
func (r *resolver) standby() ln.Sat {
	c := r.c
	if !c.rates.NeedsPrepaid() || !r.mayCloseOnOurs() {
		return 0
	}
	var toPublish, toSettle ln.Sat
	p := c.position()
	for i, h := range c.commits.HTLCs() {
		if !h.Incoming || !c.commits.Committed(h) || !c.watch.WorthWaitingFor(h) {
			continue
		}
		if h.Windowed && h.Preimage != nil && !r.monitor.Published() && !c.spent() {
			toPublish = max(toPublish, c.watch.CoinsToClose(h))
		}
		if h.Outcome() == nil && p.Underpaid(p.HTLCs[i]) && risk.Assess(p).AtStake > c.limits.MaxAtRisk.Msat() {
			toSettle = p.CoinsNeeded()
		}
	}
	if toSettle > p.Coins { // It comes first, since the wallet may refuse the larger sum.
		return toSettle
	}
	return max(toPublish, toSettle)
}

func (r *resolver) mayCloseOnOurs() bool {
	kind := r.monitor.ClosedAs()
	return !r.c.Recovers() && (kind == onchain.Unspent || kind == onchain.Ours)
}

// Share adds what the channel may need of the wallet's coins, to claim its payments on our own commitment.
func (c *Channel) Share(all *onchain.Sharers) {
	var claims int
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && atStake(h) && c.watch.WorthWaitingFor(h) {
			claims++
		}
	}
	weight, coins := risk.Close{Outputs: len(c.commits.HTLCs())}.PackageWeight(), c.Backing.Worth
	// Another channel asks, perhaps while this one waits for the curve in freeze. It then has no Monitor yet, and counts as open.
	if r := c.resolver(); r != nil && r.monitor != nil {
		if coins += r.monitor.Coins(); r.monitor.ClosedAs() != onchain.Unspent {
			weight, claims = 0, r.monitor.Claims()
		}
	}
	if claims > 0 {
		all.Weight += weight + onchain.ClaimsWeight(claims)
		all.Coins += coins
	}
}

// Party returns the channel's close for onchain.Allot, if it has one.
func Party(c *Channel) (party onchain.Party, closing bool) {
	r := c.resolver()
	if r == nil || c.Closed() {
		return party, false
	}
	return onchain.Party{Monitor: r.monitor, View: r.market()}, true
}

func (c *Channel) sharers() (others onchain.Sharers) {
	if c.env.Sharers != nil {
		others = c.env.Sharers(c)
	}
	return others
}
