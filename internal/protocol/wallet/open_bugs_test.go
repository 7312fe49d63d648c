package wallet

import (
	"errors"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// bumpsADroppedPair makes two fundings from one coin, and has the mempool drop both.
func bumpsADroppedPair(t *testing.T, rate, estimate ln.FeeRate) bool {
	r := funded(t, 1_000_000)
	r.chain.SetFeeRate(estimate)
	var line []*wire.MsgTx
	for range 2 {
		r.do(func() {
			tx, coins, _, err := r.w.Build("opening", []*wire.TxOut{wire.NewTxOut(100_000, chaintest.Anyone)}, Terms{Rate: rate})
			require.Nil(t, err)
			r.w.Send(tx, coins, Bumping{Patient: rate < estimate})
			r.w.Release("opening")
			line = append(line, tx)
		})
	}
	require.Equal(t, line[0].TxHash(), line[1].TxIn[0].PreviousOutPoint.Hash)
	r.do(func() {
		for _, tx := range line {
			r.w.Hear(&relayed{r.w.find(tx.TxHash()), errors.New("mempool min fee not met")})
		}
	})
	bumped, ok := r.group.Ask(&op.BumpTx{TxID: line[1].TxHash(), FeeRate: 4 * market}).(*op.Bumped)
	if ok {
		child, _ := r.chain.Lookup(bumped.TxID)
		require.Len(t, child.Tx.TxIn, 1)
		require.Equal(t, line[0].TxHash(), child.Tx.TxIn[0].PreviousOutPoint.Hash, "a full mempool takes only the root's own child")
	}
	return ok
}

func TestACheapFundingThatIsDroppedUnderAnotherCanBeBumped(t *testing.T) {
	require.True(t, bumpsADroppedPair(t, market, 2*market))
}

func TestOpenBugADroppedFundingUnderAnotherCannotBeBumped(t *testing.T) {
	openbugs.Expect(t, "wallet-11", bumpsADroppedPair(t, market, market), "a transaction that paid the market can be bumped")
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

func TestOpenBugAWithdrawalWithNoChangeCannotBeBumped(t *testing.T) {
	r := funded(t, 100_000)
	r.chain.Hold(r.view().Coins[0].OutPoint)
	sent := r.group.Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 100_000 - market.Fee(bolt3.TxBaseWeight+bolt3.KeyInputWeight+bolt3.OutputWeight(chaintest.Anyone)) - 100}).(*op.Withdrawn)
	record, _ := r.chain.Lookup(sent.TxID)
	require.Len(t, record.Tx.TxOut, 1)
	r.pay(100_000)
	r.mine(chain.FinalDepth)
	_, bumped := r.group.Ask(&op.BumpTx{TxID: sent.TxID, FeeRate: 4 * market}).(*op.Bumped)
	openbugs.Expect(t, "roll-16", bumped, "a later deposit can pay to bump a withdrawal that has no change")
}
