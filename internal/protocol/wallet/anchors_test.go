package wallet

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

// try withdraws to an outside address, and returns the answer or the refusal.
func (r *rig) try(request op.Withdraw) (*op.Withdrawn, *op.Error) {
	request.Script = anyKeyScript
	answer := r.group.Ask(&request)
	done, _ := answer.(*op.Withdrawn)
	err, _ := answer.(*op.Error)
	return done, err
}

func requireRefusal(t *testing.T, err *op.Error, words string) {
	t.Helper()
	require.NotNil(t, err)
	require.ErrorContains(t, err, words)
}

func (r *rig) holds() ln.Sat {
	v := r.view()
	return v.Spendable + v.Pending + v.Reserved + v.AnchorReserve
}

func TestEverySpendLeavesAReserveThatHasNoCoinsOfItsOwn(t *testing.T) {
	r := funded(t, 1_000_000)
	r.w.AnchorReserve = 200_000

	_, err := r.try(op.Withdraw{Key: "most", Amount: 990_000})
	requireRefusal(t, err, "anchor_reserve_sat")
	r.do(func() {
		spliceIn := Need{Amount: 990_000, FeeRate: ln.MinFeeRate}
		_, err := r.w.Foresee("splice", spliceIn)
		requireRefusal(t, err, "anchor_reserve_sat")
		spliceIn.Owed = true
		require.Nil(t, r.w.CheckSpare("push", spliceIn), "a customer's money comes first")
	})

	_, err = r.try(op.Withdraw{Key: "less", Amount: 790_000})
	require.Nil(t, err)
	require.GreaterOrEqual(t, r.holds(), r.w.AnchorReserve)
}

func TestTwoFundingsCannotEachLeaveTheReserveToTheOther(t *testing.T) {
	r := funded(t, 1_000_000, 1_000_000)
	r.w.AnchorReserve = 200_000
	r.do(func() {
		build := func(owner string) *op.Error {
			_, _, _, err := r.w.Build(owner, []*wire.TxOut{wire.NewTxOut(990_000, chaintest.Anyone)}, Terms{})
			return err
		}
		require.Nil(t, build("first"))
		requireRefusal(t, build("second"), "anchor_reserve_sat")
	})
}

func TestShallowDepositsDoNotFreeTheReservesCoins(t *testing.T) {
	r := funded(t, slices.Repeat([]int64{248_000}, anchorCoins)...)
	r.w.AnchorReserve = 2_000_000
	r.pay(slices.Repeat([]int64{250_000}, anchorCoins)...)
	r.mine(1)
	r.shows(0, 2_000_000, 0)
}

func TestAReserveOfMiddlingCoinsIsMadeWhole(t *testing.T) {
	r := funded(t, append(slices.Repeat([]int64{130_000}, anchorCoins), 20_000_000)...)
	r.w.AnchorReserve = 2_000_000
	_, err := r.try(op.Withdraw{Key: "all", All: true})
	require.Nil(t, err)
	r.mine(chain.FinalDepth)
	require.Equal(t, r.w.AnchorReserve, r.view().AnchorReserve)
}

func TestAWithdrawalOfAllCountsItsAncestorsTowardItsFeeLimit(t *testing.T) {
	r := funded(t, append(slices.Repeat([]int64{50_000}, 18), 900_000)...)
	_, err := r.try(op.Withdraw{Key: "slow", Amount: 1_760_000, FeeRate: 500})
	require.Nil(t, err)
	_, err = r.try(op.Withdraw{Key: "all", All: true, FeeRate: 2_500, FeeLimit: 5_000})
	requireRefusal(t, err, "the limit is 5000")
}

func TestCoinsAreCutFromChangeOnlyWhileThatIsCheap(t *testing.T) {
	for name, c := range map[string]struct {
		rate        ln.FeeRate
		limit, most ln.Sat
	}{"a low limit": {2_500, 2_000, 2_000}, "a dear market": {5_000, 50_000, 2 * 2_820}, "a spike": {100_000, 1_000_000, 56_400 + 34_000}} {
		t.Run(name, func(t *testing.T) {
			r := funded(t, 34_000_000)
			r.w.Pool = 16
			if c.limit < 10_000 {
				r.w.AnchorReserve = 2_000_000
			}
			done, err := r.try(op.Withdraw{Key: "payout", Amount: 100_000, FeeRate: c.rate, FeeLimit: c.limit})
			require.Nil(t, err)
			require.LessOrEqual(t, done.Fee, c.most)
		})
	}
}

