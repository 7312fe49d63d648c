package control

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// This file sizes the requests that move whole coins into a channel. See journal/deposits.md.

func errNothingToSweep(field string) *op.Error {
	return &op.Error{Code: op.InsufficientFunds, Field: field, Message: "the wallet's spendable coins leave nothing after the fee and what it keeps for fee bumps"}
}

// priceEverything quotes a splice-in of the whole wallet.
func (c *control) priceEverything(r op.PriceSplice) any {
	sweep, err := c.wallet.Everything(splicing.NeedOf(&r), 0)
	if err != nil {
		return err
	}
	r.Total = max(0, sweep.Total)
	share, _ := splicing.Plan(&r, sweep.Coins)
	if share.Delta < splice.MinOutput {
		return errNothingToSweep("amount_sat")
	}
	r.Quote.Fee, r.Quote.Delta = share.Fee, share.Delta
	return &r.Quote
}

// sizeOpen gives an Open of the whole wallet its capacity. It leaves change, without which a funding could not be bumped.
func (c *control) sizeOpen(r op.Open) (op.Open, *op.Error) {
	if !r.All {
		return r, nil
	}
	rate, channel := cmp.Or(r.FeeRate, c.Chain.FeeRate()), r.Channels[0]
	sweep, err := c.wallet.Everything(wallet.Need{FeeRate: rate, MaxCoins: wallet.MaxSwept}, wallet.BumpMoney)
	if err != nil {
		return r, err
	}
	channel.Capacity = sweep.Total - fundingFee(rate, len(sweep.Coins))
	if channel.Capacity.Msat() <= channel.Push {
		return r, errNothingToSweep("channels[0].capacity_sat")
	}
	r.Channels = []op.NewChannel{channel}
	return r, nil
}

// fundingFee is that of a transaction with one channel and change.
func fundingFee(rate ln.FeeRate, coins int) ln.Sat {
	return rate.Fee(bolt3.TxBaseWeight + 2*bolt3.FundingOutputWeight + wallet.InputsWeight(coins))
}
