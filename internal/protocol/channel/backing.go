package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// An end with no reserve refuses payments while its commitment cannot pay the market. A coin for the commitment's child
// does as well, but only if nothing else can take it. So such a refusal asks the wallet for one, and the payer's next try is taken.
const (
	// backingBlocks is how long a coin waits for that try.
	backingBlocks = 2
	// backingCoins keeps the child small.
	backingCoins = 4
)

// backing is what the wallet holds for a close that has not begun.
type backing struct {
	// Ticket names the answer that we are waiting for, if any.
	Ticket uint64 `cbor:"1,keyasint"`
	// Worth is what the coins bring.
	Worth ln.Sat `cbor:"2,keyasint"`
	// Until is the height from which they go back, unless a payment rests on them. Zero means that we have not asked.
	Until int32 `cbor:"3,keyasint"`
}

func (b *backing) reserve(c *Channel, needed ln.Sat) {
	if b.Ticket != 0 || !c.isOpen() {
		return
	}
	b.Ticket, b.Until = c.serial(), c.env.Height+backingBlocks
	// Half as much again allows for more payments, and for a rise.
	need := wallet.Need{Amount: 3*needed/2 - b.Worth, FeeRate: c.env.Market(), MaxCoins: backingCoins}
	c.raise(&events.NeedCoins{Ticket: b.Ticket, Need: need, Claims: true})
}

// granted takes the wallet's answer. A stale one was followed by our ReleaseCoins.
func (b *backing) granted(g *letters.Grant) {
	if g.Ticket == b.Ticket {
		b.Ticket, b.Worth = 0, b.Worth+wallet.Sum(g.Coins)
	}
}

// spare reports whether the coins should go back. At a close they do so just before its Monitor asks for them.
func (b *backing) spare(c *Channel) bool {
	needsIt := func(h *commitments.HTLC) bool { return h.Incoming && atStake(h) && c.HasOutput(h.Amount) }
	switch {
	case b.Until == 0:
		return false
	case !c.offChain():
		return true
	default:
		ahead := 2*c.commits.HeldRate() >= 3*c.env.Market() && !c.position().MayBePinned()
		return c.env.Height >= b.Until && (ahead || !slices.ContainsFunc(c.commits.HTLCs(), needsIt))
	}
}

func (b *backing) returnSpare(c *Channel) {
	if b.spare(c) {
		*b = backing{}
		c.raise(&events.ReleaseCoins{Claims: true})
	}
}

// seekCoin asks the wallet, once in a block, for the coin that would let a deferred close go ahead.
func (b *backing) seekCoin(c *Channel, h *commitments.HTLC) {
	if b.Until < c.env.Height+backingBlocks && b.Ticket == 0 && c.watch.ReliesOnWindow(h) && !c.Guard.MayBeOld() {
		b.reserve(c, c.watch.CoinsToClose(h))
		c.env.RecheckBy(c.env.Now.Add(base.BlindRecheck)) // a phone may not be running at the next block
	}
}
