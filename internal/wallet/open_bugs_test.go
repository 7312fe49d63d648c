package wallet

import (
	"errors"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugADroppedFundingUnderAnotherCannotBeBumped(t *testing.T) {
	r := funded(t, 1_000_000)
	root := r.finish(r.build(1))
	tx, coins := r.build(1)
	require.Equal(t, root, coins[0].OutPoint.Hash)
	leaf := r.finish(tx, coins)
	r.do(func() {
		for _, id := range []chainhash.Hash{root, leaf} {
			r.w.Hear(&relayed{r.w.find(id), errors.New("mempool min fee not met")})
		}
	})
	answer := r.group.Ask(&op.BumpTx{TxID: leaf, FeeRate: 4 * market})
	_, bumped := answer.(*op.Bumped)
	openbugs.Expect(t, "wallet-11", bumped, "a transaction with change can be bumped", answer)
}

func TestOpenBugARestoredWalletStopsDoubtingWhileItsCloseWaits(t *testing.T) {
	r := newRig(t, simchain.New(epoch), func(w *Wallet) { w.FromSeed = true })
	r.undoClose()
	r.mine(2 * keepDepth)
	require.Len(t, r.chain.Mempool(), 1)
	r.shows(0, 0, 0)
	openbugs.Expect(t, "pouch-3", r.view().Doubts != 0, "a balance that lacks a waiting close is incomplete")
}

func TestOpenBugADeepReorgFreesTheCoinOfWhatAnEarlierReleaseSawMined(t *testing.T) {
	r := funded(t, 100_000)
	theirs := r.foreignCoin()[0]
	tx, _ := r.signed(10_000, market, theirs)
	r.publish(tx)
	r.mine(chain.FinalDepth + 2)
	r.do(func() { r.w.pruneMined(r.chain.Tip().Height) }) // That release kept no copy.
	r.chain.Hold(theirs)
	r.reorg(chain.FinalDepth + 2)
	r.mine(10)
	require.Len(t, r.chain.Mempool(), 1)
	openbugs.Expect(t, "pouch-6", len(r.reserve("a", Need{Amount: 1})) == 0, "the coin of an undone transaction is kept for it")
}

func TestOpenBugASharedTransactionCountsADepositThatIsLongGone(t *testing.T) {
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
	openbugs.Expect(t, "tolls-6", r.view().Pending == 0, "the change of a deposit that is gone is no money")
}
