package wallet

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

func (r *rig) withdraw(key string, amount ln.Sat, rate ln.FeeRate) *op.Withdrawn {
	r.t.Helper()
	answer := r.group.Ask(&op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: amount, FeeRate: rate, All: amount == 0, FeeLimit: ln.MaxMoney})
	require.IsType(r.t, &op.Withdrawn{}, answer, answer)
	return answer.(*op.Withdrawn)
}

func (r *rig) bump(id chainhash.Hash, rate ln.FeeRate) *op.Bumped {
	r.t.Helper()
	answer := r.group.Ask(&op.BumpTx{TxID: id, FeeRate: rate})
	require.IsType(r.t, &op.Bumped{}, answer, answer)
	require.Contains(r.t, r.chain.Mempool(), answer.(*op.Bumped).TxID)
	return answer.(*op.Bumped)
}

func (r *rig) mined(id chainhash.Hash) bool {
	record, _ := r.chain.Lookup(id)
	return record.Height != 0
}

func TestAStuckWithdrawalFreezesNoChange(t *testing.T) {
	r := funded(t, 9_000_000)
	r.chain.SetFeeRate(10 * market)
	cheap := r.withdraw("cheap", 10_000, ln.MinFeeRate)
	r.mine(5)
	require.False(t, r.mined(cheap.TxID))
	next := r.withdraw("next", 5_000_000, 0)
	r.mine(1)
	require.True(t, r.mined(cheap.TxID) && r.mined(next.TxID), "the second pays for both")
}

func TestWhatBlocksLeaveOutIsBumped(t *testing.T) {
	for rate, blocks := range map[ln.FeeRate]int{0: bumpAfter, market: patientBumpAfter} {
		r := funded(t, 9_000_000)
		r.chain.SetFeeRate(market)
		sent := r.withdraw("k", 10_000, rate)
		r.chain.SetFeeRate(10 * market)
		r.group.Crash()
		r.mine(blocks)
		require.False(t, r.mined(sent.TxID))
		r.mine(chain.FinalDepth)
		require.True(t, r.mined(sent.TxID))
		require.InDelta(t, 8_980_000, int(r.view().Spendable), 5000)
	}
}

func TestNoBumpIsMadeUnaskedAtAnyPrice(t *testing.T) {
	r := funded(t, 100_000)
	sent := r.withdraw("k", 10_000, 0)
	r.chain.SetFeeRate(20 * market)
	r.mine(10)
	require.Equal(t, []chainhash.Hash{sent.TxID}, r.chain.Mempool())
	require.Equal(t, r.bump(sent.TxID, 0), r.bump(sent.TxID, 0), "a repeat adds nothing")
	r.mine(1)
	require.True(t, r.mined(sent.TxID))
	require.Equal(t, op.NotFound, r.group.Ask(&op.BumpTx{TxID: sent.TxID}).(*op.Error).Code)
}

func TestAFullChainCanStillBeBumped(t *testing.T) {
	bumpFullChain(t, funded(t, 90_000_000), 0)
}

func TestAFullChainUnderTheMarketCanStillBeBumped(t *testing.T) {
	r := funded(t, 90_000_000)
	r.chain.SetFeeRate(market)
	bumpFullChain(t, r, market/2)
}

func bumpFullChain(t *testing.T, r *rig, rate ln.FeeRate) {
	var sent []*op.Withdrawn
	for i := range maxFamily {
		sent = append(sent, r.withdraw(fmt.Sprint(i), 10_000, rate))
	}
	require.Equal(t, op.Busy, r.group.Ask(&op.Withdraw{Key: "more", Script: chaintest.Anyone, Amount: 10_000}).(*op.Error).Code)
	for i := range ln.FeeRate(10) {
		r.chain.SetFeeRate((i + 2) * market)
		r.bump(sent[0].TxID, 0)
		r.group.Crash()
	}
	r.mine(chain.FinalDepth)
	left := ln.Sat(90_000_000)
	for _, tx := range r.chain.Block(r.chain.Tip().Height - 2).Txs[1:] {
		record, _ := r.chain.Lookup(tx.ID)
		left -= record.Fee
	}
	r.shows(left-maxFamily*10_000, 0, 0)
}

