package channel

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// Granted takes the wallet's answer.
func (c *Channel) Granted(g *letters.Grant) {
	if g.Back != (chainhash.Hash{}) {
		if c.resolver != nil {
			c.resolver.closer.Back(g.Back)
		}
		return
	}
	if g.Claims && g.Ticket != 0 {
		c.Backing.granted(g)
		return
	}
	if g.Claims {
		c.resolver.closer.Grant(g.Coins, c.env.Height)
		return
	}
	c.Purse.Take(g)
}

// CoinSpent says that a block has spent a coin of the channel's claims. One that is still to come speaks for itself.
func (c *Channel) CoinSpent(coin wire.OutPoint, height int32) {
	if c.resolver != nil && height <= c.env.Height {
		c.resolver.closer.CoinSpent(coin, height)
	}
}

func (c *Channel) askWallet(need wallet.Need) {
	if c.Purse.Ticket == 0 {
		c.raise(c.Purse.Ask(c.serial(), need))
	}
}

var (
	errWaiting = errors.New("waiting for the wallet")
	errNoCoins = errors.New("the wallet cannot fund the splice")
	errUnripe  = fmt.Errorf("%w for the wallet's coins to be 3 blocks deep, and free", errPassing)
)

// share works out what the request, which may be nil, brings to a splice at that rate. It returns
// errWaiting while it asks the wallet for what is missing.
func (r *request) share(rate ln.FeeRate, common ln.Weight) (splice.Share, error) {
	if r == nil {
		s, _ := splice.Plan(0, nil, nil, rate, common)
		return s, nil
	}
	if r.Inbound != 0 {
		return r.purchase(rate, common)
	}
	c := r.c
	if h := as[*hubSplice](c); h != nil && r.draws() {
		if r.Sale == nil { // it pays as it was quoted
			common += bolt3.KeyInputWeight + bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{}))
		}
		return r.draw(h.Roll, splice.Draw(r.Amount, rate, common))
	}
	p, script := &c.Purse, r.Script
	if r.Amount > 0 || len(script) == 0 {
		script = p.Script
	}
	inSettlement := r.Mode == op.SpliceAuto
	s, need := Plan(&op.PriceSplice{Quote: op.SpliceQuote{InSettlement: inSettlement, FeeRate: rate}, Amount: r.Amount, Script: script, Common: common}, p.Coins)
	switch {
	case need != nil && p.Refusal != "":
		if p.Passing && !inSettlement {
			r.retry.later(c.env)
		}
		return s, takeRefusal(p)
	case need != nil && r.retry.pending(c.env):
		return s, errUnripe
	case need != nil:
		c.askWallet(*need)
		return s, errWaiting
	case script == nil:
		c.askWallet(wallet.Need{})
		return s, errWaiting
	}
	return s, r.checkFee(s)
}

func takeRefusal(p *base.Purse) error {
	refusal := p.Refusal
	if p.Refusal, p.Roll = "", 0; p.Passing {
		return errUnripe
	}
	return fmt.Errorf("%w: %s", errNoCoins, refusal)
}

func (r *request) checkFee(s splice.Share) error {
	if err := CheckFee(s.Fee, r.FeeLimit); err != nil {
		return errors.New(err.Message)
	}
	if len(r.Returns) > 0 && s.Fee > r.feeLeft() {
		return fmt.Errorf("its fee of %d sat, with the %d that the return of its coins has cost, is above the limit of %d", s.Fee, r.Returns.fees(), r.FeeLimit)
	}
	return nil
}

// feeLeft is what the returns of its coins have left of its limit. It is never zero, which would mean no limit.
func (r *request) feeLeft() ln.Sat { return max(1, r.FeeLimit-r.Returns.fees()) }

// draws reports whether the request is a hub's splice-in in a settlement. With coins of their own, a settlement
// could hold only as many of those as the hub has coins.
func (r *request) draws() bool { return r.c.env.Coordinator && r.settling() != nil && r.Amount > 0 }

// draw is share for such a request.
func (r *request) draw(roll uint64, s splice.Share) (splice.Share, error) {
	c, p := r.c, &r.c.Purse
	switch err := r.checkFee(s); {
	case err != nil:
		return s, err
	case p.Roll != roll:
		p.Roll, p.Ticket, p.Refusal = roll, c.serial(), ""
		c.raise(&events.Report{Roll: roll, Channel: c.Alias, Draw: s.Drawn, Ticket: p.Ticket})
		return s, errWaiting
	case p.Ticket != 0:
		return s, errWaiting
	case p.Refusal != "":
		return s, takeRefusal(p)
	}
	s.Delta += r.Sale.price()
	return s, nil
}

// returnCoins gives the coins back as soon as no negotiation and no candidate can use them.
func (c *Channel) returnCoins() {
	p, r := &c.Purse, c.Request
	if p.Ticket == 0 && len(p.Coins) == 0 && p.Refusal == "" && p.Roll == 0 {
		return
	}
	inSettlement := r != nil && c.part() != nil && c.part().holds(r.ID)
	standard := r != nil && r.Mode != op.SpliceAuto && c.Online()
	closing := c.Closing.Wanted && p.Ticket != 0 && !c.Gone()
	if !inSettlement && !standard && !closing && !r.carried() {
		*p = base.Purse{Script: p.Script}
		c.raise(&events.ReleaseCoins{})
	}
}
