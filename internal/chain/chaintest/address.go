package chaintest

import (
	"crypto/sha256"
	"slices"
	"strconv"

	"github.com/btcsuite/btcd/txscript/v2"
)

// AnyAddress returns a stranger's output script. They differ for each n, and are in turn P2PKH, P2SH, P2WPKH, P2WSH and P2TR.
func AnyAddress(n int) []byte {
	hash := sha256.Sum256([]byte(strconv.Itoa(n)))
	short, long := append([]byte{20}, hash[:20]...), append([]byte{32}, hash[:]...)
	return [][]byte{
		slices.Concat([]byte{txscript.OP_DUP, txscript.OP_HASH160}, short, []byte{txscript.OP_EQUALVERIFY, txscript.OP_CHECKSIG}),
		slices.Concat([]byte{txscript.OP_HASH160}, short, []byte{txscript.OP_EQUAL}),
		slices.Concat([]byte{txscript.OP_0}, short),
		slices.Concat([]byte{txscript.OP_0}, long),
		slices.Concat([]byte{txscript.OP_1}, long),
	}[n%5]
}
