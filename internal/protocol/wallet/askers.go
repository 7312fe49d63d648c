package wallet

import (
	"math"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Share is one call's part in a transaction.
type Share struct {
	// Cost is its amount with its Fee, by which Attribute knows it.
	Cost ln.Sat `cbor:"1,keyasint"`
	Fee  ln.Sat `cbor:"2,keyasint"`
	// Asker, once known, is charged for unasked bumps in proportion to that Fee.
	Asker string `cbor:"3,keyasint,omitzero"`
}

// Divide says that a transaction serves several requests, and gives the shares of those that were calls.
func (w *Wallet) Divide(id chainhash.Hash, shares []Share) {
	if p := w.find(id); len(shares) > 0 {
		p.Own.Shares = shares
		w.savePublished(p)
	}
}

// Attribute has Bumped hear of a call's part in the unasked bumps of a withdrawal or a funding, under a name.
func (w *Wallet) Attribute(id chainhash.Hash, cost ln.Sat, name string) {
	p := w.find(id)
	if p == nil || p.Own == nil {
		return
	}
	if len(p.Own.Shares) == 0 {
		p.Own.Shares = []Share{{Cost: cost, Fee: p.Own.Fee}}
	}
	if i := slices.IndexFunc(p.Own.Shares, func(s Share) bool { return s.Cost == cost && s.Asker == "" }); i >= 0 {
		p.Own.Shares[i].Asker = name
		w.savePublished(p)
	}
}

// chargeAskers divides a bump among the transactions that it serves, by what each lacks. It leaves out the earlier bumps among them.
func (w *Wallet) chargeAskers(b *bill, served []*published, fee ln.Sat) {
	var short []*published
	for _, p := range served {
		short = union(short, b.pack(p.id))
	}
	short = slices.DeleteFunc(short, func(p *published) bool { return b.lacks[p] <= 0 || w.isBump(p) })
	for _, p := range short {
		part := float64(fee) * float64(b.lacks[p]) / float64(b.lack(short, nil))
		for _, s := range p.Own.Shares {
			if s.Asker != "" {
				w.Bumped(s.Asker, ln.Sat(math.Round(part*float64(s.Fee)/float64(p.Own.Fee))))
			}
		}
	}
}
