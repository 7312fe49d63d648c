package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// A phone that was suspended finds the end of its link, the next link and the hub's greeting all at once.
func TestAMemberThatReconnectsWithinOneStepKeepsItsPlace(t *testing.T) {
	h := sleepy(t, 2, 0)
	p, sleeper := h.phones[0], h.phones[1]
	putAway(sleeper)
	h.settle(brief / 2)
	h.Must(len(rig.Sent[*lnwire.RollAnswer](p.Out)) == 1, "it has answered")

	p.Wire.Reconnect()
	p.Far.Shard().Step()
	p.Far.Shard().Commit()
	greeting := p.Far.Out.Take()
	h.Must(len(greeting) > 0, "the hub has greeted it")
	p.Far.Out.Slip(greeting...)
	h.Run()
	sleeper.Wire.Connect()
	h.Advance(long)
	h.Must(len(rig.Sent[*lnwire.RollEnd](p.Out)) == 0, "it has not left")
	h.released(2)
}
