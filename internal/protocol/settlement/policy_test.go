package settlement_test

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/settlement"
)

func funds(n *rig.Node) ln.Sat {
	w := n.Wallet()
	return w.Spendable + w.Pending + w.Reserved + w.AnchorReserve
}

// stuck returns a settlement that no block takes until release is called, and what the hub had before it.
func stuck(t *testing.T, fees settlement.Fees) (h *harbor, before ln.Sat, release func()) {
	h = newHarbor(t, 2, rig.Options{Fees: fees})
	before, funding := funds(h.hub), h.phones[0].View().Funding
	h.Chain.Hold(funding)
	h.request(h.phones...)
	h.settle(brief)
	return h, before, func() { h.Chain.Release(funding) }
}

func TestASettlementIsBumpedTowardItsDeadline(t *testing.T) {
	h, _, release := stuck(t, settlement.Fees{Budget: 1_000_000, Deadline: 6})
	after := func(want ln.FeeRate) {
		t.Helper()
		h.mineFull(10 * market)
		rig.Equal(h.World, "the rate", h.last().FeeRate, want)
	}
	after(market)
	h.Chain.SetFeeRate(2 * market)
	after(2 * market)
	h.hub.Failover(h.hub.Control())
	after(3 * market)
	after(3 * market * 3 / 2)
	h.mineFull(10 * market)
	after(8 * market)
	after(8 * market)
	tx := h.last().Released[0]
	h.Must(len(h.Chain.Mempool()) == 2 && h.Chain.Mempool()[1] == tx.Child, "the mempool has it and its last child", h.Chain.Mempool(), tx)
	release()
	h.Mine(3)
	h.released(2)
	h.locked(h.phones...)
}

func TestBlocksWithRoomRaiseASettlementOnlyToTwiceTheEstimate(t *testing.T) {
	h, _, _ := stuck(t, settlement.Fees{Budget: 1_000_000, Deadline: 6})
	for range 23 {
		h.Mine(1)
	}
	rig.Equal(h.World, "the rate", h.last().FeeRate, 2*market)
	h.Mine(1)
	h.Mine(1)
	rig.Equal(h.World, "the rate once the miners seem to have a higher floor", h.last().FeeRate, 4*market)
}

func TestAutomaticBumpsStayWithinTheBudget(t *testing.T) {
	const budget = 9_000
	h, before, release := stuck(t, settlement.Fees{Budget: budget, Deadline: 2})
	h.Chain.SetFeeRate(100 * market)
	h.Mine(4)
	h.Chain.SetFeeRate(market)
	release()
	h.Mine(3)
	h.locked(h.phones...)
	tx, spent := h.last().Released[0], before-funds(h.hub)
	h.Must(spent == tx.HubFee+tx.ChildFee && spent <= budget && spent > budget*3/4, "it spent most of the budget, and no more", spent, tx)
}

func TestABumpPastTheBudgetNeedsALargerOne(t *testing.T) {
	for _, method := range []op.BumpMethod{op.BumpReplace, op.BumpChild} {
		h, before, release := stuck(t, settlement.Fees{Budget: 5_000})
		r := op.BumpSettlement{ID: 1, FeeRate: 10 * market, Method: method}
		rig.Equal(h.World, "the field at fault", rig.Ask[op.Error](h.hub, new(r)).Field, "fee_budget_sat")
		r.FeeBudget = 50_000
		rig.Equal(h.World, "the budget", rig.Ask[op.Settlement](h.hub, &r).FeeBudget, r.FeeBudget)
		h.Advance(brief)
		release()
		h.Mine(3)
		h.locked(h.phones...)
		spent := before - funds(h.hub)
		h.Must(spent > 5_000 && spent <= r.FeeBudget, "the bump was paid from the new budget", spent)
	}
}

func TestAnEarlyBumpPastTheBudgetCostsNoMemberItsPlace(t *testing.T) {
	h := queued(t, 2)
	h.phones[0].Out.Hold()
	call := h.hub.Call(&op.Settle{Key: h.Key(), FeeBudget: 5_000})
	h.Advance(brief)
	rig.Equal(h.World, "the budget", rig.Answer[op.Settlements](h.World, call).Settlements[0].FeeBudget, 5_000)
	var accepted ln.FeeRate
	for rate := 2 * market; rate <= 100*market; rate += market {
		bump := h.hub.Control().Ask(&op.BumpSettlement{ID: 1, FeeRate: rate})
		if refusal, refused := bump.(*op.Error); refused {
			rig.Equal(h.World, "the field at fault", refusal.Field, "fee_budget_sat")
		} else {
			accepted = rate
		}
	}
	h.Heal()
	h.Advance(brief)
	h.released(2)
	tx := h.last().Released[0]
	h.Must(accepted < 15*market && tx.HubFee <= 5_000, "bumps keep to the budget", accepted, tx)
	h.Must(tx.FeeRate == accepted || tx.HubFee > 4_900, "the last that was accepted is made as far as the budget goes", accepted, tx)
}

