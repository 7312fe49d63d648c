package splice

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestWitnessesThatWouldTakeLongAreRefusedUnrun(t *testing.T) {
	script := append(bytes.Repeat([]byte{txscript.OP_2DUP, txscript.OP_CHECKSIGVERIFY}, 99), txscript.OP_CHECKSIG)
	hash := sha256.Sum256(script)
	for version, witness := range map[byte]wire.TxWitness{txscript.OP_0: {nil, nil, script}, txscript.OP_1: {nil, nil, script, {0xc0}}} {
		r := &Result{Inputs: []Input{{Spends: wire.TxOut{PkScript: append([]byte{version, txscript.OP_DATA_32}, hash[:]...)}}}}
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{{}}}
		require.ErrorContains(t, r.AttachPeer(tx, []wire.TxWitness{witness}), "need 100 signature checks")
		require.Error(t, r.AttachPeer(tx, []wire.TxWitness{{script, nil}}))
	}
}
