package settlement_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestHazard05AMemberVanishesAtEachStep(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		h := queued(t, 3)
		gone, rest := h.phones[0], h.phones[1:]
		gone.Out.HoldAt(step)
		h.settle(brief)
		gone.Crash()
		h.Advance(2 * brief)
		h.released(2)
		// Only a loss after the ask leaves the others a candidate more.
		open := 1
		if step == lnwire.TypeTxSignatures {
			open = 2
		}
		rest[0].Agree(open)
		h.Heal()
		gone.Agree(open - 1)
		gone.Pay(rest[0], some).Succeeds()
		h.Mine(3)
		h.locked(rest...)
		h.waiting(gone)
		h.finish()
		h.civil()
	})
}

func TestHazard03AMemberStallsAtEachStep(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		h := queued(t, 3)
		stalled, rest := h.phones[0], h.phones[1:]
		stalled.Out.HoldAt(step)
		h.settle(long)
		h.released(2)
		var last *op.Pause
		for _, pause := range rig.Events[op.Pause](rest[0].Node) {
			h.Must(pause.End.Equal(pause.Start), "the others wait for nobody", pause)
			h.Must(last == nil || pause.Start.Sub(last.End) >= 500*time.Millisecond, "payments have time between pauses")
			last = pause
		}
		h.Heal() // all that it owed arrives late
		stalled.Pay(rest[0], some).Succeeds()
		h.Mine(3)
		h.locked(rest...)
		h.waiting(stalled)
		h.finish()
		h.civil()
	})
}

func TestALateMemberRedoesItsAttemptOnTheSameTransaction(t *testing.T) {
	h := queued(t, 2)
	late := h.phones[0]
	late.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.settle(2200 * time.Millisecond)
	h.Heal()
	h.Advance(brief)
	h.released(2)
	starts := rig.Sent[*lnwire.AttemptStart](late.Far.Out)
	h.Must(len(starts) == 2 && starts[0].TxID == starts[1].TxID && starts[0].Attempt < starts[1].Attempt, "it had two attempts", starts)
	rig.Equal(h.World, "the other's pauses", len(rig.Events[op.Pause](h.phones[1].Node)), 1)
	late.Agree(1)
}

func TestASlowLinkDoesNotJoinTwoPauses(t *testing.T) {
	h := queued(t, 2)
	late := h.phones[0]
	late.Far.Out.HoldAt(lnwire.TypeAttemptStart)
	late.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.settle(600 * time.Millisecond)
	late.Far.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.Advance(1900 * time.Millisecond) // The hub has given up, rested and called again.
	h.Heal()
	h.Advance(long)
	h.released(2)
	pauses := rig.Events[op.Pause](late.Node)
	h.Must(len(pauses) == 2 && pauses[1].Start.Sub(pauses[0].End) >= 700*time.Millisecond, "it paid between its two pauses", pauses)
}

func TestHazard04NothingLeavesUntilEveryMemberIsDurable(t *testing.T) {
	h := queued(t, 6)
	slow := h.phones[0]
	for _, step := range steps[3:] {
		if slow.Out.HoldAt(step); step == lnwire.TypeAttemptSigned {
			h.settle(brief / 2)
		}
		h.Run()
		slow.Far.Shard().Stalled = true
		slow.Out.Release()
		h.Run()
		for _, p := range h.phones {
			asked := len(rig.Sent[*lnwire.AskSignatures](p.Far.Out)) > 0
			rig.Equal(h.World, "asked", asked, step == lnwire.TypeTxSignatures)
			rig.Equal(h.World, "the hub's input signatures", len(rig.Sent[*lnwire.TxSignatures](p.Far.Out)), 0)
		}
		rig.Equal(h.World, "the mempool", len(h.Chain.Mempool()), 0)
		slow.Far.Shard().Stalled = false
	}
	h.Run()
	h.released(6)
}

func TestAMemberDropsWhatItIsNeverAskedToSign(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	p.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.settle(brief)
	h.hub.Control().Stop()
	p.Out.Release()
	h.Advance(28 * time.Second)
	p.Agree(1)
	h.Advance(2 * time.Second)
	p.Agree(0)
	h.Advance(30 * time.Second)
	h.waiting(p)
	h.finish()
}

func TestAbandonmentSpendsTheHubsCoin(t *testing.T) {
	h := queued(t, 2)
	for _, p := range h.phones {
		p.Out.HoldAt(lnwire.TypeTxSignatures)
	}
	h.settle(long)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
	h.Heal()
	h.Advance(5 * time.Minute)
	h.Mine(2)
	h.phones[0].Agree(1) // signed is final
	_ = rig.Ask[op.Error](h.phones[0].Node, &op.CancelSplice{Channel: h.phones[0].Alias})
	h.Mine(1)
	h.waiting(h.phones...)
	h.finish()
}

// loseThreeInTurn has one more member drop out in each of three rounds.
func (h *harbor) loseThreeInTurn(step lnwire.Type) {
	bad, lost, round := h.phones[:3], 0, map[[32]byte]bool{}
	h.BeforeMessage = func(p *rig.Packet) {
		if lost < len(bad) && p.From == bad[lost].Node && p.Message.Type() == step {
			if id := rig.Last[*lnwire.DraftAck](bad[lost].Out).TxID; !round[id] {
				round[id] = true
				bad[lost].Wire.Cut()
				lost++
			}
		}
	}
}

