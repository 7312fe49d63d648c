package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// bill is the wallet's own unconfirmed transactions as a miner sees them who asks a rate. A miner takes a
// transaction together with its ancestors, so what two siblings pay for their parent does not add up.
type bill struct {
	rate ln.FeeRate
	// lines holds each transaction after its ancestors, and lacks what each pays less than the rate.
	lines map[chainhash.Hash][]*published
	lacks map[*published]ln.Sat
	// unpaid are those that the miner leaves, oldest first. payer names, for each of the others, the one that it is taken with.
	unpaid []*published
	payer  map[*published]*published
}

// billAt counts what is being built too, and leaves out without, which may be nil.
func (w *Wallet) billAt(rate ln.FeeRate, without *published) *bill {
	b := &bill{rate: rate, lines: map[chainhash.Hash][]*published{}, lacks: map[*published]ln.Sat{}, payer: map[*published]*published{}}
	for _, p := range slices.Concat(w.live(), w.building) {
		if p.Own == nil || p == without || w.strandedBump(p) {
			continue
		}
		var line []*published
		for _, in := range p.tx.TxIn {
			line = union(line, b.lines[in.PreviousOutPoint.Hash])
		}
		b.lines[p.id], b.lacks[p] = append(line, p), rate.Fee(p.weight())-p.Own.Fee
		if b.lacks[p] <= 0 && len(b.pack(p.id)) == 1 {
			b.payer[p] = p
		} else {
			b.unpaid = append(b.unpaid, p)
		}
	}
	for tip := b.best(); tip != nil; tip = b.best() {
		for _, p := range b.pack(tip.id) {
			b.payer[p] = tip
		}
		b.unpaid = slices.DeleteFunc(b.unpaid, func(p *published) bool { return b.payer[p] != nil })
	}
	return b
}

// strandedBump reports whether p is a bump of a bump that the mempool has refused. A full mempool takes no package of three, so it pays for nothing.
func (w *Wallet) strandedBump(p *published) bool {
	refusedBump := func(p *published) bool {
		return p != nil && p.Own != nil && w.isBump(p) && w.refused[p.id]
	}
	return refusedBump(p) && refusedBump(w.find(p.tx.TxIn[0].PreviousOutPoint.Hash))
}

func union(to, more []*published) []*published {
	for _, p := range more {
		if !slices.Contains(to, p) {
			to = append(to, p)
		}
	}
	return to
}

// pack returns what is unpaid of a transaction and its ancestors.
func (b *bill) pack(id chainhash.Hash) []*published {
	return slices.DeleteFunc(slices.Clone(b.lines[id]), func(p *published) bool { return b.payer[p] != nil })
}

// lack is negative if the transactions that are not in held pay more than their own way.
func (b *bill) lack(txs, held []*published) (lack ln.Sat) {
	for _, p := range txs {
		if !slices.Contains(held, p) {
			lack += b.lacks[p]
		}
	}
	return lack
}

// best returns the transaction that the miner takes next, or nil.
func (b *bill) best() (tip *published) {
	most := 0.0
	for _, p := range b.unpaid {
		pack := b.pack(p.id)
		if b.lack(pack, nil) > 0 {
			continue
		}
		var fee, weight float64
		for _, member := range pack {
			fee, weight = fee+float64(member.Own.Fee), weight+float64(member.weight())
		}
		if fee/weight > most {
			tip, most = p, fee/weight
		}
	}
	return tip
}

// via returns the output, of those that p or a descendant has, whose spender owes least beyond held. Of equals it is the first.
func (b *bill) via(p *published, held []*published, outputs []Coin) (Coin, bool) {
	outputs = slices.DeleteFunc(slices.Clone(outputs), func(c Coin) bool { return !slices.Contains(b.lines[c.OutPoint.Hash], p) })
	if len(outputs) == 0 {
		return Coin{}, false
	}
	owes := func(c Coin) ln.Sat { return b.lack(b.pack(c.OutPoint.Hash), held) }
	return slices.MinFunc(outputs, func(x, y Coin) int { return cmp.Compare(owes(x), owes(y)) }), true
}

// debt is what a new transaction owes for its ancestors.
type debt struct {
	// joined are further inputs, which make ancestors of the relatives that have paid part of it.
	joined []Coin
	due    ln.Sat
	// stranded have paid part of due, but have no output to join. Their part is credit.
	stranded []*published
	credit   ln.Sat
}

// debtOf works out the debt of a transaction that spends coins, and may add any of outputs.
func (b *bill) debtOf(coins, outputs []Coin) (d debt) {
	var held []*published
	for _, c := range coins {
		held = union(held, b.pack(c.OutPoint.Hash))
	}
	for b.lack(held, nil) > 0 {
		counted := union(slices.Clone(held), d.stranded)
		var payer *published
		most := b.rate.Fee(bolt3.KeyInputWeight)
		for _, p := range b.unpaid {
			if surplus := -b.lack(b.pack(p.id), counted); surplus > most {
				payer, most = p, surplus
			}
		}
		if payer == nil {
			break
		}
		if c, ok := b.via(payer, held, outputs); ok {
			d.joined, held = append(d.joined, c), union(held, b.pack(c.OutPoint.Hash))
		} else {
			d.stranded = union(d.stranded, slices.DeleteFunc(b.pack(payer.id), func(p *published) bool { return slices.Contains(held, p) }))
		}
	}
	d.due = max(0, b.lack(held, nil))
	d.credit = min(d.due, max(0, -b.lack(d.stranded, held)))
	return d
}

// owed is what an ordinary spend pays of a debt. It pays nothing twice, and if that leaves it short it is bumped later.
func (d debt) owed() ln.Sat { return d.due - d.credit }

// unmined reports whether no block has decided it.
func (p *published) unmined() bool { return p.Fate == chain.Fate{} }
