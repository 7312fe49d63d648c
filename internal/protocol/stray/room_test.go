package stray

import (
	"encoding/binary"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

func unknown(chainhash.Hash) bool { return false }

// lookalike has the shape of a commitment, and a script of its own in each output.
func lookalike(serial uint32, outputs int) *wire.MsgTx {
	tx := &wire.MsgTx{TxIn: []*wire.TxIn{{Sequence: 0x80 << 24, PreviousOutPoint: wire.OutPoint{Index: serial}}}, LockTime: 0x20 << 24}
	for i := range outputs {
		tx.AddTxOut(wire.NewTxOut(600, bolt3.ScriptOutput(binary.BigEndian.AppendUint64(nil, uint64(serial)<<32|uint64(i)))))
	}
	return tx
}

func blockOf(height int32, txs ...*wire.MsgTx) *chain.Block {
	return chain.NewBlock(height, &wire.MsgBlock{Transactions: txs})
}

func TestATransactionWithMoreOutputsThanACommitmentIsNoStray(t *testing.T) {
	x := Open(memory{values: map[string][]byte{}}, 0)
	x.Connect(blockOf(1, lookalike(1, 971)), unknown, nil)
	require.True(t, x.Empty())
	x.Connect(blockOf(2, lookalike(2, 970)), unknown, nil)
	require.False(t, x.Empty())
}

func TestSecondStagesCostWorkInProportionToTheirNumber(t *testing.T) {
	const outputs = 966
	parent, stages := lookalike(1, outputs), lookalike(2, outputs)
	id, witness := parent.TxHash(), wire.TxWitness{4: new(bolt3.Keys).HTLCScript(bolt3.HTLC{Offered: true})}
	stages.TxIn = nil
	for i := range uint32(outputs) {
		stages.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: id, Index: i}, Witness: witness})
	}
	first, second := blockOf(1, parent), blockOf(2, stages)
	allocations := testing.AllocsPerRun(1, func() {
		x := Open(memory{values: map[string][]byte{}}, 0)
		x.Connect(first, unknown, nil)
		x.Connect(second, unknown, nil)
		require.Len(t, x.byOutput, 2*outputs)
	})
	require.Less(t, allocations, 50.0*outputs)
}

func TestAFullIndexDropsTheOldestThatAreNotWanted(t *testing.T) {
	store, wanted := memory{values: map[string][]byte{}}, lookalike(1, 10).TxHash()
	x, leftOut := Open(store, 0), int32(0)
	room := &Room{Outputs: 100, Wanted: func(c *Commitment) bool { return c.TxID == wanted }, LeftOut: func(height int32) { leftOut = height }}
	for height := int32(1); height <= 50; height++ {
		x.Connect(blockOf(height, lookalike(uint32(height), 10)), unknown, room)
		require.LessOrEqual(t, len(x.byOutput), room.Outputs)
		kept := map[int32]bool{}
		for _, c := range Open(store, height).all() {
			kept[c.Height] = true
		}
		require.Len(t, x.all(), len(kept))
		for h := int32(1); h <= height; h++ {
			require.Equal(t, h == 1 || h > leftOut, kept[h])
		}
	}
}
