package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// A member signs for its coin in a settlement, which only the hub publishes.
func TestADeepReorgFreesNoCoinOfAFinalTransaction(t *testing.T) {
	for _, ours := range []bool{true, false} {
		r := funded(t, 100_000)
		theirs := r.foreignCoin()[0]
		tx, fee := r.signed(10_000, market, theirs)
		if ours {
			r.publish(tx)
		} else {
			r.chain.Source().Broadcast(tx, func(err error) { require.NoError(t, err) })
		}
		r.mine(chain.FinalDepth + 2)
		r.group.Crash()
		r.chain.Hold(theirs)
		r.reorg(chain.FinalDepth + 2)
		r.mine(2 * keepDepth)
		r.group.Crash()
		r.mine(1)
		require.Empty(t, r.reserve("a", Need{Amount: 1}))
		r.shows(0, 90_000-fee, 0)

		r.chain.Release(theirs)
		r.mine(chain.FinalDepth)
		r.shows(90_000-fee, 0, 0)
		r.mine(keepDepth)
		r.pay(1000)
		r.mine(1)
		require.Empty(t, r.group.Keys(keyspace.MinedTxs))
	}
}

func TestAnUndoneWithdrawalWhoseDepositIsGoneFreesItsOtherCoin(t *testing.T) {
	r := funded(t, 100_000)
	theirs := r.foreignCoin()
	deposit := chaintest.Spend(theirs, 90_000)
	deposit.TxOut[0].PkScript = r.address()
	r.chain.Source().Broadcast(deposit, func(err error) { require.NoError(t, err) })
	r.mine(chain.FinalDepth)
	require.IsType(t, &op.Withdrawn{}, r.group.Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 150_000}))
	r.mine(chain.FinalDepth)
	r.reorg(2*chain.FinalDepth, chaintest.Spend(theirs, 80_000))
	r.mine(giveUpAfter + 2)
	r.shows(100_000, 0, 0)
}

func TestTheChangeOfADepositThatIsGoneIsNoMoney(t *testing.T) {
	for _, depth := range []int{0, chain.FinalDepth} {
		r := funded(t, 100_000)
		theirs := r.foreignCoin()
		deposit := chaintest.Spend(theirs, 90_000)
		deposit.TxOut[0].PkScript = r.address()
		r.chain.Source().Broadcast(deposit, func(err error) { require.NoError(t, err) })
		r.mine(chain.FinalDepth)
		require.IsType(t, &op.Withdrawn{}, r.group.Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 150_000}))
		r.mine(depth)
		r.reorg(chain.FinalDepth+depth, chaintest.Spend(theirs, 80_000))
		for _, blocks := range []int{chain.FinalDepth, 2 * keepDepth} {
			r.mine(blocks)
			r.pay(1000) // which prunes
			r.mine(chain.FinalDepth)
			require.Zero(t, r.view().Pending)
			refusal := r.group.Ask(&op.Withdraw{Key: "more", Script: chaintest.Anyone, Amount: 20_000})
			require.IsType(t, &op.Error{}, refusal)
			require.Equal(t, op.InsufficientFunds, refusal.(*op.Error).Code)
		}
	}
}

func TestASharedTransactionNeverCountsADepositThatIsLongGone(t *testing.T) {
	r := newRig(t, simchain.New(epoch))
	other, theirs := r.foreignCoin()[0], r.foreignCoin()
	deposit := chaintest.Spend(theirs, 90_000)
	deposit.TxOut[0].PkScript = r.address()
	r.chain.Source().Broadcast(deposit, func(err error) { require.NoError(t, err) })
	r.mine(chain.FinalDepth)
	tx, _ := r.signed(10_000, market, other)
	r.publish(tx)
	r.mine(chain.FinalDepth)
	r.reorg(2*chain.FinalDepth, chaintest.Spend(theirs, 80_000))
	r.shows(0, 0, 0)
	r.mine(2 * keepDepth)
	r.pay(1000) // which prunes
	r.mine(chain.FinalDepth)
	require.Zero(t, r.view().Pending)
	r.mine(giveUpAfter)
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))
}
