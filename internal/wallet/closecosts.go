package wallet

import (
	"slices"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
)

// A hub's channels can need more for their closes than AnchorReserve. The wallet then keeps the larger sum, in coins of any size.

// CloseCostLasts is for how many blocks a shard's report counts. HTLCs come and go, so the wallet goes by the day's peak.
const CloseCostLasts = 144

type closeCost struct {
	Shard  group.Index `cbor:"1,keyasint"`
	Amount ln.Sat      `cbor:"2,keyasint"`
	Height int32       `cbor:"3,keyasint"`
}

// NoteCloseCost takes a shard's report.
func (w *Wallet) NoteCloseCost(shard group.Index, amount ln.Sat) {
	w.state.CloseCosts = append(slices.DeleteFunc(w.state.CloseCosts, func(old closeCost) bool {
		return w.outlived(old) || old.Shard == shard && old.Amount <= amount
	}), closeCost{shard, amount, w.present()})
	w.saveState()
	if kept := w.forCloses(); kept > w.AnchorReserve {
		if v := w.View(); v.Spendable+v.Pending+v.Reserved+v.AnchorReserve < kept {
			w.Log.Warn("the wallet could not pay for closing all the busy channels in a fee spike; deposit more", "needed_sat", kept)
		}
	}
}

func (w *Wallet) outlived(c closeCost) bool { return w.state.Height >= c.Height+CloseCostLasts }

// forCloses is all that the wallet keeps for closes. A setting of zero keeps nothing, so that the wallet can be emptied.
func (w *Wallet) forCloses() (sum ln.Sat) {
	if w.AnchorReserve == 0 {
		return 0
	}
	peaks := map[group.Index]ln.Sat{}
	for _, c := range w.state.CloseCosts {
		if more := c.Amount - peaks[c.Shard]; more > 0 && !w.outlived(c) {
			sum, peaks[c.Shard] = sum+more, c.Amount
		}
	}
	return max(sum, w.AnchorReserve)
}
