package channel

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/letters"
)

// A sponsor's budget is never renewed, so a channel asks for a gift only when the wallet has read the chain and refused it a coin.

// walletWord is the wallet's last answer about coins for a close.
type walletWord struct {
	// refusedAt is our height at a refusal that stands. behind says that the wallet had blocks to read.
	refusedAt int32
	behind    bool
	at        time.Time
}

func (c *Channel) hearWallet(g *letters.Grant) {
	c.tower.wallet = walletWord{behind: g.Passing, at: c.env.Now}
	if g.Refusal != "" && !g.Passing {
		c.tower.wallet.refusedAt = c.env.Height
	}
}

// shortfall is what the tower's sponsor is asked for.
func (c Warded) shortfall() ln.Sat {
	if c.tower.wallet.refusedAt < max(c.env.Height, c.env.Tip) {
		return 0
	}
	return c.lacks()
}

// lacks is what a close, or one that is put off for want of it, lacks in coins. No coin ends the wait of a disk that may be old.
func (c Warded) lacks() (lacks ln.Sat) {
	r := c.resolver()
	if r != nil && r.Progress.NeedsCoins {
		lacks = r.askedFor
	}
	deferred := func(h *commitments.HTLC) bool {
		return h.Incoming && h.Preimage != nil && c.watch.WorthWaitingFor(h) && c.watch.LacksCoin(h) && (r != nil && r.awaitsCoin() || r == nil && c.watch.ReliesOnWindow(h) && !c.Guard.MayBeOld())
	}
	if r != nil && r.Progress.NeedsCoins && lacks == 0 || slices.ContainsFunc(c.commits.HTLCs(), deferred) {
		lacks = max(lacks, c.position().CoinsNeeded())
	}
	return lacks
}

// awaitsWallet reports whether the channel lacks coins, and has no answer that a sponsor could go by.
func (c *Channel) awaitsWallet() bool {
	return c.env.HasTower && !c.Gone() && c.env.Height >= c.env.Tip && c.tower.wallet.refusedAt < c.env.Height && Warded{c}.lacks() > 0
}

// askWalletAgain gets that answer. A close asks only once in a block, which may have been in an earlier run, or too soon.
func (c *Channel) askWalletAgain() (wake time.Time) {
	r, word := c.resolver(), &c.tower.wallet
	if !c.env.HasTower || !word.at.IsZero() && !word.behind || !c.awaitsWallet() {
		return wake
	}
	if next := word.at.Add(base.BlindRecheck); next.After(c.env.Now) {
		return next
	}
	if r != nil {
		r.monitor.AskAgain()
	} else {
		c.Backing.reserve(c, Warded{c}.lacks())
	}
	return wake
}