func TestRepeatedFailuresSplitTheBatch(t *testing.T) {
	for _, step := range steps[3:] {
		h := queued(t, 9)
		h.loseThreeInTurn(step)
		h.settle(long)
		all := h.list().Settlements
		h.Must(len(all) == 2 && all[0].Released[0].Members == 3 && all[1].Released[0].Members == 3, "each half went on alone", all)
		h.Mine(3)
		h.locked(h.phones[3:]...)
		h.finish()
	}
}

func TestHazard06ADoubleSpendAtEachStep(t *testing.T) {
	test := func(t *testing.T, step lnwire.Type) {
		h := queued(t, 4)
		cheat, rest := h.phones[0], h.phones[1:]
		rest[0].Out.HoldAt(step)
		h.settle(brief)
		h.doubleSpend(cheat)
		h.Mine(1)
		h.Heal()
		h.Advance(long)
		rest[0].Pay(rest[1], some).Succeeds()
		h.Mine(3)
		h.locked(rest...)
		h.Advance(time.Minute)
		h.waiting(cheat)
		rig.Equal(h.World, "reserved on the hub", h.hub.Wallet().Reserved, 0)
		// Its next try uses its other coin.
		h.settle(brief)
		h.Mine(3)
		rig.Equal(h.World, "the cheat's request", cheat.Splice().Status, op.SpliceLocked)
		h.civil()
	}
	atEachStep(t, test)
	t.Run("released", func(t *testing.T) { test(t, lnwire.TypePing) })
}

func TestHazard06MembersSeeADoubleSpendBeforeTheHub(t *testing.T) {
	h := queued(t, 4)
	h.phones[1].Out.HoldAt(lnwire.TypeRollAnswer)
	// The hub's chain source is half a second behind.
	var stale []chain.Output
	h.hub.Lookups = func(outputs []chain.Output, done func([]chain.Output)) {
		if stale == nil {
			stale = outputs
			h.doubleSpend(h.phones[0])
			h.Chain.Mine(h.Now())
		}
		done(stale)
	}
	h.settle(brief)
	h.Heal()
	h.Advance(brief / 2)
	h.hub.Lookups = nil
	h.Advance(long)
	h.released(3)
}

func TestADoubleSpendThatCrossesEveryLookUp(t *testing.T) {
	h := queued(t, 2)
	// Every node's look-up is answered from before the block, and arrives after the hub has read it.
	var late func()
	h.hub.Lookups = func(outputs []chain.Output, done func([]chain.Output)) { late = func() { done(outputs) } }
	h.settle(brief)
	h.hub.Lookups = nil
	for _, p := range h.phones {
		p.Lookups = func(outputs []chain.Output, done func([]chain.Output)) {
			for i := range outputs {
				outputs[i] = chain.Output{Unspent: true, Script: chaintest.Anyone}
			}
			done(outputs)
		}
	}
	h.doubleSpend(h.phones[0])
	h.Mine(1)
	late()
	h.Advance(long)
	h.Mine(3)
	h.locked(h.phones[1])
}

func TestTheOnlyMemberDoubleSpends(t *testing.T) {
	h := queued(t, 1)
	h.settle(brief)
	h.doubleSpend(h.phones[0])
	h.Mine(3)
	h.Advance(time.Minute)
	h.waiting(h.phones[0])
	h.Mine(3)
	h.Must(h.last().Status == op.SettlementAbandoned && h.hub.Wallet().Reserved == 0, "the hub's coin is free", h.last(), h.hub.Wallet())
}

func TestAMishapAtEveryTurn(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(h *harbor){
		"cut":     func(h *harbor) { h.phones[0].Wire.Cut() },
		"member":  func(h *harbor) { h.phones[0].Crash() },
		"shard":   func(h *harbor) { h.hub.Failover(h.phones[0].Far.Shard()) },
		"control": func(h *harbor) { h.hub.Failover(h.hub.Control()) },
		"hub":     func(h *harbor) { h.hub.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 40, func(t *testing.T, n int) bool {
				h := queued(t, 2)
				a, b := h.phones[0], h.phones[1]
				held := a.Hold(b, some)
				h.Run()
				struck := h.AtTurn(n, func() {
					mishap(h)
					a.Wire.Connect()
					b.Wire.Connect()
				})
				h.settle(long)
				a.Safe()
				if name == "control" {
					h.released(2)
				}
				h.hub.Call(&op.BumpSettlement{ID: 1, FeeRate: 2 * market})
				h.Advance(long)
				a.Agree(len(a.View().Candidates))
				b.Agree(len(b.View().Candidates))
				h.Mine(3)
				h.BeforeTurn = nil
				held.Settle()
				h.finish()
				held.Succeeds()
				b.Far.Owns(half - some)
				h.civil()
				return *struck
			})
		})
	}
}

func TestAFailoverDoesNotPutOffTheTimer(t *testing.T) {
	for _, after := range []time.Duration{-time.Second, 0, 100 * time.Millisecond, time.Second} {
		h := newHarbor(t, 1, rig.Options{SettleEvery: time.Hour})
		h.request(h.phones...)
		h.Advance(time.Hour + after)
		h.hub.Control().Stop()
		h.Advance(2 * time.Second)
		h.hub.Restart()
		h.Advance(long)
		h.released(1)
	}
}

func TestLostMailBetweenGroupsOnlyCostsTime(t *testing.T) {
	h := queued(t, 4)
	h.Sim.Loss = 0.1
	h.settle(long)
	h.Sim.Loss = 0
	h.finish()
}
