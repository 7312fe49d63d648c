package tower

import (
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// The pace of a claim's fee, in blocks.
const (
	// slowestStep is the most blocks that pass over one version, if the next is valid.
	slowestStep = 15
	// topAt is the commitment's depth by which a claim that blocks pass over should pay its highest fee. From there on it bids twice the market.
	topAt = bolt3.ClaimWindow - 6
)

// claimID names one channel's claim.
type claimID struct {
	channel curve.Point
	output  wire.OutPoint
}

// climb is how far a claim has gone up its Ladder. The zero value has offered nothing.
type climb struct {
	fee ln.Sat
	// depth is the commitment's at the last offer. missed counts the offers of this fee that a block has passed over.
	depth, missed int
}

// next returns the version to offer on an output of that amount, or nil if the next block could hold none.
// That is the cheapest which pays the market, and a dearer one only once blocks have passed it over.
func (c *climb) next(l Ladder, amount ln.Sat, depth int, market ln.FeeRate) *wire.MsgTx {
	valid := l
	if i := slices.IndexFunc(l, func(tx *wire.MsgTx) bool { return int64(tx.TxIn[0].Sequence) > int64(depth) }); i >= 0 {
		valid = l[:i]
	}
	if len(valid) == 0 {
		return nil
	}
	feeOf := func(tx *wire.MsgTx) ln.Sat { return amount - ln.Sat(tx.TxOut[0].Value) }
	if depth >= topAt {
		market *= 2
	}
	least := max(c.fee, market.Fee(ln.Weight(blockchain.GetTransactionWeight(btcutil.NewTx(l[0])))))
	if c.depth > 0 && depth > c.depth {
		c.missed++
		// The blocks that are left are shared among the dearer versions.
		dearer := len(l) - 1 - slices.IndexFunc(l, func(tx *wire.MsgTx) bool { return feeOf(tx) >= c.fee })
		if c.missed >= slowestStep || c.missed*(dearer-1) >= topAt-depth {
			least = max(least, c.fee+1)
		}
	}
	tx := valid[len(valid)-1]
	if i := slices.IndexFunc(valid, func(tx *wire.MsgTx) bool { return feeOf(tx) >= least }); i >= 0 {
		tx = valid[i]
	}
	if c.depth = depth; feeOf(tx) != c.fee {
		c.fee, c.missed = feeOf(tx), 0
	}
	return tx
}
