package simchain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
)

// Bitcoin Core's default limits.
const (
	maxEvictions   = 100
	maxFamily      = 25 // a transaction with its ancestors, or with its descendants
	maxFamilyVSize = 101_000
	maxPoolVSize   = 300_000_000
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

func (p *pool) replace(evicted []*entry, e *entry) {
	for _, old := range evicted {
		p.remove(old)
	}
	p.add(e)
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

// conflicts returns the entries that share an input with e, and those with their descendants.
func (p *pool) conflicts(e *entry) (direct, all []*entry) {
	for _, in := range e.MsgTx().TxIn {
		if rival := p.spender[in.PreviousOutPoint]; rival != nil && !slices.Contains(direct, rival) {
			direct = append(direct, rival)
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

// checkReplacement applies BIP 125 without its need to signal, and Bitcoin Core's rule that the
// feerate must rise.
func (p *pool) checkReplacement(e *entry, direct, evicted []*entry) error {
	if len(direct) == 0 {
		return nil
	}
	if len(evicted) > maxEvictions {
		return reject("too many potential replacements, %d > %d", len(evicted), maxEvictions)
	}
	if slices.ContainsFunc(evicted, func(old *entry) bool { return old.forced }) {
		return reject("txn-mempool-conflict, a miner has chosen another spend")
	}
	oldParents := map[chainhash.Hash]bool{}
	for _, old := range direct {
		if float64(e.fee)/float64(e.vsize()) <= float64(old.fee)/float64(old.vsize()) {
			return reject("insufficient fee, rejecting replacement %v; its feerate is no higher than that of %v", e.id, old.id)
		}
		for _, in := range old.MsgTx().TxIn {
			oldParents[in.PreviousOutPoint.Hash] = true
		}
	}
	for _, in := range e.MsgTx().TxIn {
		if parent := in.PreviousOutPoint.Hash; p.byID[parent] != nil && !oldParents[parent] {
			return reject("replacement-adds-unconfirmed")
		}
	}
	lost, _, _ := totals(evicted)
	if need := lost + ln.Sat(e.vsize()); e.fee < need {
		return reject("insufficient fee, rejecting replacement %v; it must pay for what it evicts and for its own relay, %d < %d", e.id, e.fee, need)
	}
	return nil
}

func (p *pool) checkLimits(e *entry, evicted []*entry) error {
	if p.vsize+e.vsize() > maxPoolVSize {
		return reject("mempool full")
	}
	tooBig := func(relatives []*entry) bool {
		_, _, vsize := totals(relatives)
		return len(relatives)+1 > maxFamily || vsize+e.vsize() > maxFamilyVSize
	}
	ancestors := p.ancestors(e, nil)
	if tooBig(ancestors) {
		return reject("too-long-mempool-chain, too many unconfirmed ancestors")
	}
	for _, a := range ancestors {
		staying := slices.DeleteFunc(p.descendants(a), func(d *entry) bool { return slices.Contains(evicted, d) })
		if tooBig(append(staying, a)) {
			return reject("too-long-mempool-chain, too many descendants for tx %v", a.id)
		}
	}
	return nil
}
