package wallet

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// PoolCoin is the least that a coin must hold to count as one of the pool.
	PoolCoin ln.Sat = 1_000_000
	// splitAfter leaves the operator time to spend a deposit, which fills the pool for less.
	splitAfter = 10 * time.Minute
	splitOwner = "split"
	// splitShare keeps the fee for new coins under a thousandth of what they are cut from.
	splitShare = 1000
	// cheapRate is 10 sat/vB. Up to that, one payment may fill the whole pool.
	cheapRate ln.FeeRate = 2500
)

// PoolShort returns how many coins the wallet lacks of size, now or once its transactions confirm. Those
// that spender has reserved do not count.
func (w *Wallet) PoolShort(size int, spender string) int {
	for _, c := range w.View().Coins {
		if c.Amount >= PoolCoin && c.ReservedBy != anchorOwner && c.ReservedBy != spender && w.held[c.OutPoint] != spender {
			size--
		}
	}
	return size
}

// cut says how many coins to cut from spender's change for the pool, and how large. At least half stays in
// one piece, for large channels.
func (w *Wallet) cut(spender string, change ln.Sat) (pieces int, each ln.Sat) {
	if w.Pool == 0 {
		return 0, 0
	}
	each = max(PoolCoin, change/ln.Sat(2*w.Pool))
	return max(0, min(w.PoolShort(w.Pool, spender)-1, int(change/2/each))), each
}

// spare returns the free coins without a quarter of the pool, its smallest. Those are for settlements and
// splices, whose peers take only confirmed coins. Nor are deposits to swap-in addresses spare.
func (w *Wallet) spare() []*coin {
	coins := slices.DeleteFunc(w.free(false), w.isSwapIn)
	slices.SortStableFunc(coins, func(a, b *coin) int { return cmp.Compare(a.Amount, b.Amount) })
	first, _ := slices.BinarySearchFunc(coins, PoolCoin, func(c *coin, least ln.Sat) int { return cmp.Compare(c.Amount, least) })
	return slices.Delete(coins, first, min(first+w.Pool/4, len(coins)))
}

// CanSpare reports whether Build may pay an amount beside transactions that are built and not yet sent. It must need
// neither change nor the coins that are kept for settlements, nor fill the anchor reserve, which they may be doing.
func (w *Wallet) CanSpare(amount ln.Sat, rate ln.FeeRate) bool {
	spare := Sum(plain(w.spare()))
	return spare > amount+rate.Fee(maxStandardWeight) && w.AnchorsToAdd(spare) == 0
}

// Room returns how many of the wallet's own transactions are unconfirmed, and about how many more it could
// build before the next block.
func (w *Wallet) Room() (used, left int) {
	for _, c := range w.spare() {
		if c.Amount >= PoolCoin {
			left += maxFamily
		}
	}
	for _, f := range w.families() {
		if len(f.change) > 0 {
			left += max(0, f.room())
		}
		for _, p := range f.members {
			if p.Own != nil {
				used++
			}
		}
	}
	return used, left
}

// Splitter fills the pool and the anchor reserve from a large coin that nothing else spends.
type Splitter struct {
	wallet *Wallet
	// splitAt is when it will, or zero.
	splitAt time.Time
}

// toSplit returns the largest free coin, if the pool or the reserve is under half full and that coin would help.
func (s *Splitter) toSplit() *coin {
	if s.wallet.Pool == 0 && s.wallet.AnchorReserve == 0 {
		return nil
	}
	free := slices.DeleteFunc(s.wallet.free(false), s.wallet.isSwapIn)
	if len(free) == 0 {
		return nil
	}
	largest := slices.MaxFunc(free, func(a, b *coin) int { return cmp.Compare(a.Amount, b.Amount) })
	forPool := s.wallet.PoolShort(s.wallet.Pool/2, splitOwner) > 0 && largest.Amount >= ln.Sat(s.wallet.Pool)*PoolCoin
	if !forPool && s.wallet.AnchorsToAdd(largest.Amount) <= anchorCoins/2 {
		return nil
	}
	return largest
}

// watch starts or ends the wait before a split.
func (s *Splitter) watch() {
	if s.toSplit() == nil {
		s.splitAt = time.Time{}
	} else if s.splitAt.IsZero() {
		s.splitAt = s.wallet.env.Now().Add(splitAfter)
	}
}

// Tick splits a large coin that has lain unused while the pool was short. It returns when to call it again.
func (s *Splitter) Tick() (wake time.Time) {
	if s.splitAt.IsZero() || s.wallet.env.Now().Before(s.splitAt) {
		return s.splitAt
	}
	s.splitAt = time.Time{}
	c := s.toSplit()
	if c == nil || len(s.wallet.state.Earmarks) > 0 {
		return s.splitAt
	}
	d := s.wallet.newDraft(s.wallet.source.FeeRate())
	d.addAnchors(s.wallet.AnchorsToAdd(c.Amount))
	// A fee spike can be sat out: the next block starts another wait.
	if d.rate.Fee(d.weight+ln.Weight(s.wallet.Pool)*changeWeight) > c.Amount/splitShare {
		return s.splitAt
	}
	s.wallet.hold(splitOwner, c)
	coins := []Coin{c.Coin}
	fee := d.finish(splitOwner, coins)
	s.wallet.Send(d.tx, coins, Bumping{})
	s.wallet.Release(splitOwner)
	s.wallet.Log.Info("splitting a large coin, to have free ones for openings and settlements", "txid", d.tx.TxHash(), "fee_sat", fee)
	return s.splitAt
}

// CoinsForSale is how many inputs may fund an amount that is sold at a price, if it costs that much with one.
func CoinsForSale(amount, price, cost ln.Sat, rate ln.FeeRate) int {
	paid := max(0, price-cost) / max(1, rate.Fee(InputsWeight(1)))
	// The wallet itself cuts its money down to coins of the pool's size, so those must always do.
	return 1 + int(max(paid, (amount+2*price)/PoolCoin))
}
