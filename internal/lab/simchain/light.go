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
	// Unlisted, if set, picks the transactions that they find only by its Rumours.
	Unlisted func(*chain.Tx) bool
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
			deliver(l.withEmptyRun(l.filter(b, q.Filter)))
		}
	})
}

// withEmptyRun gives a block its NextEmpty. The runs are short, so that a catch-up has many.
func (l Light) withEmptyRun(b *chain.Block) *chain.Block {
	const longest = 32
	var run []*wire.BlockHeader
	for last := b.Cursor; len(run) < longest && last.Height < l.Tip().Height; {
		next := l.Chain.Block(last.Height + 1)
		if next == nil || next.Prev != last.Hash || len(l.filter(next, b.Filter).Txs) > 0 {
			break
		}
		run, last = append(run, l.Chain.Header(next.Hash)), next.Cursor
	}
	b.ChainEmpty(b.Height+int32(len(run)), func(height int32) *wire.BlockHeader { return run[height-b.Height-1] })
	return b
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
	shown := slices.DeleteFunc(slices.Clone(b.Txs), func(tx *chain.Tx) bool {
		unlisted := l.drowned(tx, f) || l.Unlisted != nil && l.Unlisted(tx)
		rumoured := func(in *wire.TxIn) bool {
			return f.Rumours[in.PreviousOutPoint] == chain.Receipt{Height: b.Height, ID: tx.ID}
		}
		return l.Hidden(b, tx) || unlisted && !slices.ContainsFunc(tx.TxIn, rumoured)
	})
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
