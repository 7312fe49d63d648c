package channel

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// confirmTime is long enough to connect to a peer over a slow link, and hear its channel_reestablish.
const confirmTime = 10 * time.Second

// Duty names what the channel waits for before it can publish a transaction that is due at this height, or is empty.
// It never names a wait for a block, so an app can afford to stay until it is over.
func (c *Channel) Duty() string {
	r := c.resolver()
	switch {
	case c.awaitsClose() && (r == nil || !r.monitor.Published()) && c.asksPeerFirst():
		return "a payment is due to be claimed on chain, unless the peer answers"
	case c.tower.wallet.behind && c.awaitsWallet():
		return "a close is waiting for the wallet"
	case r == nil || c.Closed():
	case r.frozen.Sweep == nil || r.monitor.AwaitsCoins():
		return "a close is waiting for the wallet"
	case c.Closing.Forced && c.awaitsClose() && !r.monitor.Published() && !c.Guard.MayPublish() && c.env.Now.Sub(c.env.Grace.Began()) <= confirmTime:
		return "a force-close is waiting for the peer to confirm our commitment"
	case r.unquoted || r.monitor.AwaitsServer():
		return "a force-close is waiting for a chain server"
	case r.searching:
		return "a commitment is being searched for HTLCs"
	case r.peeking:
		return "a close is waiting for a look into the mempool"
	}
	return ""
}

// asksPeerFirst reports whether a claim is overdue, and the peer still has its grace period in which to settle it.
func (c *Channel) asksPeerFirst() bool {
	overdue := func(h *commitments.HTLC) bool { return h.Incoming && h.Preimage != nil && c.watch.Overdue(h) }
	return c.env.Now.Sub(c.env.Grace.Began()) <= base.GraceTime && slices.ContainsFunc(c.commits.HTLCs(), overdue)
}

// BidAgain has a close follow a rise in the feerate before the next block, and reports whether the channel must be advanced.
func (c *Channel) BidAgain() bool {
	r := c.resolver()
	v := onchain.View{FeeRate: c.env.Seconded(), Dearest: c.env.Dearest, Caveats: c.env.Caveats}
	return r != nil && (r.monitor.BidAgain(v) || r.unquoted && !r.awaitsQuote())
}
