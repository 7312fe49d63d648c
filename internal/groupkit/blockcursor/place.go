package blockcursor

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// trailLength is a day of blocks, as far back as the wallet can undo.
const trailLength = 144

// mark is enough of a block's hash to tell it from a rival. A match would take 2^32 blocks' work.
type mark uint32

func markOf(hash chainhash.Hash) mark { return mark(binary.LittleEndian.Uint32(hash[:])) }

// Place is the last block that a group has read, and the branch that led there. A server that never saw
// that branch cannot say where it forked, so the group has to remember.
type Place struct {
	chain.Cursor `cbor:"1,keyasint"`
	// Trail has the blocks before it, oldest first. Formats 4 and 5 have none.
	Trail []mark `cbor:"2,keyasint,omitempty"`
	// Read is kept only by a light phone.
	Read chain.Receipts `cbor:"3,keyasint,omitzero"`
	// Date is the block's, in Unix seconds, or zero if it is not known.
	Date int64 `cbor:"4,keyasint,omitzero"`
}

// markAt is not known above the last block, nor below the trail.
func (p *Place) markAt(height int32) (m mark, known bool) {
	switch back := int(p.Height - height); {
	case back == 0:
		return markOf(p.Hash), p.Hash != chainhash.Hash{}
	case back < 0 || back > len(p.Trail):
		return 0, false
	default:
		return p.Trail[len(p.Trail)-back], true
	}
}

// Detour says what to ask the source for instead, if b is not the first block that the group lacks.
func (p *Place) Detour(b *chain.Block) (after chain.Cursor, needed bool) {
	if m, known := p.markAt(b.Height); known && m == markOf(b.Hash) && !b.Replay {
		return b.Cursor, true
	}
	if m, known := p.markAt(b.Height - 1); known && m != markOf(b.Prev) {
		return chain.Cursor{Height: b.Height - 2}, true
	}
	return after, false
}

// MoveTo takes a block that needs no Detour.
func (p *Place) MoveTo(b *chain.Block) {
	kept := p.Trail[:min(len(p.Trail), max(0, len(p.Trail)-int(p.Height-b.Height+1)))]
	p.Cursor, p.Trail = b.Cursor, append(kept[max(0, len(kept)+1-trailLength):], markOf(b.Prev))
}
