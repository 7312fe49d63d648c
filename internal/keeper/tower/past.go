package tower

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// LookBack is how many past blocks a Tower should read once. A commitment in them may yet be punished for a phone that enrols.
const LookBack = 2016

// Past collects the commitments of blocks from before a Tower kept them all. It is read beside the Tower and stores nothing,
// so a block that the Bitcoin node has pruned holds up no penalty.
type Past struct{ tower *Tower }

// NewPast returns one that needs the blocks from a height on.
func NewPast(first int32) Past {
	return Past{Open(Config{Rows: noRows{}, Now: time.Now}, chain.Cursor{Height: first - 1})}
}

// At is the last block that it has read.
func (p Past) At() chain.Cursor { return p.tower.At() }

// Connect takes the block after At.
func (p Past) Connect(b *chain.Block) { p.tower.Connect(b) }

// LacksPast reports whether the Tower has yet to Adopt one.
func (t *Tower) LacksPast() bool { return !t.progress.HasPast }

// Adopt takes the commitments that the Tower lacks, and reports false if the Past must first reach the same block.
// One that begins no earlier than the Tower's own reading has none.
func (t *Tower) Adopt(p Past) bool {
	if past := &p.tower.progress; past.Since < t.progress.Since {
		if past.At != t.progress.At {
			return false
		}
		t.progress.Since = past.Since
		t.addSuspects(p.tower.suspects)
	}
	t.progress.HasPast = true
	t.saveProgress()
	return true
}

func (t *Tower) addSuspects(found []*suspect) {
	known := map[chainhash.Hash]bool{}
	for _, s := range t.suspects {
		known[s.Tx.ID] = true
	}
	for _, s := range found {
		if !known[s.Tx.ID] {
			t.add(s)
		}
	}
	slices.SortFunc(t.suspects, (*suspect).compare)
}

// noRows keep nothing.
type noRows struct{}

func (noRows) Get([]byte) []byte                          { return nil }
func (noRows) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}
func (noRows) Put(_, _ []byte)                            {}
func (noRows) Delete([]byte)                              {}
