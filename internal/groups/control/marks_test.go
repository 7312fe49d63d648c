package control

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/wallet"
)

func TestABatchHasItsRepaymentsFirstAndOnlyAsManyAsItCanName(t *testing.T) {
	plain := &open{openRecord: openRecord{Request: op.Open{Channels: make([]op.NewChannel, 2)}}}
	batch, owed := []*open{plain}, op.NewChannel{Push: 5000, Repays: 1}
	var marks []wallet.Mark
	for debt := range uint64(wallet.MaxRepayments + 5) {
		batch = append(batch, &open{openRecord: openRecord{Request: op.Open{Channels: []op.NewChannel{owed}}, Asker: &asker{Debt: debt}}})
		marks = append(marks, wallet.RepaymentMark(owed.Peer, owed.Push, debt))
	}
	funded, outputs := markRepayments(batch)
	require.Equal(t, append(slices.Clone(batch[1:][:wallet.MaxRepayments]), plain), funded)
	require.Equal(t, []*wire.TxOut{wallet.MarksOutput(marks[:wallet.MaxRepayments])}, outputs)
}
