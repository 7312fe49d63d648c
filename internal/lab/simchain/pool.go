package simchain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// pool is the mempool: transactions that the next block could hold, none in conflict with another.
type pool struct {
	byID     map[chainhash.Hash]*entry
	spender  map[wire.OutPoint]*entry
	vsize    int64
	arrivals uint64
}

func newPool() pool {
	return pool{byID: map[chainhash.Hash]*entry{}, spender: map[wire.OutPoint]*entry{}}
}

func (p *pool) add(e *entry) {
	if p.byID[e.id] != nil {
		return
	}
	p.arrivals++
	e.arrival = p.arrivals
	p.index(e)
}

func (p *pool) index(e *entry) {
	p.byID[e.id] = e
	p.vsize += e.vsize()
	for _, in := range e.MsgTx().TxIn {
		p.spender[in.PreviousOutPoint] = e
	}
}

func (p *pool) remove(e *entry) {
	if p.byID[e.id] != e {
		return
	}
	delete(p.byID, e.id)
	p.vsize -= e.vsize()
	for _, in := range e.MsgTx().TxIn {
		delete(p.spender, in.PreviousOutPoint)
	}
}

func (p *pool) replace(evicted []*entry, added ...*entry) {
	for _, old := range evicted {
		p.remove(old)
	}
	for _, e := range added {
		p.add(e)
	}
}

func byArrival(a, b *entry) int { return cmp.Compare(a.arrival, b.arrival) }

func (p *pool) ordered() []*entry { return slices.SortedFunc(maps.Values(p.byID), byArrival) }

// reach returns, in order of arrival, all that steps lead to from the given entries.
func reach(from []*entry, step func(e *entry, visit func(*entry))) []*entry {
	var found []*entry
	seen := map[*entry]bool{}
	visit := func(e *entry) {
		if e != nil && !seen[e] {
			seen[e] = true
			found = append(found, e)
		}
	}
	for _, e := range from {
		step(e, visit)
	}
	for i := 0; i < len(found); i++ {
		step(found[i], visit)
	}
	slices.SortFunc(found, byArrival)
	return found
}

// ancestors leaves out e itself, and those in skip along with what lies behind them.
func (p *pool) ancestors(e *entry, skip map[*entry]bool) []*entry {
	return reach([]*entry{e}, func(e *entry, visit func(*entry)) {
		for _, in := range e.MsgTx().TxIn {
			if parent := p.byID[in.PreviousOutPoint.Hash]; !skip[parent] {
				visit(parent)
			}
		}
	})
}

func (p *pool) descendants(of ...*entry) []*entry {
	return reach(of, func(e *entry, visit func(*entry)) {
		for n := range e.MsgTx().TxOut {
			visit(p.spender[wire.OutPoint{Hash: e.id, Index: uint32(n)}])
		}
	})
}

// conflicts returns the entries that share an input with any of the given ones, and those with their descendants.
func (p *pool) conflicts(added ...*entry) (direct, all []*entry) {
	for _, e := range added {
		for _, in := range e.MsgTx().TxIn {
			if rival := p.spender[in.PreviousOutPoint]; rival != nil && !slices.Contains(direct, rival) {
				direct = append(direct, rival)
			}
		}
	}
	all = append(p.descendants(direct...), direct...)
	slices.SortFunc(all, byArrival)
	return direct, slices.Compact(all)
}

func totals(entries []*entry) (fee ln.Sat, weight ln.Weight, vsize int64) {
	for _, e := range entries {
		fee, weight, vsize = fee+e.fee, weight+e.weight, vsize+e.vsize()
	}
	return fee, weight, vsize
}
