// Package chain is a node's view of Bitcoin: indexed blocks, the Source that delivers them, and a
// Client that is a Source over the JSON-RPC calls that bitcoind and btcd have in common.
package chain

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"harborlane.example/spliced/internal/base/ln"
)

// Cursor names a block.
type Cursor struct {
	Height int32          `cbor:"1,keyasint"`
	Hash   chainhash.Hash `cbor:"2,keyasint"`
}

// Tx is a transaction of a block.
type Tx struct {
	*wire.MsgTx
	ID chainhash.Hash
	// Index is the position in the block. The coinbase has 0.
	Index int

	strip    sync.Once
	stripped []byte
}

// Stripped returns the transaction without witnesses. All callers share the result.
func (t *Tx) Stripped() []byte {
	t.strip.Do(func() {
		buf := bytes.NewBuffer(make([]byte, 0, t.SerializeSizeStripped()))
		_ = t.SerializeNoWitness(buf) // a Buffer does not fail
		t.stripped = buf.Bytes()
	})
	return t.stripped
}

// Block is indexed once and then shared by every node in the process, so nobody may change it or
// anything that it returns. A node asks it about what the node watches, and does not scan it.
type Block struct {
	Cursor
	Prev chainhash.Hash
	// Stamp is the time in its header.
	Stamp time.Time
	Txs   []*Tx
	// Price is the PriceOf a block near the tip, or zero. A light phone has none.
	Price ln.FeeRate
	// Filter is set if Txs has only the transactions that match it.
	Filter *Filter
	// Replay says that the reader has had this block, but without one of these. It must undo it and all later ones, as for a reorg.
	Replay bool
	// Provisional says that an independent server has yet to search up to this block, so a Replay may follow.
	Provisional bool
	// NextEmpty, if set, returns the following block, in which nothing matches Filter. It spares the reader a Query.
	NextEmpty func() *Block

	// seal is what encodeSeal gave, for a block that may become a Client's tip.
	seal []byte

	byID     map[chainhash.Hash]*Tx
	spenders map[wire.OutPoint]*Tx
	paying   map[string][]wire.OutPoint
}

// NewBlock indexes b, and keeps its transactions.
func NewBlock(height int32, b *wire.MsgBlock) *Block {
	txs := make([]*Tx, len(b.Transactions))
	for i, msg := range b.Transactions {
		txs[i] = &Tx{MsgTx: msg, ID: msg.TxHash(), Index: i}
	}
	return indexBlock(height, &b.Header, txs)
}

func indexBlock(height int32, header *wire.BlockHeader, txs []*Tx) *Block {
	block := &Block{
		Cursor:   Cursor{height, header.BlockHash()},
		Prev:     header.PrevBlock,
		Stamp:    header.Timestamp,
		Txs:      txs,
		byID:     make(map[chainhash.Hash]*Tx, len(txs)),
		spenders: map[wire.OutPoint]*Tx{},
		paying:   map[string][]wire.OutPoint{},
	}
	for _, tx := range txs {
		block.byID[tx.ID] = tx
		for _, in := range tx.TxIn {
			if in.PreviousOutPoint != coinbaseInput {
				block.spenders[in.PreviousOutPoint] = tx
			}
		}
		for n, out := range tx.TxOut {
			script := string(out.PkScript)
			block.paying[script] = append(block.paying[script], wire.OutPoint{Hash: tx.ID, Index: uint32(n)})
		}
	}
	return block
}

var coinbaseInput = wire.OutPoint{Index: wire.MaxPrevOutIndex}

// Tx returns the block's transaction with that id, or nil.
func (b *Block) Tx(id chainhash.Hash) *Tx { return b.byID[id] }

// Spender returns the block's transaction that spends o, or nil.
func (b *Block) Spender(o wire.OutPoint) *Tx { return b.spenders[o] }

// Paying returns the block's outputs to script, in the block's order.
func (b *Block) Paying(script []byte) []wire.OutPoint { return b.paying[string(script)] }

// Inputs counts the outputs that the block spends. Whoever watches more than that does better to
// walk the block than to call Spender for each.
func (b *Block) Inputs() int { return len(b.spenders) }

// Scripts counts the different scripts that the block pays, as Inputs does for Paying.
func (b *Block) Scripts() int { return len(b.paying) }

// EncodeTx returns a transaction as it travels, with witnesses.
func EncodeTx(tx *wire.MsgTx) []byte {
	buf := bytes.NewBuffer(make([]byte, 0, tx.SerializeSize()))
	_ = tx.Serialize(buf) // a Buffer does not fail
	return buf.Bytes()
}

// DecodeTx reverses EncodeTx.
func DecodeTx(raw []byte) (*wire.MsgTx, error) {
	if !CountsFit(raw) {
		return nil, errors.New("the transaction is cut short")
	}
	tx, r := new(wire.MsgTx), bytes.NewReader(raw)
	if err := tx.Deserialize(r); err != nil {
		return nil, err
	}
	if r.Len() > 0 {
		return nil, errors.New("bytes follow the transaction")
	}
	return tx, nil
}
