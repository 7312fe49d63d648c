package wallet

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

func (r *rig) refusal(key string, amount ln.Sat) op.Code {
	r.t.Helper()
	answer := r.group.Ask(&op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: amount, All: amount == 0})
	require.IsType(r.t, &op.Error{}, answer)
	return answer.(*op.Error).Code
}

func TestAWithdrawalOfEverythingIsReplacedOnlyByName(t *testing.T) {
	r := funded(t, 1_000_000)
	first, rest := r.withdraw("first", 100_000, 0), r.withdraw("rest", 0, 0)
	require.IsType(t, &op.Error{}, r.group.Ask(&op.BumpTx{TxID: first.TxID, FeeRate: 20 * market}))
	require.Equal(t, rest, r.withdraw("rest", 0, 0))
	bumped := r.bump(rest.TxID, 20*market)
	r.mine(2 * chain.FinalDepth)
	require.Equal(t, &op.Withdrawn{TxID: bumped.TxID, Fee: bumped.Fee, Amount: rest.Amount + rest.Fee - bumped.Fee}, r.withdraw("rest", 0, 0))
}

func TestTheKeyOfAWithdrawalThatHasLostItsCoinSaysSo(t *testing.T) {
	r := funded(t, 1_000_000)
	rival, _ := r.signed(10_000, 10*market)
	r.withdraw("k", 500_000, 0)
	require.NoError(t, r.chain.Force(rival))
	r.mine(chain.FinalDepth)
	require.Equal(t, op.Rejected, r.refusal("k", 500_000))
}

func TestWithdrawEverythingCutsTheReserve(t *testing.T) {
	r := funded(t, 100_000_000)
	r.w.AnchorReserve = 2_000_000
	r.bump(r.withdraw("k", 0, 0).TxID, 4*market)
	r.mine(chain.FinalDepth)
	require.Equal(t, ln.Sat(2_000_000), r.view().AnchorReserve)
	r.shows(0, 0, 0)
}

// countingEnv counts the bytes that a wallet reads.
type countingEnv struct {
	group.Env
	read int
}

func (e *countingEnv) Get(key []byte) []byte {
	value := e.Env.Get(key)
	e.read += len(value)
	return value
}

func TestAStrangersDustHindersNothing(t *testing.T) {
	r := funded(t)
	script, env := r.address(), &countingEnv{Env: r.w.env}
	r.w.env = env
	r.chain.SetFeeRate(market)
	_, err := r.chain.Fund(append(slices.Repeat([]*wire.TxOut{wire.NewTxOut(546, script)}, 1500), wire.NewTxOut(5_000_000, script))...)
	require.NoError(t, err)
	r.mine(chain.FinalDepth)
	require.Less(t, env.read, 100_000, "their transaction is not read for each")
	require.Equal(t, 1, r.view().FreeCoins)
	sent := r.withdraw("k", 0, 0)
	require.Greater(t, sent.Amount, ln.Sat(5_000_000))
	require.Contains(t, r.chain.Mempool(), sent.TxID)
}

func TestAWithdrawalOfEverythingLeavesOutOnlyDustToKeepItsFeeLimit(t *testing.T) {
	for _, c := range []struct {
		small, limit ln.Sat
		sent         bool
	}{{546, 0, true}, {546, 10_000, true}, {maxLeftBehind + 1, 10_000, false}, {546, 1, false}, {maxLeftBehind, 10_000, false}} {
		r := funded(t)
		script := r.address()
		r.chain.SetFeeRate(market)
		_, err := r.chain.Fund(append(slices.Repeat([]*wire.TxOut{wire.NewTxOut(int64(c.small), script)}, 1500), wire.NewTxOut(5_000_000, script))...)
		require.NoError(t, err)
		r.mine(chain.FinalDepth)
		answer := r.group.Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, All: true, FeeLimit: c.limit})
		if !c.sent {
			require.Equal(t, "fee_limit_sat", answer.(*op.Error).Field)
			continue
		}
		require.IsType(t, &op.Withdrawn{}, answer)
		sent := answer.(*op.Withdrawn)
		limit := cmp.Or(c.limit, op.DefaultChainFeeLimit(sent.Amount))
		require.Greater(t, sent.Amount, ln.Sat(5_000_000))
		require.LessOrEqual(t, sent.Fee, limit)
		require.Greater(t, sent.Fee+market.Fee(bolt3.KeyInputWeight)+1, limit, "one more coin would fit")
		require.Equal(t, 5_000_000+1500*c.small, sent.Amount+sent.Fee+sent.LeftOut)
		require.Contains(t, r.chain.Mempool(), sent.TxID)
	}
}

