package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/ln"
)

// Attribute has Bumped hear of the unasked bumps of a withdrawal or a funding, under a name. It needs format 8.
func (w *Wallet) Attribute(id chainhash.Hash, name string) {
	if p := w.find(id); p != nil && p.Own != nil && !slices.Contains(p.Own.Askers, name) {
		p.Own.Askers = append(p.Own.Askers, name)
		w.savePublished(p)
	}
}

// chargeAskers divides a bump evenly among the transactions that it serves, leaving out the earlier bumps among them.
func (w *Wallet) chargeAskers(served []*published, fee ln.Sat) {
	asked := slices.DeleteFunc(slices.Clone(served), func(p *published) bool { return p.Own.Sweep })
	for _, p := range asked {
		for _, name := range p.Own.Askers {
			w.Bumped(name, fee/ln.Sat(len(asked)*len(p.Own.Askers)))
		}
	}
}
