package onchain

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// The wallet keeps half of its reserve from needs that are Further.
func TestACloseThatOnlyOutbidsTheMarketLeavesOtherClosesTheirCoins(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.chain.SetFeeRate(ln.SatPerVByte(5))
	w.alice.offer(900_000, 18).reveal()
	bob := w.bob
	bob.censor, bob.slowWallet = func(*wire.MsgTx) bool { return true }, true
	small := bob.free[0]
	small.Amount = 12_000 // nothing that spends it reaches the chain
	bob.free = []wallet.Coin{small}
	further := func() bool {
		require.NotEmpty(t, bob.needs)
		is := slices.ContainsFunc(bob.needs, func(n wallet.Need) bool { return n.Further })
		bob.grant()
		return is
	}
	bob.close()
	require.False(t, further(), "its first coin")

	for i := 0; i < 12 && len(bob.needs) == 0; i++ {
		w.mine(1)
	}
	require.True(t, further(), "a bid over the market")

	w.chain.SetFeeRate(ln.SatPerVByte(50))
	w.mine(1)
	require.False(t, further(), "a market that has passed its coin")
}

func TestAChildOutbidsTheMarketHoweverManyHTLCsItIsFor(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.chain.SetFeeRate(ln.SatPerVByte(5))
	for range 10 {
		w.alice.offer(90_000, 18).reveal()
	}
	bob, change := w.bob, int64(0)
	bob.free = []wallet.Coin{bob.free[0]}
	bob.free[0].Amount = 12_000 // nothing that spends it reaches the chain
	bob.censor = func(tx *wire.MsgTx) bool {
		if len(tx.TxIn) == 2 {
			change = tx.TxOut[0].Value
		}
		return true
	}
	bob.close()
	w.mine(20)
	require.Positive(t, change)
	require.Less(t, change, int64(1000), "the bid has risen to all that the coin has")
}
