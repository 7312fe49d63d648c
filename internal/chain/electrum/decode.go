package electrum

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// An empty witness item has one byte on the wire, and itemBytes in memory. A txid does not cover witnesses, so a server can pad any
// transaction with millions, and a miner can mine such a one. So a witness of over maxItems is left out, unless it is
// asked for. No block then takes more than about 8 MB.
const (
	// maxItems is more than any spend of a channel or a wallet has.
	maxItems = 8
	// These are about what the parts of a transaction take in memory, besides their bytes.
	itemBytes, inputBytes, outputBytes = 24, 104, 40
)

// footprint is about the memory that a transaction takes.
func footprint(tx *wire.MsgTx) int {
	size := tx.SerializeSize() + inputBytes*len(tx.TxIn) + outputBytes*len(tx.TxOut)
	for _, in := range tx.TxIn {
		size += itemBytes * len(in.Witness)
	}
	return size
}

// decodeTx decodes the transaction with the given id. spent, if set, gives the outputs whose witnesses are needed.
func decodeTx(id chainhash.Hash, raw []byte, spent func(wire.OutPoint) *wire.TxOut) (*wire.MsgTx, error) {
	var err error
	if len(raw) > 4 && raw[4] == wire.TxFlagMarker && chain.CountsFit(raw) {
		raw, err = dropPadding(raw, spent)
	}
	var tx *wire.MsgTx
	if err == nil {
		tx, err = chain.DecodeTx(raw)
	}
	switch {
	case err != nil:
	case tx.TxHash() != id:
		err = errors.New("it has another hash")
	default:
		return tx, nil
	}
	return nil, fmt.Errorf("its copy of transaction %v is refused: %w", id, err)
}

// dropPadding rewrites a segwit transaction without the witnesses that pass maxItems, and decodes none of them.
func dropPadding(raw []byte, spent func(wire.OutPoint) *wire.TxOut) ([]byte, error) {
	const version, flag = 4, 2
	if len(raw) < version+flag {
		return nil, io.ErrUnexpectedEOF
	}
	// All up to the witnesses reads as a transaction that has none, with their first bytes for its lock time.
	var body wire.MsgTx
	if err := body.DeserializeNoWitness(io.MultiReader(bytes.NewReader(raw[:version]), bytes.NewReader(raw[version+flag:]))); err != nil {
		return nil, err
	}
	begin := body.SerializeSizeStripped() - 4 + flag
	rest, kept := raw[begin:], 0
	slim := slices.Clone(raw[:begin])
	for _, in := range body.TxIn {
		items, size, err := measureWitness(rest)
		if err != nil {
			return nil, err
		}
		// No witness that passes checkWitnesses has more items than a stack may.
		needed := spent != nil && spent(in.PreviousOutPoint) != nil && items <= txscript.MaxStackSize+1
		if items > 0 && (items <= maxItems || needed) {
			slim, kept = append(slim, rest[:size]...), kept+1
		} else {
			slim = append(slim, 0)
		}
		rest = rest[size:]
	}
	if kept == 0 {
		return slices.Concat(raw[:version], raw[version+flag:begin], rest), nil
	}
	return append(slim, rest...), nil
}

// measureWitness returns the items and the bytes of the witness with which raw begins.
func measureWitness(raw []byte) (items uint64, size int, err error) {
	r, scratch := bytes.NewReader(raw), make([]byte, 8)
	items, err = wire.ReadVarIntBuf(r, 0, scratch)
	for i := uint64(0); i < items && err == nil; i++ {
		var length uint64
		if length, err = wire.ReadVarIntBuf(r, 0, scratch); length > uint64(r.Len()) {
			return 0, 0, io.ErrUnexpectedEOF
		}
		_, _ = r.Seek(int64(length), io.SeekCurrent) // It is within the bytes.
	}
	return items, len(raw) - r.Len(), err
}
