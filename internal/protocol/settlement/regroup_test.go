package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

func TestMembersThatAFailoverCutOffAreWaitedFor(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		h := queued(t, 4)
		h.phones[0].Out.HoldAt(step)
		h.settle(brief)
		h.hub.Crash()
		h.Advance(3 * brief)
		h.Heal()
		h.Advance(5 * brief)
		h.released(4)
		h.Mine(3)
		h.locked(h.phones...)
		h.civil()
	})
}

// A shard that has just started cannot tell a member that has gone from one that it cut off itself.
// That may cost the others time, but not their settlement.
func TestAMemberVanishesFromAShardThatHasJustStarted(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		h := queued(t, 3)
		h.hub.Crash()
		h.Heal()
		gone, rest := h.phones[0], h.phones[1:]
		gone.Out.HoldAt(step)
		h.settle(brief)
		gone.Crash()
		h.Advance(7 * brief) // three waits of 2 s, and a round
		h.released(2)
		h.Heal()
		gone.Pay(rest[0], some).Succeeds()
		h.Mine(3)
		h.locked(rest...)
		h.waiting(gone)
		h.finish()
		h.civil()
	})
}

func TestTheWaitForCutOffMembersEnds(t *testing.T) {
	h := queued(t, 4)
	gone, rest := h.phones[0], h.phones[1:]
	gone.Out.HoldAt(lnwire.TypeDraftAck)
	h.settle(brief)
	h.hub.Failover(gone.Far.Shard())
	for _, p := range rest {
		p.Wire.Connect()
	}
	h.Advance(8 * brief)
	h.released(3)
	h.Mine(3)
	h.locked(rest...)
}

func TestAConfirmationSeenWhileCatchingUpSurvivesACrash(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	control := h.hub.Control()
	control.Stop()
	h.Mine(8)
	control.Restart()
	for range 3 {
		control.Step()
		control.Commit()
	}
	h.hub.Failover(control)
	h.Mine(1)
	h.Must(h.last().Status == op.SettlementLocked, "the settlement is locked", h.last())
}
