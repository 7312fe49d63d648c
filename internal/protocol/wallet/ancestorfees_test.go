package wallet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

// build begins an opening of so many channels of 100,000 sat.
func (r *rig) build(channels int) (tx *wire.MsgTx, coins []Coin) {
	r.do(func() {
		var err *op.Error
		tx, coins, _, err = r.w.Build("opening", slices.Repeat([]*wire.TxOut{wire.NewTxOut(100_000, chaintest.Anyone)}, channels), Terms{Rate: r.chain.FeeRate()})
		require.Nil(r.t, err)
	})
	return tx, coins
}

func (r *rig) finish(tx *wire.MsgTx, coins []Coin) chainhash.Hash {
	r.do(func() {
		r.w.Send(tx, coins, Bumping{})
		r.w.Release("opening")
	})
	return tx.TxHash()
}

// branching returns a hub whose only coin has gone into a large opening, with its change in pieces of about 2,500,000 sat.
func branching(t testing.TB) (*rig, chainhash.Hash) {
	r := funded(t, 100_000_000)
	r.w.Pool = 16
	r.chain.SetFeeRate(market)
	return r, r.finish(r.build(200))
}

// paidOnce mines all that waits, and checks the rule: fees never pass the weight times the highest rate asked, plus a tenth.
func (r *rig) paidOnce(from int32, highest ln.FeeRate) {
	r.t.Helper()
	r.mine(chain.FinalDepth + 2*bumpAfter)
	require.Empty(r.t, r.chain.Mempool())
	var fees ln.Sat
	var weight ln.Weight
	for h := from + 1; h <= r.chain.Tip().Height; h++ {
		for _, tx := range r.chain.Block(h).Txs[1:] {
			record, _ := r.chain.Lookup(tx.ID)
			fees, weight = fees+record.Fee, weight+(&published{tx: record.Tx}).weight()
		}
	}
	require.LessOrEqual(r.t, fees, highest.Fee(weight)*11/10)
}

func TestEachBranchDoesNotPayForTheParentAgain(t *testing.T) {
	for _, rise := range []ln.FeeRate{0, 250} {
		r, _ := branching(t)
		from, rate := r.chain.Tip().Height, 10*market
		for i := range 10 {
			rate += rise
			r.chain.SetFeeRate(rate)
			r.withdraw(fmt.Sprint(i), 2_200_000, 0)
		}
		r.mine(1)
		require.Empty(t, r.chain.Mempool(), "every one pays its way")
		r.paidOnce(from, rate)
	}
}

func TestARepeatedBumpPaysNothing(t *testing.T) {
	r, opening := branching(t)
	from := r.chain.Tip().Height
	for i := range 4 {
		r.withdraw(fmt.Sprint(i), 2_200_000, 0)
	}
	first := r.bump(opening, 20*market)
	require.Equal(t, first, r.bump(opening, 20*market))
	r.bump(opening, 21*market)
	r.paidOnce(from, 21*market)
}

func TestAnOpeningThatIsBeingSignedCountsAsPaying(t *testing.T) {
	r, first := branching(t)
	from := r.chain.Tip().Height
	r.chain.SetFeeRate(10 * market)
	tx, coins := r.build(1)
	require.Equal(t, op.Busy, r.group.Ask(&op.BumpTx{TxID: first}).(*op.Error).Code)
	r.chain.SetFeeRate(11 * market)
	r.withdraw("k", 2_200_000, 0)
	r.finish(tx, coins)
	r.paidOnce(from, 11*market)
}

func TestAFamilyPaysForItsWeightOnce(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		r, opening := branching(t)
		from, rate, highest, sent := r.chain.Tip().Height, 4*market, 4*market, []chainhash.Hash{opening}
		r.chain.SetFeeRate(rate)
		for i := range 25 {
			switch rng.IntN(5) {
			case 0:
				// Each block finds the market a little above what has been paid.
				rate = highest + ln.FeeRate(rng.IntN(500)) + 250
				r.chain.SetFeeRate(rate)
				r.mine(1)
			case 1:
				asked := rate + ln.FeeRate(rng.IntN(1000))
				r.group.Ask(&op.BumpTx{TxID: sent[rng.IntN(len(sent))], FeeRate: asked})
				highest = max(highest, asked)
			default:
				if made, ok := r.group.Ask(&op.Withdraw{Key: fmt.Sprint(i), Script: chaintest.Anyone, Amount: ln.Sat(10_000 + rng.IntN(3_000_000))}).(*op.Withdrawn); ok {
					sent = append(sent, made.TxID)
				}
			}
			highest = max(highest, rate)
		}
		r.paidOnce(from, highest)
	}
}

