package control

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// price plans a splice as its channel would, with the coins that the wallet would give it.
func (c *control) price(r *op.PriceSplice) any {
	if r.AllIn {
		return c.priceEverything(*r)
	}
	share, need := splicing.Plan(r, nil)
	if need != nil {
		if c.Coordinator && r.Quote.InSettlement { // which the settlement keeps as its change
			need.Amount += splice.MinHubChange
		}
		coins, err := c.wallet.Foresee(channelOwner(r.Channel, false), *need)
		if err != nil {
			return &op.Error{Code: err.Code, Field: "amount_sat", Message: err.Message}
		}
		share, _ = splicing.Plan(r, coins)
	}
	if err := splicing.CheckFee(share.Fee, r.FeeLimit); err != nil {
		return err
	}
	if r.Admit && need != nil {
		c.wallet.Promise(channelOwner(r.Channel, false), r.Channel, need.Amount)
	}
	quote := r.Quote
	quote.Fee, quote.Delta = share.Fee, share.Delta
	return &quote
}

func (c *control) checkFunds(m *letters.CheckFunds) {
	if m.Void {
		c.wallet.Retract(channelOwner(m.Channel, false), m.Amount)
		return
	}
	enough := !c.trust.Halted && c.coordinator.CanDraw(m.Channel, m.Amount)
	if enough && m.Keep {
		c.wallet.Promise(channelOwner(m.Channel, false), m.Channel, m.Amount)
	}
	c.tell(&letters.FundsChecked{Order: m.Order, Ticket: m.Ticket, Enough: enough})
}

// reserve gives a splice-in that has no earmark only what the others can spare.
func (c *control) reserve(owner string, n wallet.Need) ([]wallet.Coin, *op.Error) {
	if !n.ForClose && !c.wallet.Earmarked(owner) {
		if err := c.wallet.CheckSpare(owner, n); err != nil {
			return nil, err
		}
	}
	return c.wallet.Reserve(owner, n)
}

// askLapse is for a promise whose earmark has not come in time.
func (c *control) askLapse(owner string, alias ln.ShortID, until time.Time) {
	c.tell(&letters.Lapse{Owner: owner, Until: until, Channel: alias})
}
