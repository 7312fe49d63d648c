package wallet

import (
	"bytes"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
)

// gapLimit is how far past the last used address BIP 44 wallets look, this one included.
const gapLimit = 20

// branch counts the receiving or the change addresses. Each count is one past the highest index.
type branch struct {
	Issued uint32
	// Seen counts those that a block has paid, and Used those for which that is final.
	Seen, Used uint32
	// Repeats counts the addresses handed out a second time.
	Repeats uint32

	derived []*address
}

type address struct {
	path   Path
	key    curve.Point
	script []byte
}

func (w *Wallet) branch(change bool) *branch {
	if change {
		return &w.state.Change
	}
	return &w.state.Receive
}

// NewScript returns a script of the wallet's to be paid to. It never goes further than the seed
// alone would find, so with 20 handed out and none of them finally paid, it repeats them in turn.
func (w *Wallet) NewScript(change bool) []byte {
	b := w.branch(change)
	index := max(b.Issued, b.Seen)
	if index < b.Used+gapLimit {
		b.Issued = index + 1
	} else {
		index = b.Used + b.Repeats%gapLimit
		b.Repeats++
	}
	w.saveState()
	w.lookAhead()
	return bytes.Clone(b.derived[index].script)
}

// lookAhead derives the addresses that should be watched and are not yet, and returns them.
func (w *Wallet) lookAhead() []*address {
	var added []*address
	for _, change := range []bool{false, true} {
		b := w.branch(change)
		for index := uint32(len(b.derived)); index < b.Seen+gapLimit; index++ {
			a := &address{path: Path{change, index}}
			w.env.Curve().Public(w.ring.Wallet(change, index), &a.key)
			b.derived, added = append(b.derived, a), append(added, a)
		}
	}
	if len(added) > 0 {
		w.env.Curve().Wait()
	}
	for _, a := range added {
		a.script = bolt3.KeyOutput(a.key)
		w.scripts[string(a.script)] = a
	}
	return added
}
