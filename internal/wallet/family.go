package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Nodes relay no transaction with over 24 unconfirmed ancestors or descendants, or over 101,000 vB of them.
// New spends stop short of that, to leave room for bumps and for the closes of unconfirmed channels.
const (
	relayFamily               = 25
	maxFamily                 = 20
	maxFamilyWeight ln.Weight = 320_000
)

func tooManyUnconfirmed() *op.Error {
	return op.Errorf(op.Busy, "the wallet has as many unconfirmed transactions as nodes relay; try again after the next block")
}

// family is a set of our unconfirmed transactions that spend one another's outputs.
type family struct {
	members []*published
	weight  ln.Weight
	// change holds the outputs that can be spent now.
	change []*coin
}

func (p *published) weight() ln.Weight {
	return ln.Weight(3*p.tx.SerializeSizeStripped() + p.tx.SerializeSize())
}

func (p *published) spendsFrom(id chainhash.Hash) bool {
	return slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint.Hash == id })
}

// change returns the free outputs of transactions that are not yet final, and that nobody can replace:
// the wallet built them from its own coins, and has signed no rival.
func (w *Wallet) change() []*coin {
	spenders := map[wire.OutPoint]int{}
	for _, p := range w.published {
		for _, in := range p.tx.TxIn {
			spenders[in.PreviousOutPoint]++
		}
	}
	w.lookAhead()
	var change []*coin
	doubtful := map[chainhash.Hash]bool{}
	for _, p := range w.published {
		doubtful[p.id] = p.Own == nil || p.Fate.ConflictAt != 0 || slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool {
			return spenders[in.PreviousOutPoint] > 1 || doubtful[in.PreviousOutPoint.Hash]
		})
		if doubtful[p.id] {
			continue
		}
		for n, out := range p.tx.TxOut {
			at := wire.OutPoint{Hash: p.id, Index: uint32(n)}
			if w.scripts[string(out.PkScript)] == nil || spenders[at] > 0 || w.held[at] != "" || w.fitsReserve(ln.Sat(out.Value)) {
				continue
			}
			if c := w.coins[at]; c == nil {
				change = append(change, &coin{Coin: w.OwnCoin(at, out)})
			} else if c.Owner == "" && c.SpentAt == 0 {
				change = append(change, c)
			}
		}
	}
	return change
}

// families groups the unconfirmed transactions, and gives each group its change. The change of
// mined transactions is in a family with no members.
func (w *Wallet) families() []*family {
	all := []*family{{}}
	of := map[chainhash.Hash]*family{}
	for _, p := range w.live() {
		f := &family{weight: p.weight()}
		for _, in := range p.tx.TxIn {
			if older := of[in.PreviousOutPoint.Hash]; older != nil && older != f {
				f.members, f.weight = append(f.members, older.members...), f.weight+older.weight
				for _, m := range older.members {
					of[m.id] = f
				}
				all = slices.DeleteFunc(all, func(other *family) bool { return other == older })
			}
		}
		f.members, of[p.id] = append(f.members, p), f
		all = append(all, f)
	}
	for _, c := range w.change() {
		f := cmp.Or(of[c.OutPoint.Hash], all[0])
		f.change = append(f.change, c)
	}
	return all
}

// chainable returns change of which a transaction of some weight may spend any part, and still relay.
// The richest families come first. more says whether a block would add to it.
func (w *Wallet) chainable(weight ln.Weight) (change []*coin, more bool) {
	families := w.families()
	slices.SortStableFunc(families, func(a, b *family) int { return cmp.Compare(Sum(plain(b.change)), Sum(plain(a.change))) })
	members := 1
	for _, f := range families {
		grown := weight + f.weight + ln.Weight(len(f.change))*bolt3.KeyInputWeight
		switch {
		case len(f.change) == 0:
		case len(f.members) == 0 || members+len(f.members) <= maxFamily && grown <= maxFamilyWeight:
			change, members, weight = append(change, f.change...), members+len(f.members), grown
		default:
			more = true
		}
	}
	return change, more
}

// ancestors returns the unconfirmed transactions that must be mined before the coins exist, oldest first.
func (w *Wallet) ancestors(coins []Coin) []*published {
	wanted := map[chainhash.Hash]bool{}
	for _, c := range coins {
		wanted[c.OutPoint.Hash] = true
	}
	var found []*published
	for _, p := range slices.Backward(w.published) {
		if wanted[p.id] && p.Own != nil && p.Fate == (chain.Fate{}) {
			found = append(found, p)
			for _, in := range p.tx.TxIn {
				wanted[in.PreviousOutPoint.Hash] = true
			}
		}
	}
	slices.Reverse(found)
	return found
}

// arrears is what a child must add to bring its ancestors up to a rate. A surplus helps only the
// transactions before it, since miners can take those and leave the rest.
func arrears(ancestors []*published, rate ln.FeeRate) (due ln.Sat) {
	for _, p := range ancestors {
		due = max(0, due+rate.Fee(p.weight())-p.Own.Fee)
	}
	return due
}

// hold reserves a coin, which may be change that no block has yet.
func (w *Wallet) hold(owner string, c *coin) {
	if w.coins[c.OutPoint] == nil {
		w.held[c.OutPoint] = owner
		return
	}
	c.Owner = owner
	w.saveCoin(c)
}

// isHeld asks in both places, since change that a reorg has taken out of its block stays a coin.
func (w *Wallet) isHeld(at wire.OutPoint) bool {
	c := w.coins[at]
	return w.held[at] != "" || c != nil && c.Owner != ""
}

func (w *Wallet) releaseChange(owner string) {
	maps.DeleteFunc(w.held, func(_ wire.OutPoint, holder string) bool { return holder == owner })
}
