package chain

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// FinalDepth is the number of confirmations past which no reorg is expected.
const FinalDepth = 3

// CoinbaseMaturity is how deep a coinbase must be before it can be spent.
const CoinbaseMaturity = 100

// Depth returns the confirmations, at height tip, of something mined at height at. An at of 0
// means not mined.
func Depth(at, tip int32) int {
	if at == 0 || at > tip {
		return 0
	}
	return int(tip-at) + 1
}

// Fate follows one transaction through blocks. Heights are 0 for what has not happened.
type Fate struct {
	ConfirmedAt int32 `cbor:"1,keyasint"`
	// ConflictAt is the first height at which another transaction spent one of its inputs.
	ConflictAt int32 `cbor:"2,keyasint"`
}

// Apply takes in the next block from a Source, first undoing what that block displaces.
func (f *Fate) Apply(b *Block, id chainhash.Hash, tx *wire.MsgTx) (changed bool) {
	before := *f
	if f.ConfirmedAt >= b.Height {
		f.ConfirmedAt = 0
	}
	if f.ConflictAt >= b.Height {
		f.ConflictAt = 0
	}
	if f.ConfirmedAt == 0 && b.Inputs() > 0 {
		if b.Tx(id) != nil { // which disproves any conflict
			*f = Fate{ConfirmedAt: b.Height}
		} else if f.ConflictAt == 0 && b.spendsAny(tx) {
			f.ConflictAt = b.Height
		}
	}
	return *f != before
}

// Final reports whether the transaction, or a conflict with it, is FinalDepth deep.
func (f Fate) Final(tip int32) bool {
	return Depth(max(f.ConfirmedAt, f.ConflictAt), tip) >= FinalDepth
}

func (b *Block) spendsAny(tx *wire.MsgTx) bool {
	for _, in := range tx.TxIn {
		if b.Spender(in.PreviousOutPoint) != nil {
			return true
		}
	}
	return false
}
