package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/settlement"
)

func TestAbandonmentFollowsTheMarket(t *testing.T) {
	h := queued(t, 2)
	for _, p := range h.phones {
		p.Out.HoldAt(lnwire.TypeTxSignatures)
	}
	h.settle(long)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
	h.Heal()
	first, _ := h.Chain.Lookup(h.Chain.Mempool()[0])
	coin := first.Tx.TxIn[0].PreviousOutPoint

	// Each rise comes just before a block, so that block leaves out what the hub has offered.
	// The second is less than a replacement must add.
	for i, rate := range []ln.FeeRate{4 * market, 4*market + 100, 20 * market} {
		h.hub.Crash()
		h.Heal()
		h.Chain.SetFeeRate(rate)
		h.Mine(1)
		h.phones[0].Agree(1)
		rig.Equal(h.World, "spends of the hub's coin", len(h.Chain.Spenders(coin)), i+2)
	}
	h.Mine(3)
	h.waiting(h.phones...)
	rig.Equal(h.World, "spends of the hub's coin", len(h.Chain.Spenders(coin)), 4)
	rig.Equal(h.World, "stored refunds", len(h.hub.Control().Keys("sr")), 0)
	h.Chain.SetFeeRate(market)
	h.finish()
}

func TestAbandonmentKeepsToTheBudget(t *testing.T) {
	const budget = 2000
	h := newHarbor(t, 2, rig.Options{Fees: settlement.Fees{Budget: budget}})
	h.request(h.phones...)
	for _, p := range h.phones {
		p.Out.HoldAt(lnwire.TypeTxSignatures)
	}
	h.settle(long)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
	first, _ := h.Chain.Lookup(h.Chain.Mempool()[0])
	h.Chain.SetFeeRate(ln.SatPerVByte(100))
	h.Mine(5)
	for _, spend := range h.Chain.Spenders(first.Tx.TxIn[0].PreviousOutPoint) {
		h.Must(spend.Fee <= budget, "the hub's coin is spent back within the budget", spend.Fee)
	}
	h.Chain.SetFeeRate(market)
	h.Heal()
	h.Mine(4)
	h.waiting(h.phones...)
}

func abandonedCheaply(t *testing.T) *harbor {
	t.Helper()
	h := newHarbor(t, 1, rig.Options{Fees: settlement.Fees{Budget: 1000}})
	h.request(h.phones...)
	h.phones[0].Out.HoldAt(lnwire.TypeTxSignatures)
	h.settle(long)
	h.Heal()
	return h
}

func TestABumpOfAnAbandonmentLeavesWhatASpliceInKeeps(t *testing.T) {
	h := abandonedCheaply(t)
	w := h.hub.Wallet()
	h.phones[0].Far.Request(w.Spendable+w.Pending-20_000, op.SpliceAuto)
	h.Run()
	call := h.hub.Call(&op.BumpTx{TxID: h.Chain.Mempool()[0], FeeRate: 40 * market})
	h.Run()
	rig.Equal(h.World, "code", rig.Answer[op.Error](h.World, call).Code, op.InsufficientFunds)
}

func TestTheOperatorCanBumpAnAbandonmentPastItsBudget(t *testing.T) {
	h := abandonedCheaply(t)
	h.Chain.SetFeeRate(8 * market)
	h.Mine(3)
	bump := &op.BumpTx{TxID: h.Chain.Mempool()[0]}
	for _, bump.FeeRate = range []ln.FeeRate{4 * market, 4 * market, 8 * market} {
		call := h.hub.Call(bump)
		h.Run()
		bumped := rig.Answer[op.Bumped](h.World, call)
		sent, _ := h.Chain.Lookup(h.Chain.Mempool()[0])
		h.Must(bumped.TxID == sent.Tx.TxHash() && bumped.Fee == sent.Fee, "the answer names what was sent", bumped)
		h.Must(sent.Fee <= bump.FeeRate.Fee(450), "it pays the named rate", sent.Fee)
	}
	h.Mine(1)
	rig.Equal(h.World, "a bump once it is mined", rig.Ask[op.Error](h.hub, bump).Code, op.NotFound)
	h.Mine(3)
	h.Chain.SetFeeRate(market)
	h.finish()
}