func TestNoAddressIsGivenTwice(t *testing.T) {
	const gap = 100
	r := funded(t)
	r.w.Gap = gap
	given := map[string]bool{}
	var last []byte
	for range gap {
		last = r.address()
		given[string(last)] = true
	}
	require.Len(t, given, gap)
	require.Equal(t, op.Rejected, r.group.Ask(&op.NewAddress{}).(*op.Error).Code)

	restored := newRig(t, r.chain)
	restored.w.Gap, restored.w.Restored = gap, true
	_, err := r.chain.Fund(wire.NewTxOut(1000, last))
	require.NoError(t, err)
	r.mine(chain.FinalDepth)
	restored.world.Run()
	r.shows(1000, 0, 0)
	restored.shows(1000, 0, 0)
	require.False(t, given[string(r.address())])
}

func TestAServedEarmarkKeepsNothing(t *testing.T) {
	r := funded(t, 1_000_000, 500_000)
	var signed *wire.MsgTx
	r.do(func() { r.w.Earmark("a", 900_000) })
	require.Equal(t, op.InsufficientFunds, r.refusal("all", 0))
	r.do(func() {
		tx, coins, _, err := r.w.Build("a", []*wire.TxOut{wire.NewTxOut(900_000, chaintest.Anyone)}, Terms{Rate: market})
		require.Nil(t, err)
		r.w.SignBuilt(tx, coins)
		signed = tx
	})
	r.withdraw("all", 0, 0)
	r.publish(signed)
	r.mine(keepDepth + 5)
	r.pay(1000) // a change, which prunes
	r.mine(1)
	r.withdraw("k", 50_000, 0)
}

func TestAQueuedSpliceKeepsCoinsThatItCanUse(t *testing.T) {
	r := funded(t, append(slices.Repeat([]int64{15_000}, 14), 1_000_000)...)
	r.do(func() { r.w.Earmark("a", 150_000) })
	require.Equal(t, op.InsufficientFunds, r.refusal("k", 990_000))
	r.withdraw("k", 900_000, 0)
}

func TestAnAdmittedSpliceKeepsItsMoneyUntilItsEarmarkComes(t *testing.T) {
	r := funded(t, 1_000_000)
	r.do(func() { r.w.Promise("a", 1, 900_000) })
	require.Equal(t, op.Busy, r.refusal("k", 900_000))
	require.Equal(t, op.Busy, r.refusal("all", 0))
	var asked []time.Time
	wait := func(d time.Duration) {
		r.world.Advance(d)
		r.do(func() { r.w.Overdue(func(_ string, _ ln.ShortID, until time.Time) { asked = append(asked, until) }) })
	}
	wait(op.PromiseFor - time.Second)
	require.Empty(t, asked)
	wait(2 * time.Second)
	r.do(func() { r.w.Promise("a", 1, 10_000) })
	r.do(func() { r.w.Lapsed("a", asked[0]) })
	r.do(func() { r.w.Earmark("a", 0) })
	require.Equal(t, op.Busy, r.refusal("k", 900_000), "old news does not end a promise that was made anew")
	wait(op.PromiseFor + time.Second)
	r.do(func() { r.w.Lapsed("a", asked[1]) })
	r.withdraw("k", 900_000, 0)
}

func TestAWithheldWithdrawalIsUnknownAndFreesItsCoins(t *testing.T) {
	r := funded(t, 100_000)
	coin, request := r.view().Coins[0].OutPoint, &op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 50_000}
	r.chain.Hold(coin)
	made := r.group.Ask(request).(*op.Withdrawn)
	asked := &recovery.Unacknowledged{Waiting: []chainhash.Hash{{1}, made.TxID}}
	r.group.Submit(asked)
	r.world.Run()
	require.Equal(t, []chainhash.Hash{made.TxID}, asked.Withheld)
	r.group.Crash()
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))
	r.shows(100_000, 0, 0)
	require.Equal(t, op.ErrWithheld, r.group.Ask(request))

	r.chain.Release(coin) // It had left after all.
	r.mine(chain.FinalDepth)
	r.shows(50_000-made.Fee, 0, 0)
	require.Equal(t, op.ErrWithheld, r.group.Ask(request))
}

func TestTheWalletSaysWhatAWithdrawalMustLeave(t *testing.T) {
	r := funded(t, 1_000_000, 1_000_000)
	r.do(func() { r.w.AnchorReserve = 400_000; r.w.Earmark("a", 700_000); r.w.Promise("b", 1, 100_000) })
	view := r.group.Ask(&op.GetWallet{WithKept: true}).(*op.Wallet)
	require.EqualValues(t, 1_200_000, view.Kept)
	require.NotEmpty(t, r.refusal("k", view.Spendable-view.Kept))
	r.withdraw("k", view.Spendable-view.Kept-10_000, 0)
}
