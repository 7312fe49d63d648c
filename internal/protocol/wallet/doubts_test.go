package wallet

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// undoClose has a reorg take out a close that pays the wallet, and holds its funding.
func (r *rig) undoClose() []wire.OutPoint {
	funding := r.foreignCoin()
	r.mine(1)
	closing := chaintest.Spend(funding)
	closing.AddTxOut(wire.NewTxOut(5000, r.address()))
	require.NoError(r.t, r.chain.Force(closing))
	r.mine(1)
	require.Zero(r.t, r.view().Doubts)
	r.chain.Hold(funding...)
	r.reorg(1)
	return funding
}

func TestARestoredWalletDoubtsWhileAReorgKeepsACoinOut(t *testing.T) {
	for restored, want := range map[bool]op.Doubts{true: op.DoubtUndone, false: 0} {
		r := newRig(t, simchain.New(epoch), func(w *Wallet) { w.FromSeed, w.MayBeCopy = restored, !restored })
		funding := r.undoClose()
		r.group.Crash()
		r.mine(20)
		r.shows(0, 0, 0)
		require.Equal(t, want, r.view().Doubts)
		r.chain.Release(funding...)
		r.mine(1)
		r.shows(0, 5000, 0)
		require.Zero(t, r.view().Doubts)
	}
}

func TestARestoredWalletDoubtsForAsLongAsItsCloseCanBeMined(t *testing.T) {
	r := newRig(t, simchain.New(epoch), func(w *Wallet) { w.FromSeed = true })
	funding := r.undoClose()
	r.mine(2 * keepDepth)
	r.pay(1000) // which prunes
	r.mine(chain.FinalDepth)
	require.Len(t, r.chain.Mempool(), 1)
	require.Equal(t, op.DoubtUndone, r.view().Doubts)

	r.chain.Release(funding...)
	require.NoError(t, r.chain.Force(chaintest.Spend(funding, 90_000)))
	r.mine(chain.FinalDepth)
	r.group.Crash()
	require.Zero(t, r.view().Doubts)
}
