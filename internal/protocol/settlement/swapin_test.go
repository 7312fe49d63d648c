package settlement_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

const deposit ln.Sat = 200_000

func (s *shop) deposit(amounts ...ln.Sat) {
	for _, amount := range amounts {
		_, err := s.Chain.Fund(wire.NewTxOut(int64(amount), rig.Ask[op.Address](s.end.Node, &op.NewAddress{SwapIn: true}).Script))
		require.NoError(s.T, err)
	}
	s.Mine(3)
}

func (s *shop) splices() []op.Splice {
	return rig.Ask[op.Splices](s.end.Node, &op.ListSplices{Channel: s.end.Alias}).Splices
}

// joined checks that so much has gone into the channel and its fees, and that the wallet's other coin is untouched.
func (s *shop) joined(total ln.Sat) {
	s.T.Helper()
	local := rig.Half
	for _, v := range s.splices() {
		require.Contains(s.T, []op.SpliceStatus{op.SpliceLocked, op.SpliceCancelled}, v.Status)
		if v.Status == op.SpliceLocked {
			local, total = local+v.Amount, total-v.Amount-v.Fee
		}
	}
	require.Zero(s.T, total)
	require.Equal(s.T, local.Msat(), s.end.View().Local)
	w := s.end.Wallet()
	s.Must(w.Spendable == s.savings && w.Pending+w.Reserved == 0, "just the deposits have left the wallet", *w)
}

func TestADepositJoinsTheChannelOnceThroughACrashAnywhere(t *testing.T) {
	rig.Sweep(t, 20, func(t *testing.T, n int) bool {
		s := newShop(t, rig.Options{})
		script := rig.Ask[op.Address](s.end.Node, &op.NewAddress{SwapIn: true}).Script
		struck := s.AtTurn(n, s.end.Crash)
		_, err := s.Chain.Fund(wire.NewTxOut(int64(deposit), script), wire.NewTxOut(int64(deposit), script))
		require.NoError(t, err)
		s.Mine(3)
		s.settleAndLock()
		s.BeforeTurn = nil
		s.Heal()
		s.Advance(long)
		s.settleAndLock()
		s.settleAndLock()
		s.joined(2 * deposit)
		return *struck
	})
}

func TestADepositPaysTheFeeOfItsSettlementWithinItsLimit(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.Chain.SetFeeRate(6 * market)
	s.deposit(deposit)
	require.Empty(t, s.splices(), "that would cost over 3%")

	s.Chain.SetFeeRate(market)
	s.Mine(1)
	estimate := s.end.Splice().Amount
	s.Chain.SetFeeRate(6 * market)
	s.settleAndLock()
	require.Equal(t, op.SpliceQueued, s.end.Splice().Status)

	s.Chain.SetFeeRate(5 * market)
	s.settleAndLock()
	s.joined(deposit)
	require.Less(t, s.end.Splice().Amount, estimate)
}

func TestACancelledSwapInWaitsForTheNextDeposit(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.deposit(deposit)
	rig.Ask[op.Splice](s.end.Node, &op.CancelSplice{Channel: s.end.Alias})
	s.Mine(3)
	require.Len(t, s.splices(), 1)

	s.deposit(deposit, deposit, deposit, deposit, deposit, deposit, deposit, deposit, deposit) // more than one splice takes
	s.settleAndLock()
	s.Mine(1)
	s.settleAndLock()
	s.joined(10 * deposit)
}

func TestARefusedSwapInIsTriedOnceADay(t *testing.T) {
	s := newShop(t, rig.Options{Accept: base.Acceptance{MaxCapacity: rig.Capacity}})
	s.deposit(deposit)
	s.Mine(5)
	require.Len(t, s.splices(), 1)
	require.Equal(t, op.SpliceFailed, s.end.Splice().Status)
	s.Advance(24 * time.Hour)
	s.Mine(2)
	require.Len(t, s.splices(), 2)
}

func TestADepositJoinsAChannelWithNoHubWhicheverBumpIsMined(t *testing.T) {
	for winner := range 2 {
		s := newShop(t, rig.Options{Features: lnwire.Offered().Without(lnwire.Settlements)})
		s.deposit(deposit)
		s.Advance(long)
		s.end.Call(&op.BumpSplice{Channel: s.end.Alias, FeeRate: 2 * market})
		s.Advance(long)
		s.force(s.end.View().Candidates[winner].Funding.Hash)
		s.Mine(4)
		s.joined(deposit)
	}
}

func (s *shop) withdraw(amount ln.Sat) {
	rig.Ask[op.Withdrawn](s.end.Node, &op.Withdraw{Key: s.Key(), Script: chaintest.AnyAddress(0), Amount: amount})
}

func TestAWithdrawalLeavesADepositToItsSwapIn(t *testing.T) {
	for name, rate := range map[string]ln.FeeRate{"queued": market, "waiting for a lower feerate": 6 * market} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, rig.Options{})
			s.Chain.SetFeeRate(rate)
			s.deposit(deposit)
			s.withdraw(deposit / 4)
			s.withdraw(deposit / 4) // from the first one's change
			s.Mine(3)
			s.Chain.SetFeeRate(market)
			s.Mine(1)
			s.savings = s.end.Wallet().Spendable - deposit
			s.settleAndLock()
			s.joined(deposit)
		})
	}
}

func TestACancelledSwapInStaysCancelledWhenOneOfItsDepositsIsSpent(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.pay(10_000, 0) // keeps the channel busy, so that both deposits go into one request
	s.deposit(8 * s.savings)
	s.deposit(4 * s.savings)
	for range 2 {
		rig.Ask[op.Splice](s.end.Node, &op.CancelSplice{Channel: s.end.Alias})
		s.Mine(1)
	}
	s.withdraw(2 * s.savings)
	s.end.Crash()
	s.Heal()
	s.Advance(24 * time.Hour)
	s.Mine(3)
	require.Len(t, s.splices(), 2)
}

func TestSmallDepositsDoNotKeepALargeOneOut(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.Chain.SetFeeRate(ln.FeeRate(20 * 250))
	s.deposit(1500, 1500, 1500, 1500, 1500, 1500, 1500)
	require.Empty(t, s.splices())
	s.deposit(10 * deposit)
	s.settleAndLock()
	require.Equal(t, op.SpliceLocked, s.end.Splice().Status)
	require.Greater(t, s.end.Splice().Amount, 9*deposit)
}

func TestASwapInThatMovesToAnotherChannelGetsAnotherKey(t *testing.T) {
	s := newShop(t, rig.Options{})
	small := s.Open(s.end.Far.Node, rig.Capacity/2, 0, s.end.Node)[0].Far
	s.deposit(deposit)
	s.end.Call(&op.Close{Channel: s.end.Alias})
	s.Mine(2)
	require.NotEqual(t, s.splices()[0].Key, small.Splice().Key)
}
