package settlement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/settlement"
)

// These tests follow a settlement after a round that has failed, or has dropped members.

func TestAReplacementThatPaysEnoughGetsNoChild(t *testing.T) {
	h := queued(t, 4)
	h.settle(brief)
	putAway(h.phones[1:]...)
	h.bump(market+300, brief)
	ids := h.released(4, 1)
	h.bumpByChild(2)
	rig.Equal(h.World, "the mempool", h.Chain.Mempool(), ids[1:])
}

func TestAChildWhoseParentWasMinedAloneIsBumped(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	tx := h.bumpByChild(2)
	h.Chain.SetFeeRate(8 * market)
	h.force(tx.TxID)
	h.Mine(2)
	h.Must(slices.Contains(h.Chain.Mempool(), tx.Child), "the child is left behind")
	h.hub.Crash()
	h.Mine(6)
	rig.Equal(h.World, "the hub's pending coins", h.hub.Wallet().Pending, 0)
}

func TestAHubsSpliceInThatABumpHasDroppedCountsOnce(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	before := h.hub.Wallet().Spendable
	amount := before * 2 / 3
	h.request(h.phones[0])
	h.phones[1].Far.Request(amount, op.SpliceAuto)
	h.settle(brief)
	putAway(h.phones[1])
	h.bump(2*market, brief)
	h.released(2, 1)
	h.hub.Crash()
	h.Advance(long)
	rig.Equal(h.World, "what is splicing in", h.phones[1].Far.View().Pending, 0)
	h.keepsFromTheFirstChannel(amount)

	h.Heal()
	h.bump(3*market, long)
	h.released(2, 1, 2)
	rig.Equal(h.World, "what is splicing in once it is back", h.phones[1].Far.View().Pending, amount)
}

func (h *harbor) keepsFromTheFirstChannel(amount ln.Sat) {
	h.T.Helper()
	other := &op.PriceSplice{Channel: h.phones[0].Far.Alias, Amount: amount, Quote: op.SpliceQuote{FeeRate: market}}
	require.Contains(h.T, rig.Ask[op.Error](h.hub, other).Message, "kept for queued splices")
}

func chasing(t *testing.T) *harbor {
	t.Helper()
	h := newHarbor(t, 2, rig.Options{Fees: settlement.Fees{Budget: 100_000, Deadline: 6}})
	h.request(h.phones...)
	h.settle(brief)
	h.Chain.SetFeeRate(4 * market)
	return h
}

func (h *harbor) mineSlowly(blocks int) {
	for range blocks {
		h.Mine(1)
		h.Advance(long)
	}
}

func TestAPinIsWorkedRoundThoughTheFirstTryFails(t *testing.T) {
	h := chasing(t)
	putAway(h.phones[1])
	h.pin(h.phones[0])
	h.mineSlowly(2)
	child := h.last().Released[0].ChildFee
	h.mineSlowly(4)
	require.Contains(t, h.last().Reason, "the mempool has refused")
	rig.Equal(h.World, "the fee of a child that cannot relay", h.last().Released[0].ChildFee, child)
	h.Heal()
	h.mineSlowly(12)
	h.locked(h.phones[1])
}

func TestAnEarlierTransactionThatStandsAgainIsBumped(t *testing.T) {
	h := chasing(t)
	putAway(h.phones[0])
	h.bump(market+300, brief)
	h.Heal()
	h.bump(market+600, brief)
	h.released(2, 1, 2)
	putAway(h.phones[1])
	h.doubleSpend(h.phones[0])
	h.mineSlowly(6)
	h.Heal()
	h.locked(h.phones[1])
}

