package settlement_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// shop is a phone that pays its suppliers on chain.
type shop struct {
	*harbor
	end   *rig.End
	asked []*op.RequestSplice
	// savings is what its wallet began with.
	savings ln.Sat
}

func newShop(t *testing.T, o rig.Options) *shop {
	h := newHarbor(t, 1, o)
	return &shop{harbor: h, end: h.phones[0], savings: h.phones[0].Wallet().Spendable}
}

func (s *shop) payout(amount, limit ln.Sat) *op.RequestSplice {
	return &op.RequestSplice{Key: s.Key(), Channel: s.end.Alias, Amount: -amount, FeeLimit: limit, Script: chaintest.AnyAddress(len(s.asked))}
}

func (s *shop) pay(amount, limit ln.Sat) *op.RequestSplice {
	s.T.Helper()
	r := s.payout(amount, limit)
	rig.Ask[op.Splice](s.end.Node, r)
	s.asked = append(s.asked, r)
	s.Run()
	return r
}

func (s *shop) payMany(n int) {
	for i := range n {
		s.pay(ln.Sat(10_000+i), 0)
	}
}

// state repeats a request, as its caller may.
func (s *shop) state(r *op.RequestSplice) *op.Splice { return rig.Ask[op.Splice](s.end.Node, r) }

func (s *shop) count(status op.SpliceStatus) (n int) {
	for _, r := range s.asked {
		if s.state(r).Status == status {
			n++
		}
	}
	return n
}

func (s *shop) settleAndLock() {
	s.settle(long)
	s.Mine(3)
}

// paid checks that just so many payouts have locked, that the chain pays those once and no other, and that the balance has paid for nothing else.
func (s *shop) paid(n int) {
	s.T.Helper()
	require.Equal(s.T, n, s.count(op.SpliceLocked))
	left := rig.Half
	for _, r := range s.asked {
		v, got := s.state(r), ln.Sat(0)
		for height := int32(simchain.StartHeight); height <= s.Chain.Tip().Height; height++ {
			for _, tx := range s.Chain.Block(height).Txs {
				for _, out := range tx.TxOut {
					if bytes.Equal(out.PkScript, r.Script) {
						got += ln.Sat(out.Value)
						require.Equal(s.T, tx.ID, v.TxID)
					}
				}
			}
		}
		if v.Status == op.SpliceLocked {
			got, left = got+r.Amount, left+r.Amount-v.Fee
			require.True(s.T, 0 < v.Fee && v.Fee <= v.FeeLimit, "%+v", v)
		}
		require.Zero(s.T, got, "%+v", v)
	}
	require.Equal(s.T, left.Msat(), s.end.View().Local)
	s.end.Agree(0)
}

func TestTenPayoutsShareASettlementAndItsBumps(t *testing.T) {
	for winner := range 2 {
		s := newShop(t, rig.Options{})
		s.payMany(10)
		rig.Equal(s.World, "queued", s.end.View().Queued, -100_045)
		s.settle(brief)
		s.bump(2*market, long)
		require.Equal(t, 10, s.count(op.SplicePending))
		refusal := rig.Ask[op.Error](s.end.Node, &op.CancelSplice{Channel: s.end.Alias, Key: s.asked[4].Key})
		require.Equal(t, op.Conflict, refusal.Code)

		late := s.pay(20_000, 0)
		s.force(s.released(1, 1)[winner])
		s.Mine(3)
		s.paid(10)
		require.Equal(t, op.SpliceQueued, s.state(late).Status)
		s.settleAndLock()
		s.paid(11)
	}
}

func TestPayoutsBeyondTheHubsLimitWaitForTheNextSettlement(t *testing.T) {
	for most, o := range map[int]rig.Options{16: {}, 2: {Features: lnwire.Offered().Without(lnwire.BatchedPayouts)}} {
		s := newShop(t, o)
		s.payMany(most + 1)
		s.settleAndLock()
		s.paid(most)
		s.settleAndLock()
		s.paid(most + 1)
	}
}

func TestPayoutsSurviveAFaultOrACancelAnywhere(t *testing.T) {
	cancel := func(i int) func(*shop) {
		return func(s *shop) { s.end.Call(&op.CancelSplice{Channel: s.end.Alias, Key: s.asked[i].Key}) }
	}
	for name, strike := range map[string]func(*shop){
		"the hub crashes":        func(s *shop) { s.hub.Crash() },
		"the shop crashes":       func(s *shop) { s.end.Crash() },
		"the first is cancelled": cancel(0),
		"another is cancelled":   cancel(2),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 20, func(t *testing.T, n int) bool {
				s := newShop(t, rig.Options{})
				s.payMany(4)
				struck := s.AtTurn(n, func() { strike(s) })
				s.settleAndLock()
				s.BeforeTurn = nil
				s.Heal()
				s.Advance(long)
				s.settleAndLock()
				s.settleAndLock()
				cancelled := s.count(op.SpliceCancelled)
				require.LessOrEqual(t, cancelled, 1)
				s.paid(4 - cancelled)
				return *struck
			})
		})
	}
}

func TestATightFeeLimitHoldsUpNoOtherPayout(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.Chain.SetFeeRate(4 * market)
	s.Mine(1)
	tight := s.pay(10_000, 300)
	s.pay(10_000, 1000) // enough for an output, but not for moving the channel
	s.pay(10_000, 5000)
	s.settleAndLock()
	s.paid(2)
	require.Equal(t, op.SpliceQueued, s.state(tight).Status)
	require.Contains(t, s.state(tight).Reason, "above the limit")
}

