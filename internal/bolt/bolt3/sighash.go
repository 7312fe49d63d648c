package bolt3

import (
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/hashes"
)

var le = binary.LittleEndian

// appendHash is append without a call to memmove.
func appendHash(buf []byte, hash *[32]byte) []byte {
	buf = slices.Grow(buf, len(hash))[:len(buf)+len(hash)]
	*(*[32]byte)(buf[len(buf)-len(hash):]) = *hash
	return buf
}

func appendOutPoint(buf []byte, o wire.OutPoint) []byte {
	return le.AppendUint32(appendHash(buf, (*[32]byte)(&o.Hash)), o.Index)
}

// appendCount writes Bitcoin's variable-length integer.
func appendCount(buf []byte, n int) []byte {
	switch {
	case n < 0xfd:
		return append(buf, byte(n))
	case n <= 0xffff:
		return le.AppendUint16(append(buf, 0xfd), uint16(n))
	}
	return le.AppendUint32(append(buf, 0xfe), uint32(n))
}

func appendScript(buf, script []byte) []byte {
	return append(appendCount(buf, len(script)), script...)
}

func appendOutput(buf []byte, amount ln.Sat, script []byte) []byte {
	return appendScript(le.AppendUint64(buf, uint64(amount)), script)
}

// covered is the part of a BIP 143 digest that does not depend on the input being signed.
type covered struct {
	version                      int32
	prevouts, sequences, outputs [32]byte
	lockTime                     uint32
	hashType                     txscript.SigHashType
}

func (c *covered) digest(spent wire.OutPoint, sequence uint32, scriptCode []byte, amount ln.Sat) [32]byte {
	return hashes.Double(c.appendSigned(make([]byte, 0, 384), &spent, sequence, scriptCode, amount))
}

// appendSigned writes what the digest is of.
func (c *covered) appendSigned(buf []byte, spent *wire.OutPoint, sequence uint32, scriptCode []byte, amount ln.Sat) []byte {
	buf = le.AppendUint32(buf, uint32(c.version))
	buf = appendHash(appendHash(buf, &c.prevouts), &c.sequences)
	buf = appendScript(appendOutPoint(buf, *spent), scriptCode)
	buf = le.AppendUint32(le.AppendUint64(buf, uint64(amount)), sequence)
	buf = le.AppendUint32(appendHash(buf, &c.outputs), c.lockTime)
	return le.AppendUint32(buf, uint32(c.hashType))
}

// Hasher computes the SIGHASH_ALL digests of a transaction's segwit version 0 inputs, each in
// constant time. It is safe for concurrent use. Only the transaction's witnesses may change under it.
type Hasher struct {
	inputs []*wire.TxIn
	all    covered
}

// NewHasher hashes the parts that all inputs share.
func NewHasher(tx *wire.MsgTx) *Hasher {
	h := &Hasher{inputs: tx.TxIn, all: covered{version: tx.Version, lockTime: tx.LockTime, hashType: txscript.SigHashAll}}
	buf := make([]byte, 0, tx.SerializeSizeStripped())
	for _, in := range tx.TxIn {
		buf = appendOutPoint(buf, in.PreviousOutPoint)
	}
	h.all.prevouts, buf = hashes.Double(buf), buf[:0]
	for _, in := range tx.TxIn {
		buf = le.AppendUint32(buf, in.Sequence)
	}
	h.all.sequences, buf = hashes.Double(buf), buf[:0]
	for _, out := range tx.TxOut {
		buf = appendOutput(buf, ln.Sat(out.Value), out.PkScript)
	}
	h.all.outputs = hashes.Double(buf)
	return h
}

// SigHash returns the digest to sign for an input that spends amount under scriptCode.
func (h *Hasher) SigHash(input int, scriptCode []byte, amount ln.Sat) [32]byte {
	in := h.inputs[input]
	return h.all.digest(in.PreviousOutPoint, in.Sequence, scriptCode, amount)
}