func TestAPeerThatNeverLocksOrBuriesRaisesAnAlarm(t *testing.T) {
	for _, withheld := range []lnwire.Type{lnwire.TypeSpliceLocked, lnwire.TypeCandidateDead} {
		h := queued(t, 2)
		p := h.phones[0]
		h.settle(brief)
		putAway(p)
		if withheld == lnwire.TypeCandidateDead {
			h.bump(2*market, brief)
		}
		p.Unsync()
		h.Mine(150)
		p.Wire.Connect()
		h.Advance(brief)
		h.Must(p.Far.View().Online && p.Far.View().Alarm == "", "a member that has just woken has time to catch up", p.Far.View())
		h.Mine(6)
		require.Contains(t, p.Far.View().Alarm, "only a force-close ends it")
	}
}

func TestABumpThatComesToNothingLeavesNobodyOut(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	putAway(h.phones...)
	h.bump(2*market, long)
	h.Heal()
	for i, p := range h.phones {
		require.Empty(t, h.last().Members[i].LeftOut)
		require.Empty(t, p.Far.View().PeerSplice.LeftOut)
		require.Empty(t, p.Splice().Reason)
	}
}

func TestEachHalfOfABatchHasItsOwnNumberAndTheOrderedChild(t *testing.T) {
	h := queued(t, 9)
	h.loseThreeInTurn(lnwire.TypeTxSignatures)
	h.phones[8].Out.HoldAt(lnwire.TypeRollAnswer)
	h.settle(brief)
	rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: 1, FeeRate: 4 * market, Method: op.BumpChild})
	h.phones[8].Out.Release()
	h.Advance(long)
	all := h.list().Settlements
	require.Len(t, all, 2)
	for _, p := range h.phones[3:] {
		v := p.Far.View()
		s := all[v.PeerSplice.Settlement-1]
		h.Must(slices.ContainsFunc(s.Members, func(m op.Member) bool { return m.Channel == v.Alias }), "its settlement lists it", s)
		rig.Equal(h.World, "its candidate's settlement", v.Candidates[0].Settlement, s.ID)
		require.NotZero(t, s.Released[0].ChildFee)
	}
}

func TestAPaymentInFlightCostsAnOpenerNoPlaceInABump(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	rig.Ask[op.Splice](h.hub, &op.RequestSplice{Key: h.Key(), Channel: p.Far.Alias, All: true})
	h.settle(brief)
	p.Hold(p.Far, some)
	h.Advance(brief)
	h.bump(2*market, long)
	h.released(1, 1)
}

func TestAnyPayoutOfADeadBatchCanBeCancelled(t *testing.T) {
	h := queued(t, 2)
	p := h.phones[1]
	rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: "second", Channel: p.Alias, Amount: out / 2, Script: chaintest.Anyone})
	h.settle(brief)
	putAway(p)
	h.bump(2*market, brief)
	h.Mine(4)
	rig.Equal(h.World, "status", rig.Ask[op.Splice](p.Node, &op.CancelSplice{Channel: p.Alias, Key: "second"}).Status, op.SpliceCancelled)
}

func TestABumpsBudgetMustOutbidTheChild(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	tx := h.bumpByChild(4)
	bump := &op.BumpSettlement{ID: 1, FeeRate: 4*market + 500, FeeBudget: tx.HubFee + tx.ChildFee}
	rig.Equal(h.World, "code", rig.Ask[op.Error](h.hub, bump).Code, op.InsufficientFunds)
	bump.FeeBudget += ln.SatPerVByte(2).Fee(tx.Weight)
	rig.Ask[op.Settlement](h.hub, bump)
	h.Advance(brief)
	h.released(2, 2)
}

func TestAClosingChannelsSpliceInThatABumpHasDroppedCountsOnce(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	closing := h.phones[1].Far
	h.request(h.phones[0])
	amount := h.hub.Wallet().Spendable * 2 / 3
	closing.Request(amount, op.SpliceAuto)
	h.settle(brief)
	rig.Ask[op.Channel](h.hub, &op.Close{Channel: closing.Alias, Force: true})
	h.bump(20*market, brief)
	h.released(2, 1)
	h.hub.Crash()
	h.Advance(brief)
	h.keepsFromTheFirstChannel(amount)
}
