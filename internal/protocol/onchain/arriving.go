package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// A backup may have a payer's HTLC from just before it was locked in. The switch then has no record of it, though the
// lost state went on to forward it. So it is collected like a Younger, although the snapshot has it.

// arrivals says how far that search has got: so many outputs have been tried with so many LostForwards.
type arrivals struct{ outputs, forwards int }

func (t *pass) findArriving() {
	if len(t.Arriving) == 0 || t.cfg.LostForwards == nil {
		return
	}
	open, count := map[ln.Hash][]*output{}, 0
	for i, o := range t.htlcOutputs() {
		if h := &t.snap.HTLCs[i]; o != nil && !h.Offered && slices.Contains(t.Arriving, h.ID) && t.state.Close.Kind != Revoked {
			open[h.Hash], count = append(open[h.Hash], o), count+1
		}
	}
	if count != t.arrivals.outputs {
		t.arrivals = arrivals{outputs: count}
	}
	forwards := t.cfg.LostForwards()
	for ; count > 0 && t.arrivals.forwards < len(forwards); t.arrivals.forwards++ {
		hash := forwards[t.arrivals.forwards].Hash
		for _, o := range open[hash] {
			t.result.Younger = append(t.result.Younger, PostBackupHTLC{o.OutPoint.Index, hash, o.Amount})
		}
	}
}
