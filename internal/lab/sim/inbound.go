package sim

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// buyInbound has a phone ask for capacity at the hub's price, or now and then for less.
func (w *world) buyInbound() {
	e := pick(w, where(w.openEnds(), func(e *end) bool { return e.node != w.hub })...)
	if e == nil {
		return
	}
	inbound := ln.Sat(25_000 + w.rand.IntN(400_000))
	price, err := terms.Price(inbound)
	w.must(err)
	if w.oneIn(8) {
		price--
	} else {
		e.wanted = append(e.wanted, inbound)
	}
	e.node.call(e.shard(), &op.RequestSplice{Key: w.newKey(), Channel: e.alias, Amount: -price, Inbound: inbound, FeeLimit: feeLimit}, nil)
	if w.oneIn(8) { // at a feerate that only the larger purchases pay for
		w.after(time.Second, func() { w.hub.call(group.Control, &op.Settle{Key: w.newKey(), FeeRate: 6000}, nil) })
	}
}

// checkSale holds the hub to adding no capacity for less than its own part of a settlement's fee.
func (e *end) checkSale(m *lnwire.RollCall) {
	const hubWeight = 4 * 114
	for _, inbound := range e.wanted {
		price, _ := terms.Price(inbound)
		if m.Request != 0 && m.HubDelta == inbound+price && m.FeeRate.Fee(hubWeight) > price {
			e.fail("%v sells capacity for %d sat at a cost of %d", e, price, m.FeeRate.Fee(hubWeight))
		}
	}
}

// priceIn returns what a splice paid the hub for capacity, going by what it added to the hub's balance.
func (c *channel) priceIn(f *funding) (price ln.Sat) {
	side := c.endOf(c.hub).side
	if i := slices.IndexFunc(c.wanted, func(inbound ln.Sat) bool {
		price, _ = terms.Price(inbound)
		return f.balances[side]-f.parent.balances[side] == (inbound + price).Msat()
	}); i < 0 {
		return 0
	}
	return price
}

// chargeInbound moves the price of each purchase that was mined.
func (c *channel) chargeInbound(due map[*node]ln.Msat) {
	for f, _ := c.current(); f.parent != nil; f = f.parent {
		if price := c.priceIn(f); price > 0 {
			c.count("capacity bought")
			due[c.hub] += price.Msat()
			due[c.endOf(c.hub).other().node] -= price.Msat()
		}
	}
}
