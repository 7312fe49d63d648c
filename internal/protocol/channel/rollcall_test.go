package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// A roll_end from before the call makes the hub call again, for its own request alone, while the first answer is on its way.
func TestAnAnswerToAnEarlierRollCallIsIgnored(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	phone := phones[0]
	phone.Request(30_000, op.SpliceAuto)
	phone.Far.Request(300_000, op.SpliceAuto)
	w.Run()
	phone.Out.HoldAt(lnwire.TypeRollAnswer)
	hub.Call(&op.Settle{Key: w.Key()})
	w.Advance(rest)
	call := rig.Last[*lnwire.RollCall](phone.Far.Out)
	phone.Out.Slip(&lnwire.RollEnd{On: phone.On, Settlement: call.Settlement, Reason: "its settlement went on without it"})
	w.Advance(100 * time.Millisecond)
	rig.Equal(w, "calls", len(rig.Sent[*lnwire.RollCall](phone.Far.Out)), 2)
	phone.Out.Release()
	w.Advance(2 * time.Second)
	phone.Wire.Civil()
	phone.Agree(1)
}
