package settlement_test

import (
	"strings"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHubWithOneCoinSplicesIn(t *testing.T) {
	h := pair(t, rig.Options{}, rig.Options{}, rig.Coin)
	hub := h.phones[0].Far
	hub.Request(in, op.SpliceAuto)
	h.settle(brief)
	h.Mine(3)
	rig.Equal(h.World, "status", hub.Splice().Status, op.SpliceLocked)
	hub.Owns(half + in.Msat())
	rig.Equal(h.World, "its coins", h.hub.Wallet().Spendable, rig.Coin-in-hub.Splice().Fee-h.last().Released[0].HubFee)
}

func TestSalesShareTheSettlementsCoins(t *testing.T) {
	t.Parallel()
	h := newHarbor(t, 40, rig.Options{Shards: 2, Sell: seller})
	before := h.hub.Wallet()
	for _, p := range h.phones {
		buy(p, 600_000)
	}
	h.Run()
	h.settle(long)
	h.hub.Crash()
	h.Heal()
	h.bump(2*market, long)
	h.released(40, 40)
	h.Mine(3)
	after := h.hub.Wallet()
	rig.Equal(h.World, "the hub's coins", after.Spendable, before.Spendable-24_000_000-h.last().Released[1].HubFee)
	h.Must(after.FreeCoins >= before.FreeCoins, "its change is in several coins", *after)
}

func TestSalesThatTheHubCannotFundCostTheOthersNothing(t *testing.T) {
	h := newHarbor(t, 3, rig.Options{Sell: seller})
	rig.Ask[op.Withdrawn](h.hub, &op.Withdraw{Key: "w", Script: chaintest.Anyone, Amount: h.hub.Wallet().Spendable - 1_500_000})
	h.Mine(3)
	buy(h.phones[0], 1_000_000)
	buy(h.phones[1], 1_000_000)
	h.phones[2].Request(out, op.SpliceAuto)
	h.Run()
	h.settle(long)
	h.released(2)
}

func TestWhatASettlementPaysIsNotKeptTwice(t *testing.T) {
	h := pair(t, rig.Options{}, rig.Options{}, rig.Coin, rig.Coin)
	h.phones[0].Far.Request(rig.Coin, op.SpliceAuto)
	withdraw := func(amount ln.Sat) any {
		call := h.hub.Call(&op.Withdraw{Key: h.Key(), Script: chaintest.Anyone, Amount: amount})
		h.Run()
		return call.Answer
	}
	refusal, _ := withdraw(rig.Coin).(*op.Error)
	h.Must(refusal != nil && strings.Contains(refusal.Message, "kept"), "the request keeps its money", refusal)
	h.settle(brief)
	putAway(h.phones...)
	h.Mine(3)
	refusal, _ = withdraw(rig.Coin - 50_000).(*op.Error)
	h.Must(refusal == nil, "the rest is free", refusal)
}

func TestAWithdrawalLeavesAHubsSpliceInItsChange(t *testing.T) {
	h := pair(t, rig.Options{}, rig.Options{}, rig.Coin)
	hub := h.phones[0].Far
	hub.Request(in, op.SpliceAuto)
	for amount, made := rig.Coin-in, false; !made; amount -= 500 {
		call := h.hub.Call(&op.Withdraw{Key: h.Key(), Script: chaintest.Anyone, Amount: amount})
		h.Run()
		_, made = call.Answer.(*op.Withdrawn)
	}
	h.Mine(3)
	h.carryOut(hub)
}
