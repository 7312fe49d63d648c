package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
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
	// shallow are relatives that are mined, and that a reorg could make members again.
	shallow []*published
	// change holds the outputs that can be spent now. Only a bump may spend those that are kept, for the reserve or
	// because the mempool lacks their transaction.
	change, kept []*coin
}

// room is how many ordinary spends it has room for. Even after a reorg one place is left for a bump.
func (f *family) room() int { return min(maxFamily, relayFamily-1-len(f.shallow)) - len(f.members) }

func (p *published) weight() ln.Weight {
	return max(p.unsigned, ln.Weight(3*p.tx.SerializeSizeStripped()+p.tx.SerializeSize()))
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
		doubtful[p.id] = p.Own == nil || p.Fate.ConflictAt != 0 || w.sweepsOut(p) && p.unmined() || w.unfunded(p) || slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool {
			return spenders[in.PreviousOutPoint] > 1 || doubtful[in.PreviousOutPoint.Hash]
		})
		if doubtful[p.id] {
			continue
		}
		for n, out := range p.tx.TxOut {
			at := wire.OutPoint{Hash: p.id, Index: uint32(n)}
			if w.scripts[string(out.PkScript)] == nil || spenders[at] > 0 || w.held[at] != "" {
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

// families groups the transactions that are not final, with those that are being built, and gives each group its change.
func (w *Wallet) families() (all []*family) {
	live := map[*published]bool{}
	for _, p := range slices.Concat(w.live(), w.building) {
		live[p] = true
	}
	of := map[chainhash.Hash]*family{}
	for _, p := range slices.Concat(w.published, w.building) {
		if !live[p] && (p.Own == nil || p.Fate.ConfirmedAt == 0) {
			continue
		}
		f := &family{}
		for _, in := range p.tx.TxIn {
			if older := of[in.PreviousOutPoint.Hash]; older != nil && older != f {
				f.members, f.shallow, f.weight = append(f.members, older.members...), append(f.shallow, older.shallow...), f.weight+older.weight
				for _, m := range slices.Concat(older.members, older.shallow) {
					of[m.id] = f
				}
				all = slices.DeleteFunc(all, func(other *family) bool { return other == older })
			}
		}
		if live[p] {
			f.members, f.weight = append(f.members, p), f.weight+p.weight()
		} else {
			f.shallow = append(f.shallow, p)
		}
		of[p.id], all = f, append(all, f)
	}
	change := w.change()
	reserved := w.forReserve(change)
	for _, c := range change {
		switch f := of[c.OutPoint.Hash]; {
		case f == nil || reserved[c.OutPoint] && c.Height != 0:
		case reserved[c.OutPoint] || w.refused[c.OutPoint.Hash]:
			f.kept = append(f.kept, c)
		default:
			f.change = append(f.change, c)
		}
	}
	return all
}

// chainable returns change of which a transaction of some weight may spend any part, and still relay.
// The richest families come first. later is the change that blocks would add. A sweep needs no room for a bump.
func (w *Wallet) chainable(weight ln.Weight, sweep bool) (change, later []*coin) {
	families := w.families()
	slices.SortStableFunc(families, func(a, b *family) int { return cmp.Compare(Sum(plain(b.change)), Sum(plain(a.change))) })
	members := 1
	for _, f := range families {
		grown := weight + f.weight + ln.Weight(len(f.change))*bolt3.KeyInputWeight
		switch {
		case len(f.change) == 0:
		case (sweep || f.room() > 0) && (len(f.members) == 0 || members+len(f.members) <= maxFamily && grown <= maxFamilyWeight):
			change, members, weight = append(change, f.change...), members+len(f.members), grown
		default:
			later = append(later, f.change...)
		}
		later = append(later, slices.DeleteFunc(slices.Clone(f.kept), func(c *coin) bool { return !w.refused[c.OutPoint.Hash] })...)
	}
	return change, later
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
	w.building = slices.DeleteFunc(w.building, func(p *published) bool { return p.owner == owner })
}
