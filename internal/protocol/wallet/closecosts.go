package wallet

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/risk"
)

// A hub's channels can need more for their closes than AnchorReserve. The wallet then keeps the larger sum, in coins of any size.

// CloseCostLasts is for how many blocks a sum counts. HTLCs come and go, so the wallet goes by the day's peak.
const CloseCostLasts = 144

// closeCost is what the channels needed at a height.
type closeCost struct {
	Amount ln.Sat `cbor:"2,keyasint"`
	Height int32  `cbor:"3,keyasint"`
}

// closeReport is one shard's part of that.
type closeReport struct {
	closeCost
	slots slot.Set
	// timeouts is what its windowed forwards need.
	timeouts ln.Sat
}

// NoteCloseCost takes a shard's report. It replaces any that has some of its slots, so that a move counts no channel twice.
func (w *Wallet) NoteCloseCost(slots slot.Set, height int32, amount, timeouts ln.Sat) {
	w.closeReports = append(slices.DeleteFunc(w.closeReports, func(old closeReport) bool {
		return old.Height < height-chain.FinalDepth || old.Height == height && len(old.slots.Intersect(slots)) > 0
	}), closeReport{closeCost{amount, height}, slots, timeouts})
	sum := closeCost{Height: height}
	for _, r := range w.closeReports {
		if r.Height == height {
			sum.Amount += r.Amount
		}
	}
	if sum.Amount <= w.AnchorReserve {
		return
	}
	if sum.Amount > w.forCloses() {
		if v := w.View(); v.Spendable+v.Pending+v.Reserved+v.AnchorReserve < sum.Amount {
			w.Log.Warn("the wallet could not pay for closing all the busy channels in a fee spike; deposit more", "needed_sat", sum.Amount)
		}
	}
	w.state.CloseCosts = append(slices.DeleteFunc(w.state.CloseCosts, func(old closeCost) bool {
		return w.outlived(old) || old.Amount <= sum.Amount && old.Height <= height
	}), sum)
	w.saveState()
}

func (w *Wallet) outlived(c closeCost) bool { return w.state.Height >= c.Height+CloseCostLasts }

// forCloses is all that the wallet keeps for closes. A setting of zero keeps nothing, so that the wallet can be emptied.
func (w *Wallet) forCloses() ln.Sat {
	kept := w.AnchorReserve
	for _, c := range w.state.CloseCosts {
		if w.AnchorReserve > 0 && !w.outlived(c) {
			kept = max(kept, c.Amount)
		}
	}
	return kept
}

// WholeCover is the money that could pay for closes: what the coins that are free, coming or lent to closes are worth at risk.PlannedRate.
func (w *Wallet) WholeCover() ln.Sat {
	return w.coverAt(risk.PlannedRate, func(string) bool { return false })
}

// CanTimeOut reports whether that money could pay for one close with one timeout, at the market's feerate.
// It also counts the coins of the owners that will return them as change.
func (w *Wallet) CanTimeOut(returns func(owner string) bool) bool {
	market := w.source.FeeRate()
	return w.coverAt(market, returns) >= market.Fee(risk.Close{Outputs: 1}.PackageWeight()+risk.ClaimWeight)
}

func (w *Wallet) coverAt(rate ln.FeeRate, returns func(owner string) bool) (cover ln.Sat) {
	for _, row := range w.View().Coins {
		c := w.coins[row.OutPoint]
		if row.ReservedBy == "" || row.ReservedBy == anchorOwner || c.Owner != "" && c.Claimant != 0 || returns(row.ReservedBy) {
			cover += max(0, row.Amount-rate.Fee(bolt3.KeyInputWeight))
		}
	}
	return cover
}

// CloseCover is what the timeouts of windowed forwards leave of that for the closes of strangers with plain HTLCs.
func (w *Wallet) CloseCover() ln.Sat {
	// The shards report at different moments, so the last block's sum counts until this one's has passed it.
	var last, latest ln.Sat
	for _, r := range w.closeReports {
		switch {
		case r.Height >= w.state.Height:
			latest += r.timeouts
		case r.Height == w.state.Height-1:
			last += r.timeouts
		}
	}
	return max(0, w.WholeCover()-max(last, latest))
}
