package settlement

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// refund pays an abandoned settlement's coins back to the hub, which kills all its candidates. The
// members' coins are held until it confirms, so it outlives the settlement and follows the market.
type refund struct {
	ID     uint64
	Coins  []wallet.Coin
	Change []byte
	// Fee is that of the latest transaction, and SpentAt the height of whichever was mined.
	Fee     ln.Sat
	SpentAt int32
}

// takeBack starts the settlement's refund.
func (s *settlement) takeBack() {
	r := &refund{ID: s.ID, Coins: s.Coins, Change: s.Change}
	s.c.refunds = append(s.c.refunds, r)
	s.c.publishRefund(r, r.fee(max(s.FeeRate, s.c.Chain.FeeRate())))
}

func (r *refund) weight() ln.Weight {
	return bolt3.TxBaseWeight + ln.Weight(len(r.Coins))*bolt3.KeyInputWeight + bolt3.OutputWeight(r.Change)
}

// budget is all that the coins can pay.
func (r *refund) budget() ln.Sat { return wallet.Sum(r.Coins) - splice.MinOutput }

func (r *refund) fee(rate ln.FeeRate) ln.Sat { return min(rate.Fee(r.weight()), r.budget()) }

// replacement returns the fee that reaches the market and outbids the last, or 0 if none is needed or possible.
func (r *refund) replacement(market ln.FeeRate) ln.Sat {
	due, least := r.fee(market), r.Fee+ln.MinFeeRate.Fee(r.weight())
	if due <= r.Fee || least > r.budget() {
		return 0
	}
	return max(due, least)
}

func (c *Coordinator) publishRefund(r *refund, fee ln.Sat) {
	tx := spend(r.Coins)
	tx.AddTxOut(wire.NewTxOut(int64(wallet.Sum(r.Coins)-fee), r.Change))
	c.signCoins(tx, r.Coins)
	c.Wallet.Publish(tx)
	r.Fee = fee
	c.saveRefund(r)
}

func (c *Coordinator) saveRefund(r *refund) { c.Env.Put(key(refundKind, r.ID), codec.Marshal(r)) }

// followRefunds replaces each refund that the market has left behind, and drops those that are final.
func (c *Coordinator) followRefunds(b *chain.Block) (changed bool) {
	c.refunds = slices.DeleteFunc(c.refunds, func(r *refund) bool {
		before := r.SpentAt
		if b.Spender(r.Coins[0].OutPoint) != nil {
			r.SpentAt = b.Height
		} else if r.SpentAt >= b.Height {
			r.SpentAt = 0
		}
		final := chain.Depth(r.SpentAt, b.Height) >= chain.FinalDepth
		// A block that we have yet to read may hold it.
		waiting := r.SpentAt == 0 && b.Height >= c.present()
		switch next := r.replacement(c.Chain.FeeRate()); {
		case final:
			c.Env.Delete(key(refundKind, r.ID))
		case waiting && next != 0:
			c.Log.Info("raising the fee that ends an abandoned settlement", "settlement", r.ID, "fee_sat", next)
			c.publishRefund(r, next)
		case r.SpentAt != before:
			c.saveRefund(r)
		default:
			return false
		}
		changed = true
		return final
	})
	return changed
}