func TestChangeThatCanBeReplacedIsNotSpent(t *testing.T) {
	r := funded(t, 1_000_000)
	tx, _ := r.signed(10_000, market)
	r.publish(tx)
	require.Equal(t, op.InsufficientFunds, r.group.Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 10_000}).(*op.Error).Code)
}

func TestHeldChangeStaysHeldOnceMined(t *testing.T) {
	r := funded(t, 1_000_000)
	r.withdraw("k", 10_000, 0)
	r.do(func() {
		_, _, _, err := r.w.Build("opening", nil, Terms{Rate: market})
		require.Nil(t, err)
	})
	r.mine(chain.FinalDepth)
	require.Nil(t, r.reserve("other", Need{}))
	r.do(func() { r.w.Release("opening") })
	require.NotNil(t, r.reserve("other", Need{}))
}

func TestWithdrawEverything(t *testing.T) {
	r := funded(t, 100_000, 200_000, 300_000)
	first := r.withdraw("first", 10_000, 0)
	all := r.withdraw("all", 0, 0)
	require.Equal(t, 590_000-first.Fee, all.Amount+all.Fee)
	require.Equal(t, all, r.withdraw("all", 0, 0))
	r.shows(0, 0, 0)
	require.Equal(t, op.InsufficientFunds, r.group.Ask(&op.Withdraw{Key: "again", Script: chaintest.Anyone, All: true}).(*op.Error).Code)

	r.chain.SetFeeRate(4 * market)
	r.bump(all.TxID, 2*market)
	bumped := r.bump(all.TxID, 0)
	r.mine(chain.FinalDepth)
	record, _ := r.chain.Lookup(bumped.TxID)
	require.True(t, r.mined(bumped.TxID))
	require.Equal(t, all.Amount+all.Fee-bumped.Fee, ln.Sat(record.Tx.TxOut[0].Value))
	r.shows(0, 0, 0)
}

// forgetful takes every transaction, and loses it.
type forgetful struct{ chain.Source }

func (forgetful) Broadcast(_ *wire.MsgTx, done func(error)) { done(nil) }

func TestABumpBringsBackTheParentsThatTheMempoolHasLost(t *testing.T) {
	r := funded(t, 9_000_000)
	r.w.source = forgetful{r.w.source}
	r.withdraw("first", 10_000, market)
	second := r.withdraw("second", 10_000, market)
	r.w.source = r.chain.Source()
	r.bump(second.TxID, 10*market)
}

func TestNoDescendantOfABeatenTransactionIsCounted(t *testing.T) {
	r := funded(t, 9_000_000)
	rival, fee := r.signed(10_000, 100*market)
	for _, key := range []string{"parent", "child", "grandchild"} {
		r.withdraw(key, 10_000, market)
	}
	require.NoError(t, r.chain.Submit(rival))
	r.mine(1)
	r.shows(0, 8_990_000-fee, 0)
}

func TestAWithdrawalWithAChainOfBumpsGetsBackIntoAFullMempool(t *testing.T) {
	r := funded(t, 5_000_000)
	sent := r.withdraw("k", 1_000_000, 0)
	for _, rate := range []ln.FeeRate{6, 7, 8, 10, 12, 14} {
		r.chain.SetFeeRate(250 * rate)
		r.mine(1)
	}
	r.chain.SetFeeRate(250 * 30)
	r.chain.SetMempoolMinFee(250 * 20)
	for range 10 {
		r.mine(1)
		for _, p := range r.w.live() { // as a chain client does after such a refusal
			if p.spendsFrom(sent.TxID) {
				_, _ = r.chain.SubmitPackage(r.w.find(sent.TxID).tx, p.tx)
			}
		}
	}
	require.True(t, r.mined(sent.TxID))
	require.Greater(t, r.view().Spendable, ln.Sat(3_950_000))
}

// unpriced is a source whose servers have never given an estimate.
type unpriced struct{ chain.Source }

func (unpriced) Lookout() *chain.Lookout { return &chain.Lookout{Floating: true} }

func TestAWalletWithNoEstimateDoesNotBump(t *testing.T) {
	r := funded(t, 1_000_000)
	sent := r.withdraw("k", 100_000, 0)
	r.chain.SetFeeRate(3 * market)
	r.w.source = unpriced{r.w.source}
	r.mine(2 * bumpAfter)
	require.False(t, r.mined(sent.TxID))
	require.Len(t, r.chain.Mempool(), 1)
}
