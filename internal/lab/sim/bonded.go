package sim

import "harborlane.example/spliced/internal/base/ln"

// checkBonded takes each commitment that a sound end has stored on a funding. Whichever of its own the peer publishes
// there, and however many bonded HTLCs it wins, it must forfeit twice as much.
func (e *end) checkBonded(f *funding, s sheet) {
	var sum ln.Msat
	for _, u := range s.open[e.side] {
		if u.bonded {
			sum += u.amount
		}
	}
	if sum > f.mostBonded[e.side] {
		e.count("rises of a bonded sum")
		f.mostBonded[e.side] = sum
	}
	most, owns, reserve := f.mostBonded[e.side], s.balances[1-e.side], e.reserves[1-e.side].Msat()
	if most > 0 && (2*most > reserve || owns < reserve) && e.sound() {
		e.fail("%v has bonded %d msat on %v, where its peer owns %d and has a reserve of %d", e, most, f.at, owns, reserve)
	}
}
