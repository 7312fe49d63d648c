package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/network/named"
)

const treasuryFee ln.Sat = 5_000

var (
	topUpFirst  = []treasury.TopUp{{Peer: rig.IDOf("phone0"), Below: 600_000, To: 1_500_000, MaxCapacity: 3_200_000}}
	reclaimSoon = treasury.Reclaim{IdleFor: 10 * time.Minute, Keep: 100_000, Min: 100_000}
)

func treasuryHub(t *testing.T, phones int, topUps []treasury.TopUp, reclaim treasury.Reclaim) (*rig.World, *rig.Node, []*rig.End) {
	return rig.Star(t, 1, phones, rig.Options{
		Shards: 2, SettleWait: 20 * time.Second, Treasury: treasury.Rules{TopUps: topUps, Reclaim: reclaim, FeeLimit: treasuryFee},
	})
}

func settleAndLock(w *rig.World, hub *rig.Node) {
	hub.Call(&op.Settle{Key: w.Key()})
	w.Advance(time.Minute)
	w.Mine(6)
	w.Advance(10 * time.Second)
}

func TestOneSettlementTopsUpAMerchantAndReclaimsIdleMoney(t *testing.T) {
	w, hub, phones := treasuryHub(t, 3, topUpFirst, reclaimSoon)
	shop, buyer, idle := phones[0], phones[1], phones[2]
	idle.Wire.Cut()
	w.Advance(9 * time.Minute)
	buyer.Pay(shop, 400_000_000).Succeeds()
	w.Advance(10 * time.Second)
	require.Empty(t, rig.Events[op.Rebalance](hub))
	buyer.Pay(shop, 100_000_000).Succeeds()
	w.Advance(2 * time.Minute)
	hub.Crash()
	w.Heal()
	w.Advance(time.Minute)
	settleAndLock(w, hub)

	require.Len(t, rig.Events[op.Rebalance](hub), 2, "a new leader repeats neither")
	shop.Far.Owns(1_500_000_000)
	require.Equal(t, shop.View().Funding.Hash, idle.View().Funding.Hash)
	require.Equal(t, (reclaimSoon.Keep + treasuryFee - idle.Far.Splice().Fee).Msat(), idle.Far.View().Spendable)
	idle.Owns(rig.Half.Msat())
	require.Equal(t, rig.Capacity, buyer.View().Capacity)
}

func TestTopUpsStopAtTheMaximumCapacityAndIgnorePaymentsInFlight(t *testing.T) {
	w, hub, phones := treasuryHub(t, 1, topUpFirst, treasury.Reclaim{})
	shop := phones[0]
	held := shop.Far.Hold(shop, 500_000_000)
	w.Advance(time.Minute)
	require.Empty(t, rig.Events[op.Rebalance](hub))
	held.Settle()
	for range 3 {
		w.Advance(10 * time.Second)
		settleAndLock(w, hub)
		shop.Far.Pay(shop, 500_000_000).Succeeds()
	}
	w.Advance(10 * time.Second)
	settleAndLock(w, hub)
	require.Equal(t, topUpFirst[0].MaxCapacity, shop.View().Capacity)
	require.Len(t, rig.Events[op.Rebalance](hub), 2)
}

func TestACancelledTopUpWaitsAndThenFindsItsEvictedMerchant(t *testing.T) {
	w, hub, phones := treasuryHub(t, 1, topUpFirst, treasury.Reclaim{})
	shop := phones[0]
	shop.Far.Pay(shop, 500_000_000).Succeeds()
	w.Advance(10 * time.Second)
	shop.Wire.Cut()
	rig.Ask[op.Splice](hub, &op.CancelSplice{Channel: shop.Far.Alias})
	w.Advance(time.Minute)
	require.Len(t, rig.Events[op.Rebalance](hub), 1)
	w.Mine(6)
	w.Advance(time.Minute)
	require.Len(t, rig.Events[op.Rebalance](hub), 2)
	require.EqualValues(t, 1_000_000, shop.Far.View().Queued)
}

func TestAQueuedReclaimGivesWay(t *testing.T) {
	for name, comeBack := range map[string]func(w *rig.World, idle, other *rig.End){
		"to a payment that needs the money": func(_ *rig.World, idle, other *rig.End) { other.Pay(idle, 500_000_000).Succeeds() },
		"when the customer pays":            func(_ *rig.World, idle, _ *rig.End) { idle.Pay(idle.Far, ticket).Succeeds() },
		"when the customer splices":         func(_ *rig.World, idle, _ *rig.End) { idle.Request(-50_000, op.SpliceAuto) },
		"after a day":                       func(w *rig.World, _, _ *rig.End) { w.Starve(24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			w, _, phones := treasuryHub(t, 2, nil, reclaimSoon)
			w.Advance(11 * time.Minute)
			require.Equal(t, op.SpliceQueued, phones[0].Far.Splice().Status)
			comeBack(w, phones[0], phones[1])
			w.Advance(time.Minute)
			require.Equal(t, op.SpliceCancelled, phones[0].Far.Splice().Status)
			require.Zero(t, phones[0].Far.View().Queued)
		})
	}
}