func TestAWithdrawalHasAFeeLimitByDefault(t *testing.T) {
	r := funded(t, 100_000)
	for _, request := range []op.Withdraw{{Amount: 10_000}, {All: true}} {
		request.Key, request.FeeRate = "dear", 100_000
		_, err := r.try(request)
		requireRefusal(t, err, "the limit is")
	}
	_, err := r.try(op.Withdraw{Key: "dear", Amount: 10_000, FeeRate: 100_000, FeeLimit: 60_000})
	require.Nil(t, err)
}

func TestACloseGetsAReserveThatWaitsInASlowWithdrawal(t *testing.T) {
	for name, slow := range map[string]op.Withdraw{"an amount": {Amount: 20_000}, "all": {All: true}} {
		t.Run(name, func(t *testing.T) {
			r := funded(t, 260_000)
			r.w.AnchorReserve = 200_000
			r.chain.SetFeeRate(5 * market)
			slow.Key, slow.FeeRate = "slow", ln.MinFeeRate
			sent, err := r.try(slow)
			require.Nil(t, err)
			for range chain.FinalDepth + 3 {
				r.do(func() {
					r.w.Lender.CutForCloses()
					_, err = r.w.Lender.Lend("close", Need{Amount: 5000, FeeRate: 5 * market, ForClose: true, Pressing: true, Claimant: 1, Budget: 100_000})
				})
				if err == nil {
					break
				}
				r.mine(1)
			}
			require.Nil(t, err)
			require.True(t, r.mined(sent.TxID), "the withdrawal is as it was answered")
		})
	}
}

func TestTheReserveIsNotCutFromADepositThatIsToJoinAChannel(t *testing.T) {
	r := funded(t)
	r.w.AnchorReserve = 200_000
	_, err := r.chain.Fund(wire.NewTxOut(5_000_000, r.group.Ask(&op.NewAddress{SwapIn: true}).(*op.Address).Script))
	require.NoError(t, err)
	r.mine(chain.FinalDepth)
	r.do(func() { require.Nil(t, r.w.Splitter.toSplit()) })
}

func TestWhatAWithdrawalPaysForItsAncestorsLeavesTheReserve(t *testing.T) {
	r := funded(t, slices.Repeat([]int64{200_000}, 18)...)
	r.chain.SetFeeRate(market)
	_, err := r.try(op.Withdraw{Key: "slow", Amount: 3_410_000, FeeRate: ln.MinFeeRate})
	require.Nil(t, err)
	r.w.AnchorReserve = 100_000
	_, err = r.try(op.Withdraw{Key: "rest", Amount: r.holds() - 130_000, FeeRate: 10_000, FeeLimit: 200_000})
	requireRefusal(t, err, "anchor_reserve_sat")
}

func TestConfirmedCoinsPayWhereAnAncestorWouldPassTheFeeLimit(t *testing.T) {
	r := funded(t, append(slices.Repeat([]int64{200_000}, 14), 2_000_000, 2_000_000, 2_000_000, 2_000_000, 5_000_000)...)
	r.w.Pool = 16
	r.chain.SetFeeRate(2 * market)
	_, err := r.try(op.Withdraw{Key: "slow", Amount: 7_610_000, FeeRate: ln.MinFeeRate})
	require.Nil(t, err)
	_, err = r.try(op.Withdraw{Key: "small", Amount: 5_000})
	require.Nil(t, err)
}

func TestTheReservesCoinsDoNotBreakALimitOnInputs(t *testing.T) {
	r := funded(t, slices.Repeat([]int64{500_000}, 18)...)
	r.w.AnchorReserve = 2_000_000
	r.do(func() {
		tx, coins, _, err := r.w.Build("sale", []*wire.TxOut{wire.NewTxOut(285_000, chaintest.Anyone)}, Terms{MaxCoins: 2})
		require.Nil(t, err)
		require.Len(t, coins, 2)
		require.Len(t, tx.TxOut, 4, "the funding, the two coins of the reserve that fit, and change")
	})
}

func TestTheReservesCoinsDoNotBreakAFeeLimit(t *testing.T) {
	r := funded(t, slices.Repeat([]int64{1_000_000}, 18)...)
	r.w.AnchorReserve = 2_000_000
	done, err := r.try(op.Withdraw{Key: "small", Amount: 20_000, FeeRate: ln.SatPerVByte(20)})
	require.Nil(t, err)
	require.LessOrEqual(t, done.Fee, op.DefaultChainFeeLimit(20_000))
}
