package simchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// clusters returns the connected sets of transactions that the given ones belong to.
func (p *pool) clusters(of []*entry) (all [][]*entry) {
	seen := map[*entry]bool{}
	for _, member := range of {
		if seen[member] {
			continue
		}
		all = append(all, reach([]*entry{member}, func(e *entry, visit func(*entry)) {
			seen[e] = true
			visit(e)
			for _, in := range e.MsgTx().TxIn {
				visit(p.byID[in.PreviousOutPoint.Hash])
			}
			for n := range e.MsgTx().TxOut {
				visit(p.spender[wire.OutPoint{Hash: e.id, Index: uint32(n)}])
			}
		}))
	}
	return all
}

// feeRate is in sat/vB.
func feeRate(entries ...*entry) float64 {
	fee, _, vsize := totals(entries)
	return float64(fee) / float64(vsize)
}

// chunks divides a cluster into the sets that a miner would take together, best first. It orders them by ancestor
// feerate, where Bitcoin Core searches for the best order.
func (p *pool) chunks(cluster []*entry) (chunks [][]*entry) {
	for taken := map[*entry]bool{}; len(taken) < len(cluster); {
		var best []*entry
		for _, e := range cluster {
			if taken[e] {
				continue
			}
			if set := append(p.ancestors(e, taken), e); best == nil || feeRate(set...) > feeRate(best...) {
				best = set
			}
		}
		for _, e := range best {
			taken[e] = true
		}
		for last := len(chunks) - 1; last >= 0 && feeRate(best...) > feeRate(chunks[last]...); last-- {
			best, chunks = append(chunks[last], best...), chunks[:last]
		}
		chunks = append(chunks, best)
	}
	return chunks
}

// diagram has all the chunks of a pool, best first.
type diagram [][]*entry

func (p *pool) diagram() (d diagram) {
	for _, cluster := range p.clusters(p.ordered()) {
		d = append(d, p.chunks(cluster)...)
	}
	slices.SortStableFunc(d, func(a, b []*entry) int { return cmp.Compare(feeRate(b...), feeRate(a...)) })
	return d
}

// feeWithin returns what a miner earns from that many virtual bytes.
func (d diagram) feeWithin(room int64) (earned float64) {
	for _, chunk := range d {
		_, _, vsize := totals(chunk)
		used := min(room, vsize)
		earned, room = earned+feeRate(chunk...)*float64(used), room-used
	}
	return earned
}

// checkDiagram asks of a replacement that a miner with any amount of room earns no less.
func checkDiagram(before, after *pool, evicted []*entry) error {
	if len(evicted) == 0 {
		return nil
	}
	const rounding = 1e-3
	was, is, room := before.diagram(), after.diagram(), int64(0)
	for _, chunk := range was { // The new diagram is concave, so the old one's corners are enough.
		_, _, vsize := totals(chunk)
		room += vsize
		if is.feeWithin(room) < was.feeWithin(room)-rounding {
			return reject("replacement-failed, insufficient feerate: does not improve feerate diagram")
		}
	}
	return nil
}
