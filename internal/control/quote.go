package control

import (
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/settlement"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// price plans a splice as its channel would, with the coins that the wallet would give it now.
func (c *control) price(r *op.PriceSplice) any {
	script := r.Script
	if len(script) == 0 {
		script = commit.KeyOutput(curve.Point{})
	}
	quote := r.Quote
	share, short := splice.Plan(r.Amount, script, nil, quote.FeeRate, r.Common)
	if short > 0 {
		need := wallet.Need{Amount: short, FeeRate: quote.FeeRate, WithPrevTx: !quote.InSettlement}
		if quote.InSettlement {
			need.MaxCoins = settlement.MaxCoins
		}
		coins, err := c.wallet.Select(need)
		if err != nil {
			return err
		}
		share, _ = splice.Plan(r.Amount, script, coins, quote.FeeRate, r.Common)
	}
	quote.Fee, quote.Delta = share.Fee, share.Delta
	return &quote
}
