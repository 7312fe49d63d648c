package wallet

import (
	"slices"

	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
)

// A hub's channels can need more for their closes than AnchorReserve. The wallet then keeps the larger sum, in coins of any size.

// CloseCostLasts is for how many blocks a shard's report counts. HTLCs come and go, so the wallet goes by the day's peak.
const CloseCostLasts = 144

type closeCost struct {
	// Slots are a shard's, and either equal to another report's or apart from them. With none, it is the whole hub's sum from before a move.
	Slots  slot.Set `cbor:"1,keyasint,omitzero"`
	Amount ln.Sat   `cbor:"2,keyasint"`
	Height int32    `cbor:"3,keyasint"`
}

// NoteCloseCost takes a shard's report. After a move it replaces those that may count the same channels.
func (w *Wallet) NoteCloseCost(slots slot.Set, amount ln.Sat) {
	moved := func(old closeCost) bool {
		return !slices.Equal(old.Slots, slots) && len(old.Slots.Intersect(slots)) > 0
	}
	if slices.ContainsFunc(w.state.CloseCosts, moved) {
		shards, _ := w.closePeaks()
		w.state.CloseCosts = slices.DeleteFunc(w.state.CloseCosts, moved)
		w.addCloseCost(nil, shards)
	}
	w.addCloseCost(slots, amount)
	w.saveState()
	if kept := w.forCloses(); kept > w.AnchorReserve {
		if v := w.View(); v.Spendable+v.Pending+v.Reserved+v.AnchorReserve < kept {
			w.Log.Warn("the wallet could not pay for closing all the busy channels in a fee spike; deposit more", "needed_sat", kept)
		}
	}
}

func (w *Wallet) outlived(c closeCost) bool { return w.state.Height >= c.Height+CloseCostLasts }

func (w *Wallet) addCloseCost(slots slot.Set, amount ln.Sat) {
	w.state.CloseCosts = append(slices.DeleteFunc(w.state.CloseCosts, func(old closeCost) bool {
		return w.outlived(old) || old.Amount <= amount && slices.Equal(old.Slots, slots)
	}), closeCost{slots, amount, w.present()})
}

// closePeaks returns the sum of the shards' peaks, and the most that this sum was before a move.
func (w *Wallet) closePeaks() (shards, beforeMove ln.Sat) {
	peaks := map[slot.Slot]ln.Sat{}
	for _, c := range w.state.CloseCosts {
		switch {
		case w.outlived(c):
		case len(c.Slots) == 0:
			beforeMove = max(beforeMove, c.Amount)
		default:
			more := max(0, c.Amount-peaks[c.Slots[0].First])
			peaks[c.Slots[0].First] += more
			shards += more
		}
	}
	return shards, beforeMove
}

// forCloses is all that the wallet keeps for closes. A setting of zero keeps nothing, so that the wallet can be emptied.
func (w *Wallet) forCloses() ln.Sat {
	if w.AnchorReserve == 0 {
		return 0
	}
	shards, beforeMove := w.closePeaks()
	return max(shards, beforeMove, w.AnchorReserve)
}
