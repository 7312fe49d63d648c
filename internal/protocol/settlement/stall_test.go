package settlement_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// stall hangs the disks of some groups for a while.
func (h *harbor) stall(d time.Duration, groups ...*grouptest.Group) {
	for _, g := range groups {
		g.Stalled = true
	}
	h.Advance(d)
	for _, g := range groups {
		g.Stalled = false
	}
}

func TestAStallOfTheHubCostsNoMemberItsPlace(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		for _, bump := range []bool{false, true} {
			for stalled := range 3 {
				h := queued(t, 4)
				want := []int{4}
				if bump {
					h.settle(brief)
					want = append(want, 4)
				}
				for _, p := range h.phones {
					p.Out.HoldAt(step)
				}
				if bump {
					h.bump(2*market, brief)
				} else {
					h.settle(brief)
				}
				g := h.hub.Groups[stalled]
				g.Stalled = true
				h.Heal()
				h.stall(15*time.Second, g)
				h.Advance(long)
				h.released(want...)
			}
		}
	})
}

func TestAMemberThatWasLateIsInvitedToTheNextBump(t *testing.T) {
	h := sleepy(t, 2, 0)
	h.settle(brief)
	rig.Replace(h.phones[0].Out, func(*lnwire.AttemptSigned) []lnwire.Message { return nil })
	h.bump(2*market, long)
	h.Heal()
	h.bump(3*market, 2*brief)
	h.released(2, 1, 2)
}

func TestABumpForWhichEveryMemberIsLateIsMadeByAChild(t *testing.T) {
	h := sleepy(t, 2, 0)
	h.settle(2 * brief)
	for _, p := range h.phones {
		p.Out.HoldAt(lnwire.TypeAttemptQuiet)
	}
	h.bump(2*market, long)
	h.phones[0].Out.Release()
	h.Advance(long)
	h.released(2) // nobody was dropped from it, so there is nobody to take up
	s := h.last()
	h.Must(s.FeeRate == 2*market && len(h.Chain.Mempool()) == 2 && strings.Contains(s.Reason, "not replaced"), "a child pays the rate", s)
	h.bump(2*market, brief) // a repeat
}

func TestAFailoverInAWaitCostsOnlyTheSleeper(t *testing.T) {
	h := sleepy(t, 4, 0)
	sleeper := h.phones[0]
	putAway(sleeper)
	sleeper.Out.HoldAt(lnwire.TypeAttemptQuiet)
	h.settleAmongSleepers(sleeper)
	sleeper.Out.HoldAt(lnwire.TypeAttemptQuiet)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementCommitting)
	h.Advance(15 * time.Second)
	h.hub.Failover(h.hub.Control())
	h.Advance(time.Minute)
	h.released(3)
}

func TestManyFailoversInAWaitCostOnlyTheSleeper(t *testing.T) {
	h := sleepy(t, 4, 0)
	sleeper := h.phones[0]
	putAway(sleeper)
	sleeper.Out.HoldAt(lnwire.TypeAttemptQuiet)
	h.settleAmongSleepers(sleeper)
	sleeper.Out.HoldAt(lnwire.TypeAttemptQuiet)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementCommitting)
	for range 6 {
		h.Advance(15 * time.Second)
		h.hub.Failover(h.hub.Control())
	}
	h.Advance(5 * time.Minute)
	h.released(3)
}

func TestAShardThatMissesTheMusterGetsItsSettlement(t *testing.T) {
	for _, away := range []time.Duration{4 * time.Second, time.Minute} {
		h := queued(t, 6)
		shard := h.phones[0].Far.Shard()
		shard.Stalled = true
		call := h.hub.Call(&op.Settle{Key: h.Key()})
		h.Advance(3500 * time.Millisecond)
		h.Must(len(h.last().Released) == 1, "the other shard does not wait")
		h.Advance(away - 3500*time.Millisecond)
		h.hub.Failover(shard)
		shard.Stalled = false
		h.Heal()
		h.Advance(long)
		if begun := len(rig.Answer[op.Settlements](h.World, call).Settlements); away < time.Minute {
			rig.Equal(h.World, "settlements in the answer", begun, 2)
		}
		h.Mine(3)
		h.locked(h.phones...)
	}
}

func TestANewLeaderOfAShardIsAskedAgain(t *testing.T) {
	h := queued(t, 1)
	shard := h.phones[0].Far.Shard()
	h.hub.Failover(shard)
	h.settle(brief) // it holds its answer back, for the phone to return
	h.hub.Failover(shard)
	h.Heal()
	h.Advance(long)
	h.released(1)
}

func TestWaitsForWhichEverybodyComesAreNotCounted(t *testing.T) {
	h := sleepy(t, 5, 0)
	for i, step := range []lnwire.Type{lnwire.TypeRollAnswer, lnwire.TypeDraftAck, lnwire.TypeAttemptQuiet, lnwire.TypeTxSignatures} {
		h.phones[i].Out.HoldAt(step)
	}
	putAway(h.phones[0])
	h.settle(0)
	h.push(2*time.Minute, 18*time.Second, h.phones...)
	h.released(5)
}
