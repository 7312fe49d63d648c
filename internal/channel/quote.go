package channel

import (
	"cmp"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

// Quote checks a request without making it, and says what the wallet must know to price it.
func (c *Channel) Quote(r *op.RequestSplice) (*op.PriceSplice, *op.Error) {
	if err := c.checkRequest(r); err != nil {
		return nil, err
	}
	p := &op.PriceSplice{Amount: r.Amount, Script: r.Script}
	rate := c.env.FeeRate
	switch {
	case r.Mode == op.SpliceAuto && c.Settles:
		p.Quote.InSettlement, p.Common = true, splice.ChannelWeight
	case r.Mode != op.SpliceJoin:
		p.Common, rate = initiatorWeight, cmp.Or(r.FeeRate, rate)
	}
	p.Quote.FeeRate = max(rate, ln.MinFeeRate)
	return p, nil
}
