package chain

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
)

// The check on counts must refuse nothing that package wire can read.
func FuzzCountsFit(f *testing.F) {
	for _, witness := range []wire.TxWitness{nil, {{}, {1, 2}}} {
		f.Add(EncodeTx(&wire.MsgTx{
			TxIn:  []*wire.TxIn{{Witness: witness}, {SignatureScript: make([]byte, 300)}},
			TxOut: []*wire.TxOut{{PkScript: []byte{1}}},
		}))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if !CountsFit(raw) && new(wire.MsgTx).Deserialize(bytes.NewReader(raw)) == nil {
			t.Fatalf("refused %x", raw)
		}
	})
}
