package wallet

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// unlocked returns a wallet whose only coin is a final splice-out, which it will hold for ten more blocks.
func unlocked(t *testing.T) *rig {
	r := newRig(t, simchain.New(epoch))
	script := r.address()
	paid, err := r.chain.Fund(wire.NewTxOut(100_000, script))
	require.NoError(t, err)
	until := r.chain.Tip().Height + chain.FinalDepth + 10
	r.do(func() {
		r.w.NoteSpliceOut(SpliceOut{Channel: 1, Key: "out", Script: script, TxIDs: []chainhash.Hash{paid[0].Hash}, Until: until})
	})
	r.mine(chain.FinalDepth)
	r.shows(0, 100_000, 0)
	return r
}

func TestOnlyACloseMayHaveASpliceOutThatIsNotLocked(t *testing.T) {
	r := unlocked(t)
	var refusal *op.Error
	r.do(func() { _, refusal = r.w.Reserve("opening", Need{Amount: 5000, FeeRate: market}) })
	require.NotNil(t, refusal)
	r.do(func() { // It is not pressing, and so may not have the reserve.
		_, refusal = r.w.Lender.Lend("close", Need{Amount: 5000, FeeRate: market, ForClose: true, Claimant: 2})
	})
	require.Nil(t, refusal)
}

func TestASpliceOutWhoseChannelFallsSilentIsFreed(t *testing.T) {
	r := unlocked(t)
	r.mine(9)
	r.group.Crash()
	r.shows(0, 100_000, 0)
	r.mine(1)
	r.shows(100_000, 0, 0)
}

func TestEverythingWaitsForTheLockOfAFinalSpliceOut(t *testing.T) {
	r := unlocked(t)
	r.pay(50_000)
	r.mine(chain.FinalDepth)
	all := op.Withdraw{Key: "all", All: true, Script: r.address()}
	_, refusal := r.try(all)
	require.Equal(t, op.ErrUnlocked, refusal)
	r.do(func() { _, refusal = r.w.Everything(Need{FeeRate: market}, 0) })
	require.Equal(t, op.ErrUnlocked, refusal)

	r.do(func() { r.w.NoteSpliceOut(SpliceOut{Channel: 1, Key: "out"}) })
	sent, refusal := r.try(all)
	require.Nil(t, refusal)
	require.EqualValues(t, 150_000, sent.Amount+sent.Fee)
}