func TestADraftThatOutgrowsAnEarlyBumpPaysWhatTheBudgetAllows(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	h.Fund([]*rig.Node{p.Node}, rig.Coin, rig.Coin, rig.Coin, rig.Coin)
	p.Request(3*rig.Coin, op.SpliceAuto) // four coins, where the hub expects one
	h.Run()
	p.Out.Hold()
	h.hub.Call(&op.Settle{Key: h.Key(), FeeBudget: 5_000})
	h.Advance(brief)
	h.bump(3*market, 0)
	h.Heal()
	h.Advance(brief)
	h.released(1)
	tx := h.last().Released[0]
	h.Must(tx.FeeRate < 3*market && tx.HubFee > 4_900 && tx.HubFee <= 5_000, "the bump is made as far as the budget goes", tx)
}

func TestSplicesThatThePolicyRefuses(t *testing.T) {
	for _, mode := range []op.SpliceMode{op.SpliceAuto, op.SpliceNow} {
		h := newHarbor(t, 4, rig.Options{Accept: channel.Acceptance{MinCapacity: rig.Capacity - 100_000, MaxCapacity: rig.Capacity + 100_000}})
		for i, amount := range []ln.Sat{100_001, -100_000, 100_000, -50_000} {
			h.phones[i].Request(amount, mode)
		}
		h.settle(long)
		h.Mine(3)
		for i, why := range []string{"above 2100000 sat", "below 1900000 sat"} {
			p := h.phones[i]
			h.Must(strings.Contains(p.Splice().Reason, why) && p.View().Capacity == rig.Capacity, "it is told why", p.Splice())
		}
		h.locked(h.phones[2:]...)
	}
}

func TestAHubThatTakesOnlySettlementsStillSplicesAsItLikes(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{Accept: channel.Acceptance{NoStandardSplices: true, MaxCapacity: rig.Capacity}})
	p, own := h.phones[0], h.phones[1].Far
	p.Request(out, op.SpliceNow)
	own.Request(in, op.SpliceNow)
	h.Advance(long)
	h.Must(p.Splice().Status == op.SpliceFailed && strings.Contains(p.Splice().Reason, "only in settlements"), "it is told why", p.Splice())
	p.Request(out, op.SpliceAuto)
	h.finishOnly(p)
	rig.Equal(h.World, "the capacity that the hub paid for", own.View().Capacity, rig.Capacity+in)
}

func (h *harbor) finishOnly(p *rig.End) {
	h.settle(long)
	h.Mine(3)
	h.locked(p)
}

func TestOpensThatThePolicyRefuses(t *testing.T) {
	w := rig.New(t, 1)
	friend, stranger := w.Node("friend", rig.Options{}), w.Node("stranger", rig.Options{})
	hub := w.Node("hub", rig.Options{Hub: true, Accept: channel.Acceptance{
		NoOpens: true, OpensFrom: []ln.NodeID{friend.ID}, MinCapacity: 100_000, MaxCapacity: 200_000,
	}})
	w.Fund([]*rig.Node{friend, stranger}, rig.Coin)
	w.Open(friend, 200_000, 0, hub)
	w.Connect(stranger, hub)
	w.Run()
	for _, c := range []struct {
		from     *rig.Node
		capacity ln.Sat
		why      string
	}{{stranger, 150_000, "this peer"}, {friend, 99_999, "below"}, {friend, 200_001, "above"}} {
		call := c.from.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: hub.ID, Capacity: c.capacity}}})
		w.Run()
		w.Must(strings.Contains(rig.Answer[op.Error](w, call).Message, c.why), "it is told why", call.Answer)
	}
	rig.Equal(w, "the hub's channels", len(hub.Channels()), 1)
}

// mineFull mines a block that one transaction fills, at a feerate.
func (h *harbor) mineFull(rate ln.FeeRate) {
	const size = 950_000
	coin, err := h.Chain.Fund(wire.NewTxOut(int64(rate.Fee(4*size)), chaintest.Anyone))
	require.NoError(h.T, err)
	filler := chaintest.Spend(coin)
	filler.AddTxOut(wire.NewTxOut(0, append([]byte{txscript.OP_RETURN}, make([]byte, size)...)))
	require.NoError(h.T, h.Chain.Force(filler))
	h.Mine(1)
}

func TestASettlementIsNotBumpedFarAboveTheBlocksThatLeaveItOut(t *testing.T) {
	h, _, release := stuck(t, settlement.Fees{Budget: 1_000_000, Deadline: 6})
	for range 8 {
		h.mineFull(market * 5 / 4)
	}
	rig.Equal(h.World, "the rate once it pays more than those blocks", h.last().FeeRate, market*3/2)
	h.mineFull(2 * market)
	rig.Equal(h.World, "the rate after a block that has outbid it", h.last().FeeRate, market*3/2*3/2)
	release()
	h.Mine(3)
	h.released(2)
	h.locked(h.phones...)
}
