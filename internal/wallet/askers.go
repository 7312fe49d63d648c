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

// chargeAskers divides a bump among the transactions that it serves, by what each lacks. It leaves out the earlier bumps among them.
func (w *Wallet) chargeAskers(b *bill, served []*published, fee ln.Sat) {
	var short []*published
	for _, p := range served {
		short = union(short, b.pack(p.id))
	}
	short = slices.DeleteFunc(short, func(p *published) bool { return b.lacks[p] <= 0 || p.Own.Sweep && !w.sweepsOut(p) })
	for _, p := range short {
		share := ln.Sat(float64(fee) * (float64(b.lacks[p]) / float64(b.lack(short, nil))))
		for _, name := range p.Own.Askers {
			w.Bumped(name, share/ln.Sat(len(p.Own.Askers)))
		}
	}
}
