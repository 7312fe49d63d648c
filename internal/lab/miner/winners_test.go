package miner

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/workload"
)

// Anyone can spend this script, with a witness of the shape that the miner takes for a funding's.
var script = []byte{txscript.OP_2DROP, txscript.OP_DROP, txscript.OP_TRUE}

// field is a miner with a settlement of three candidates. Only the first lacks the coin.
type field struct {
	*miner
	coin       wire.OutPoint
	candidates []chainhash.Hash
}

func newField(t *testing.T, seed int64, winner workload.Winner, reorgDepth int) *field {
	m := newMiner()
	m.Clock.Zero, m.Seed, m.Chain.ReorgDepth = time.Now(), seed, reorgDepth
	m.Splices = []workload.Splice{{Mine: time.Hour, Winner: winner}}
	pkScript := append([]byte{txscript.OP_0, txscript.OP_DATA_32}, chainhash.HashB(script)...)
	coins, err := m.chain.Fund(wire.NewTxOut(1e6, pkScript), wire.NewTxOut(1e6, pkScript))
	require.NoError(t, err)
	m.notice(true)
	m.mine(false)
	f := &field{miner: m, coin: coins[1]}
	for i := range 3 {
		tx := &wire.MsgTx{Version: 2, TxOut: []*wire.TxOut{wire.NewTxOut(-10_000*int64(i+1), pkScript)}}
		for _, coin := range coins[:min(i+1, 2)] {
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: coin, Witness: wire.TxWitness{nil, nil, nil, script}})
			tx.TxOut[0].Value += 1e6
		}
		require.NoError(t, m.chain.Submit(tx))
		m.notice(false)
		f.candidates = append(f.candidates, tx.TxHash())
	}
	m.origins[f.candidates[0]] = Origin{Settlement: 1}
	require.False(t, m.mine(true), "it is too early")
	m.Splices[0].Mine = 0
	return f
}

// next mines a block, and returns which candidate is then in the chain.
func (f *field) next() int {
	f.mine(true)
	for i, id := range f.candidates {
		if found, _ := f.chain.Lookup(id); found.Height > 0 {
			return i
		}
	}
	return -1
}

func TestEachWinner(t *testing.T) {
	require.Equal(t, 2, newField(t, 1, workload.WinnerNewest, 0).next())
	require.Equal(t, 0, newField(t, 1, workload.WinnerOldest, 0).next())
	won := map[int]bool{}
	for seed := range int64(12) {
		won[newField(t, seed, workload.WinnerRandom, 0).next()] = true
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 2: true}, won)
}

func TestWinnerDoesNotDisplaceADoubleSpend(t *testing.T) {
	for seed := range int64(6) {
		f := newField(t, seed, workload.WinnerRandom, 0)
		f.elsewhere[f.coin] = true
		require.Equal(t, 0, f.next())
	}
}

func TestReorgSwapsTheWinnerOnceAtItsDepth(t *testing.T) {
	for depth := 1; depth <= 2; depth++ {
		f := newField(t, 1, workload.WinnerNewest, depth)
		for range depth {
			require.Equal(t, 2, f.next())
		}
		height := f.chain.Tip().Height
		other := f.next()
		require.Contains(t, []int{0, 1}, other)
		require.NotNil(t, f.chain.Block(height+1).Tx(f.candidates[other]))
		for range 3 {
			require.Equal(t, other, f.next())
		}
		require.Len(t, f.reorgs, 1)
	}
}