func TestABumpUsesAnyFreeChangeOfTheFamily(t *testing.T) {
	r, opening := branching(t)
	record, _ := r.chain.Lookup(opening)
	small := r.withdraw("k", ln.Sat(record.Tx.TxOut[200].Value)-5000, 0)
	r.chain.SetFeeRate(6 * market)
	r.mine(bumpAfter + 1)
	require.True(t, r.mined(opening) && r.mined(small.TxID))
}

func TestChangeOfAReserveCoinsSizeCanPayForABump(t *testing.T) {
	for _, reserve := range [][]int64{slices.Repeat([]int64{250_000}, 8), slices.Repeat([]int64{250_000}, 7)} {
		r := funded(t, append(reserve, 1_000_000)...)
		r.w.AnchorReserve = 2_000_000
		r.chain.SetFeeRate(market)
		sent := r.withdraw("k", 750_000-market.Fee(bolt3.TxBaseWeight+bolt3.KeyInputWeight+bolt3.OutputWeight(chaintest.Anyone)+changeWeight), 0)
		require.Equal(t, r.w.AnchorCoin(), r.view().Pending)
		if len(reserve) == anchorCoins {
			r.withdraw("the reserve is full without it", 10_000, 0)
		}
		r.chain.SetFeeRate(4 * market)
		r.mine(bumpAfter + 1)
		require.True(t, r.mined(sent.TxID))
	}
}

func TestABumpThatIsLeftBehindIsBumped(t *testing.T) {
	r := funded(t, 10_000_000)
	r.chain.SetFeeRate(market)
	sent := r.withdraw("k", 1_000_000, 0)
	r.chain.SetFeeRate(2 * market)
	r.bump(sent.TxID, 0)
	r.chain.SetFeeRate(6 * market)
	record, _ := r.chain.Lookup(sent.TxID)
	require.NoError(t, r.chain.Force(record.Tx))
	r.mine(bumpAfter + 1)
	require.Empty(t, r.chain.Mempool())
}

func TestAReorgLeavesRoomForABump(t *testing.T) {
	r := funded(t, 100_000_000)
	r.chain.SetFeeRate(market)
	var sent []*op.Withdrawn
	for i := range 30 {
		if i == 15 {
			r.mine(1)
		}
		switch answer := r.group.Ask(&op.Withdraw{Key: fmt.Sprint(i), Script: chaintest.Anyone, Amount: 100_000}).(type) {
		case *op.Withdrawn:
			sent = append(sent, answer)
		case *op.Error:
			require.Equal(t, op.Busy, answer.Code)
		}
	}
	require.GreaterOrEqual(t, len(sent), relayFamily-1)
	r.chain.SetFeeRate(4 * market)
	r.reorg(1)
	require.False(t, r.mined(sent[0].TxID))
	r.mine(bumpAfter + 1)
	for i, s := range sent {
		require.True(t, r.mined(s.TxID), i)
	}
}

func TestALineThatTheMempoolDroppedIsBumpedFromItsRoot(t *testing.T) {
	r, root := branching(t)
	leaf := r.withdraw("k", 100_000, 0).TxID
	r.do(func() {
		for _, id := range []chainhash.Hash{root, leaf} {
			r.w.Hear(&relayed{r.w.find(id), fmt.Errorf("mempool min fee not met")})
		}
	})
	require.Equal(t, op.Busy, r.group.Ask(&op.Withdraw{Key: "l", Script: chaintest.Anyone, Amount: 100_000}).(*op.Error).Code)
	child, _ := r.chain.Lookup(r.bump(leaf, 4*market).TxID)
	require.Len(t, child.Tx.TxIn, 1)
	require.Equal(t, root, child.Tx.TxIn[0].PreviousOutPoint.Hash)
}

func TestABumpThatTheServerRefusesSaysSo(t *testing.T) {
	r := funded(t, 1_000_000)
	sweep := r.withdraw("k", 0, 0)
	record, _ := r.chain.Lookup(sweep.TxID)
	require.NoError(t, r.chain.Force(record.Tx))
	refusal := r.group.Ask(&op.BumpTx{TxID: sweep.TxID, FeeRate: 10 * market}).(*op.Error)
	require.ErrorContains(t, refusal, "refused")
	require.Equal(t, op.OutcomeUnknown, refusal.Code, "the bump is signed, and is sent again")
	r.mine(1)
	require.Equal(t, sweep, r.withdraw("k", 0, 0), "the key answers with the form that was mined")
}