func TestAPhoneThatNeverWakesIsLeftAloneUntilItReturns(t *testing.T) {
	w, hub, phones := treasuryHub(t, 1, nil, reclaimSoon)
	phones[0].Wire.Cut()
	for range 6 {
		w.Advance(11 * time.Minute)
		settleAndLock(w, hub)
	}
	require.NotEmpty(t, rig.Events[op.Wake](hub))
	require.Len(t, rig.Events[op.Rebalance](hub), 1)
	require.Equal(t, 1, phones[0].Far.Shard().Ask(&op.GetCensus{}).(*op.Census).Evicted)

	w.Heal()
	w.Advance(11 * time.Minute)
	settleAndLock(w, hub)
	require.Less(t, phones[0].View().Capacity, rig.Capacity)
}

func TestReclaimsAreFewAtATimeAndSpareMerchantsAndNamedPeers(t *testing.T) {
	rules := treasury.Rules{TopUps: topUpFirst, Reclaim: reclaimSoon, FeeLimit: treasuryFee}
	w, hub, phones := rig.Star(t, 1, 24, rig.Options{Shards: 76, Treasury: rules, Named: named.Peers{rig.IDOf("phone1"): {}}})
	w.Starve(10 * time.Minute)
	w.Advance(20 * time.Second)
	shards := map[any]bool{}
	for _, p := range phones[2:] {
		shards[p.Far.Shard()] = true
	}
	require.Less(t, len(shards), len(phones[2:]))
	require.Len(t, rig.Events[op.Rebalance](hub), len(shards))
	require.Zero(t, phones[0].Far.View().Queued)
	require.Zero(t, phones[1].Far.View().Queued)
}

func TestATopUpThatTheWalletCannotAffordHoldsUpNoOtherSpending(t *testing.T) {
	const tooMuch = 1000 * rig.Capacity
	w, hub, phones := treasuryHub(t, 1, []treasury.TopUp{{Peer: rig.IDOf("phone0"), Below: rig.Capacity, To: tooMuch, MaxCapacity: tooMuch}}, treasury.Reclaim{})
	w.Advance(10 * time.Second)
	require.Greater(t, phones[0].Far.View().Queued, hub.Wallet().Spendable)
	rig.Ask[op.Withdrawn](hub, &op.Withdraw{Key: w.Key(), Script: chaintest.AnyAddress(0), Amount: 50_000})
}

func TestAReclaimLeavesRoomToReceiveBesidesTheReserve(t *testing.T) {
	w, hub, phones := treasuryHub(t, 1, nil, reclaimSoon)
	w.Advance(11 * time.Minute)
	settleAndLock(w, hub)
	require.Less(t, phones[0].View().Capacity, rig.Capacity)
	phones[0].Far.Pay(phones[0], reclaimSoon.Keep.Msat()).Succeeds()
}

func TestBoughtCapacityIsNotReclaimedWhileItIsPromised(t *testing.T) {
	m := newMarketOn(t, rig.Options{Treasury: treasury.Rules{Reclaim: reclaimSoon, FeeLimit: treasuryFee}})
	m.buyAtTheQuote()
	m.settle()
	require.Equal(t, op.SpliceLocked, m.payer.Splice().Status)
	bought, _ := m.Chain.Lookup(m.payer.Splice().TxID)
	m.hub.Crash()
	m.Heal()
	m.Mine(lsps.Lifetime - 1 - chain.Depth(bought.Height, m.Chain.Tip().Height))
	m.Advance(11 * time.Minute)
	require.Empty(t, rig.Events[op.Rebalance](m.hub))
	m.Mine(1)
	m.Advance(11 * time.Minute)
	require.Negative(t, m.payer.Far.View().Queued)
}

func TestASplitDividesTheLimitOnReclaims(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 160, rig.Options{Shards: 1, Treasury: treasury.Rules{Reclaim: reclaimSoon, FeeLimit: treasuryFee}})
	hub.Move(slot.Set{{First: 0, Last: slot.Count/2 - 1}})
	w.Starve(10 * time.Minute)
	w.Advance(20 * time.Second)
	require.InDelta(t, 140, len(rig.Events[op.Rebalance](hub)), 10)
}

func TestAChannelThatIsKeptClosingCountsTowardTheMaximumCapacity(t *testing.T) {
	w, hub, phones := treasuryHub(t, 1, topUpFirst, treasury.Reclaim{})
	shop := phones[0]
	shop.Far.Hold(shop, 10_000)
	w.Advance(time.Second)
	shop.Call(&op.Close{Channel: shop.Alias})
	w.Fund([]*rig.Node{shop.Node}, 1_000_000)
	second := w.Open(shop.Node, 100_000, 0, hub)[0]
	w.Advance(10 * time.Second)
	settleAndLock(w, hub)
	require.Equal(t, op.ChannelClosing, shop.View().Status)
	require.Equal(t, topUpFirst[0].MaxCapacity, shop.View().Capacity+second.View().Capacity)
}
