package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/lnwire"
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
