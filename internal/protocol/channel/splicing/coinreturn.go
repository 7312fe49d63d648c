package splicing

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// coinReturn is the wallet's spend of a splice-in's coins back to itself. Its fee counts toward the request's limit.
type coinReturn struct {
	Coins []wallet.Coin `cbor:"1,keyasint,omitzero"`
	// Fee is an estimate until a block has shown it.
	Fee ln.Sat `cbor:"2,keyasint,omitzero"`
}

type coinReturns []coinReturn

func (rs *coinReturns) add(coins []wallet.Coin, rate ln.FeeRate, limit ln.Sat) {
	weight := bolt3.TxBaseWeight + ln.Weight(len(coins))*bolt3.KeyInputWeight + bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{}))
	*rs = append(*rs, coinReturn{coins, min(rate.Fee(weight), limit)})
}

// connect takes the real fee of each return that a block holds. Only a return spends nothing but those coins.
func (rs coinReturns) connect(b *chain.Block) {
	for i, r := range rs {
		for _, coin := range r.Coins {
			tx := b.Spender(coin.OutPoint)
			if tx == nil {
				continue
			}
			spent := slices.DeleteFunc(slices.Clone(r.Coins), func(c wallet.Coin) bool { return b.Spender(c.OutPoint) != tx })
			if len(spent) == len(tx.TxIn) && len(tx.TxOut) == 1 {
				rs[i].Fee = wallet.Sum(spent) - ln.Sat(tx.TxOut[0].Value)
				break
			}
		}
	}
}

// countReplacement takes a candidate that has locked. A return leaves a dead candidate, so what we have paid to replace
// that without the request is part of its cost. It takes a nil request.
func (r *request) countReplacement(k *Candidate) {
	if r != nil && len(r.Returns) > 0 && k.Request != r.ID && k.Fee > 0 {
		r.Returns = append(r.Returns, coinReturn{Fee: k.Fee})
	}
}

func (rs coinReturns) fees() (sum ln.Sat) {
	for _, r := range rs {
		sum += r.Fee
	}
	return sum
}
