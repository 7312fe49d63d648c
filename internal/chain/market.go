package chain

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// A machine whose servers have no estimate of fees takes the other machines'. Failing that it guesses, from the last
// blocks if those were full, and otherwise that nothing has changed.

const (
	// pricedBlocks is how many blocks a guess takes the cheapest of, since a miner can pay itself any fee.
	pricedBlocks = 3
	// fullBlock is the weight from which a block has left transactions out.
	fullBlock = 3_600_000
	// rateLife is how long a rate is the market's with no word from a server: about a block.
	rateLife = 10 * time.Minute
	// rateMemory is the gap after which the last rate is no better a guess than the one that a node starts with.
	rateMemory = 24 * time.Hour
)

// market is what a Lookout holds about fees.
type market struct {
	own, others, dearest atomic.Int64
	guessing             atomic.Bool
}

// Estimate returns the market's rate by this machine's own servers, or zero.
func (l *Lookout) Estimate() ln.FeeRate {
	if l == nil {
		return 0
	}
	return ln.FeeRate(l.market.own.Load())
}

// Quote takes the Estimates of the other machines that can be heard.
func (l *Lookout) Quote(estimates []ln.FeeRate) {
	if l == nil {
		return
	}
	var median ln.FeeRate
	if known := slices.DeleteFunc(slices.Sorted(slices.Values(estimates)), func(r ln.FeeRate) bool { return r == 0 }); len(known) > 0 {
		median = known[len(known)/2]
	}
	l.market.others.Store(int64(median))
}

// Guess says whether the Source's fee rate rests on no server's estimate.
func (l *Lookout) Guess(guessing bool) { l.market.guessing.Store(guessing) }

// Dispute takes the highest estimate of the servers that may be the only honest one.
func (l *Lookout) Dispute(dearest ln.FeeRate) { l.market.dearest.Store(int64(dearest)) }

// Guessing returns what Guess last said.
func (l *Lookout) Guessing() bool { return l != nil && l.market.guessing.Load() }

// prices has the last blocks that were read, each in the place of its height.
type prices [pricedBlocks]struct {
	height int32
	// rate is the mean of its transactions', or zero if it had room for more.
	rate ln.FeeRate
}

func (p *prices) note(b *Block) {
	price := &p[b.Height%pricedBlocks]
	price.height, price.rate = b.Height, b.Price
}

// PriceOf returns the MeanRate of a block, or zero if it had room for more.
func PriceOf(b *wire.MsgBlock, subsidy int64) ln.FeeRate {
	weight := int64(3*b.SerializeSizeStripped() + b.SerializeSize())
	if weight < fullBlock {
		return 0
	}
	return MeanRate(b.Transactions[0], subsidy, weight)
}

// MeanRate is that of the transactions in a block of some weight, by what its coinbase has collected.
func MeanRate(coinbase *wire.MsgTx, subsidy, weight int64) ln.FeeRate {
	fees := -subsidy
	for _, out := range coinbase.TxOut {
		fees += out.Value
	}
	return min(max(ln.FeeRate(fees/(weight/1000)), ln.MinFeeRate), ln.SatPerVByte(maxFeeRate))
}

// guess returns zero unless the blocks up to the tip, or the one before it, were all full.
func (p *prices) guess(tip int32) ln.FeeRate {
	least := p[0].rate
	for _, price := range p {
		if least = min(least, price.rate); price.height < tip-pricedBlocks {
			return 0
		}
	}
	return least
}