func TestQueuedPayoutsKeepTheirMoney(t *testing.T) {
	s := newShop(t, rig.Options{})
	third := rig.Half / 3
	s.pay(third, 0)
	s.settle(brief)
	s.pay(third, 0)
	require.Less(t, s.end.View().Spendable, third.Msat())
	require.Equal(t, op.InsufficientFunds, rig.Ask[op.Error](s.end.Node, s.payout(third, 0)).Code)

	rest := s.payout(0, 0)
	rest.All = true
	amount := rig.Ask[op.Splice](s.end.Node, rest).Amount
	s.asked = append(s.asked, &op.RequestSplice{Key: rest.Key, Channel: rest.Channel, Script: rest.Script, Amount: amount})
	require.Zero(t, s.end.View().Spendable)
	s.Mine(3)
	s.settleAndLock()
	s.paid(3)
}

func TestAPayoutThatWouldLeaveTheChannelTooSmallFailsAlone(t *testing.T) {
	s := newShop(t, rig.Options{Accept: base.Acceptance{MinCapacity: rig.Capacity - 100_000}})
	s.payMany(3)
	last := s.pay(90_000, 0)
	s.settleAndLock()
	s.settleAndLock()
	s.paid(3)
	s.end.Wire.Reconnect()
	s.Advance(long)
	require.Equal(t, op.SpliceFailed, s.state(last).Status)
}

func TestOnlyPayoutsQueueAndOnlySoMany(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.end.Request(in, op.SpliceAuto)
	for _, r := range []op.RequestSplice{{Amount: in}, {Amount: out, Mode: op.SpliceNow}} {
		r.Key, r.Channel = s.Key(), s.end.Alias
		require.Equal(t, op.Conflict, rig.Ask[op.Error](s.end.Node, &r).Code)
	}
	s.payMany(splicing.MaxPayouts)
	require.Equal(t, op.Conflict, rig.Ask[op.Error](s.end.Node, s.payout(10_000, 0)).Code)
	s.settleAndLock()
	require.Equal(t, splicing.MaxPayouts, s.count(op.SpliceQueued), "they wait for the splice-in")
	s.settleAndLock()
	require.Equal(t, 16, s.count(op.SpliceLocked))
}

func TestACloseEndsEveryPayout(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.payMany(2)
	s.settle(brief)
	s.payMany(2)
	rig.Ask[op.Channel](s.end.Node, &op.Close{Channel: s.end.Alias})
	s.Mine(12)
	var statuses []op.SpliceStatus
	for _, r := range s.asked {
		statuses = append(statuses, s.state(r).Status)
	}
	require.Equal(t, []op.SpliceStatus{op.SpliceLocked, op.SpliceLocked, op.SpliceFailed, op.SpliceFailed}, statuses)
}

func TestALegacyAddressIsRefusedOnlyWithAnotherImplementation(t *testing.T) {
	s := newShop(t, rig.Options{Features: lnwire.Offered().Without(lnwire.Settlements).Without(lnwire.Withdrawals)})
	require.Equal(t, "address", rig.Ask[op.Error](s.end.Node, s.payout(10_000, 0)).Field)

	s = newShop(t, rig.Options{})
	r := s.payout(10_000, 0)
	r.Mode, s.asked = op.SpliceNow, append(s.asked, r)
	s.state(r)
	s.Advance(long)
	s.Mine(3)
	s.paid(1)
}

func TestAPayoutOfAllLeavesTheOneBeforeItRoomForADearerMarket(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.pay(100_000, 0)
	rest := s.payout(0, 0)
	rest.All = true
	amount := rig.Ask[op.Splice](s.end.Node, rest).Amount
	s.asked = append(s.asked, &op.RequestSplice{Key: rest.Key, Channel: rest.Channel, Script: rest.Script, Amount: amount})
	s.Chain.SetFeeRate(3 * market)
	s.Mine(1)
	s.settleAndLock()
	s.Chain.SetFeeRate(market)
	s.Mine(1)
	s.settleAndLock()
	s.paid(2)
}

func TestAPayoutToTheHubIsNotItsMoneyUntilItIsMined(t *testing.T) {
	s := newShop(t, rig.Options{})
	total := func() ln.Sat { w := s.hub.Wallet(); return w.Spendable + w.Pending + w.Reserved }
	before, r := total(), s.payout(400_000, 0)
	r.Script = rig.Ask[op.Address](s.hub, &op.NewAddress{}).Script
	rig.Ask[op.Splice](s.end.Node, r)
	s.Run()
	s.settle(brief)
	s.released(1)
	require.InDelta(t, int64(before), int64(total()), 2000)
}

func TestAPayoutSaysThatItWaitsBehindAnotherKindOfRequest(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	payout := &op.RequestSplice{Key: h.Key(), Channel: p.Alias, Amount: out}
	h.Must(rig.Ask[op.Splice](p.Node, payout).Reason != "", "it has a reason")
	rig.Ask[op.Splice](p.Node, &op.CancelSplice{Channel: p.Alias})
	rig.Equal(h.World, "its reason once it is first", rig.Ask[op.Splice](p.Node, payout).Reason, "")
}
