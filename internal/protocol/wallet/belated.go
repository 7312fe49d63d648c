package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A channel's transaction comes by letter, so it may come after the block that has decided it.

// knownFate finds what earlier blocks did to a transaction, as far as the wallet's coins tell.
func (w *Wallet) knownFate(p *published) chain.Fate {
	for n := range p.tx.TxOut {
		if c := w.coins[wire.OutPoint{Hash: p.id, Index: uint32(n)}]; c != nil && c.Height != 0 {
			return chain.Fate{ConfirmedAt: c.Height}
		}
	}
	var fate chain.Fate
	for _, in := range p.tx.TxIn {
		switch c := w.coins[in.PreviousOutPoint]; {
		case c == nil || c.SpentAt == 0:
		case c.SpentBy == p.id:
			return chain.Fate{ConfirmedAt: c.SpentAt}
		case fate.ConflictAt == 0 || c.SpentAt < fate.ConflictAt:
			fate.ConflictAt = c.SpentAt
		}
	}
	return fate
}

// findBeaten marks those whose funding a mined rival has spent. A funding is no coin of the wallet's,
// but the rivals pay the same address, so the transaction that made such a coin tells.
func (w *Wallet) findBeaten(all ...*published) {
	open := slices.DeleteFunc(slices.Clone(all), func(p *published) bool { return p.Fate != (chain.Fate{}) || len(p.Signed) == 0 })
	if len(open) == 0 {
		return
	}
	w.lookAhead()
	paid := map[Path]bool{}
	for _, p := range open {
		for _, out := range p.tx.TxOut {
			if a := w.scripts[string(out.PkScript)]; a != nil {
				paid[a.path] = true
			}
		}
	}
	made := map[wire.OutPoint]*coin{}
	for _, c := range w.coinsWhere(func(c *coin) bool { return c.Height != 0 && paid[c.Path] }) {
		for _, spent := range w.parentInputs(c) {
			made[spent] = c
		}
	}
	for _, p := range open {
		for _, funding := range p.Signed {
			if c := made[funding]; c != nil && c.OutPoint.Hash != p.id {
				p.Fate.ConflictAt = c.Height
			}
		}
	}
}

// Lost takes a channel's word that a transaction is beaten. Of its closes it names only the last, which stands for all but the winner.
func (w *Wallet) Lost(id, by chainhash.Hash) {
	if p := w.find(id); p != nil && p.Close != nil {
		for _, earlier := range w.earlierCloses(p) {
			if earlier.id != by && earlier.Fate.ConfirmedAt == 0 {
				w.Forget(earlier.id)
			}
		}
	}
	w.Forget(id)
}
