package simchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// Light makes a chain.LightSource of any view of a Chain. Its blocks hold exactly what a reader has asked for.
type Light struct {
	chain.Source
	Chain *Chain
	// Hidden picks the transactions that its servers leave out for now.
	Hidden func(*chain.Block, *chain.Tx) bool
	// Flooded, if set, picks the outputs whose spends they find only by a filter's Marks.
	Flooded func(wire.OutPoint) bool
	// Replayed hears of each replay.
	Replayed func()
}

// NextMatching implements chain.LightSource.
func (l Light) NextMatching(q chain.Query, deliver func(*chain.Block)) {
	best := l.Chain.Block(q.After.Height)
	if missed := l.missed(q); missed != nil && best != nil && best.Cursor == q.After {
		l.Replayed()
		l.Next(chain.Cursor{Height: missed.Height - 1}, func(*chain.Block) { deliver(missed) })
		return
	}
	l.Next(q.After, func(b *chain.Block) {
		if missed := l.missed(q); missed != nil && b.Prev == q.After.Hash {
			l.Replayed()
			deliver(missed)
		} else {
			deliver(l.filter(b, q.Filter))
		}
	})
}

// missed returns the first block that the reader must read again, or nil.
func (l Light) missed(q chain.Query) *chain.Block {
	for height := q.Read.Since; height > 0 && height <= q.After.Height; height++ {
		whole := l.Chain.Block(height)
		if whole == nil || len(whole.Txs) == 1 {
			continue
		}
		b := l.filter(whole, q.Filter)
		if slices.ContainsFunc(b.Txs, func(tx *chain.Tx) bool { return q.Unread(chain.Receipt{Height: height, ID: tx.ID}) }) {
			b.Replay = true
			return b
		}
	}
	return nil
}

func (l Light) filter(b *chain.Block, f *chain.Filter) *chain.Block {
	resolved := f.Clone()
	for id := range f.Parents {
		if parent, ok := l.Chain.Lookup(id); ok {
			resolved.ResolveParent(id, parent.Tx)
		}
	}
	shown := slices.DeleteFunc(slices.Clone(b.Txs), func(tx *chain.Tx) bool { return l.Hidden(b, tx) || l.drowned(tx, f) })
	return chain.NewFilteredBlock(b.Height, l.Chain.Header(b.Hash), f, resolved.Select(shown))
}

func (l Light) drowned(tx *chain.Tx, f *chain.Filter) bool {
	paid := func(script []byte) bool {
		return slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool { return slices.Equal(out.PkScript, script) })
	}
	return l.Flooded != nil && slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
		return l.Flooded(in.PreviousOutPoint) && !slices.ContainsFunc(f.Marks[in.PreviousOutPoint], paid)
	})
}

// OutputsPaying implements chain.LightSource.
func (l Light) OutputsPaying(outpoints []wire.OutPoint, _ [][]byte, done func([]chain.Output)) {
	l.Outputs(outpoints, done)
}
