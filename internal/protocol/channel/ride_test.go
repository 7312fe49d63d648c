package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// settleInARound has bob settle a payment while he waits for a revocation, and reports whether the preimage left.
func settleInARound(w *rig.World, alice, bob *rig.End, paid *rig.Payment) (left bool) {
	w.Run()
	alice.Out.Hold()
	bob.Pay(alice, some)
	w.Run()
	before := len(rig.Sent[*lnwire.UpdateFulfillHTLC](bob.Out))
	paid.Settle()
	w.Run()
	return len(rig.Sent[*lnwire.UpdateFulfillHTLC](bob.Out)) > before
}

func TestAPreimageRidesOnlyIfThatSavesMuchAndCostsLittle(t *testing.T) {
	for name, c := range map[string]struct {
		crowded bool
		delay   time.Duration
		rides   bool
	}{
		"crowded and near": {true, 0, true},
		"a calm machine":   {false, 0, false},
		"a distant peer":   {true, 150 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := rig.Pair(t, rig.Options{Crowded: c.crowded})
			alice.Wire.Delay = c.delay
			for range 9 {
				alice.Pay(bob, some)
				w.Advance(time.Second)
			}
			paid := alice.Hold(bob, some)
			w.Advance(time.Second)
			left := settleInARound(w, alice, bob, paid)
			rig.Equal(w, "the preimage rode", !left, c.rides)
			alice.Out.Release()
			w.Advance(time.Second)
			paid.Succeeds()
		})
	}
}

func TestARidingPreimageOutlivesItsConnection(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Crowded: true})
	stream(w, alice, 9)
	paid := alice.Hold(bob, some)
	left := settleInARound(w, alice, bob, paid)
	w.Must(!left, "the preimage rides")
	alice.Wire.Cut()
	alice.Out.Release()
	alice.Wire.Reconnect()
	paid.Succeeds()
}

func TestARevocationLetsOutAPreimageThatNoSignatureFollows(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Crowded: true})
	stream(w, alice, 9)
	paid := alice.Hold(bob, some)
	w.Run()
	alice.Out.Hold()
	bob.Hold(alice, some)
	w.Run()
	paid.Settle()
	w.Run()
	w.Must(paid.Answer == nil, "the preimage rides")
	alice.Out.Pass(1)
	w.Run()
	w.Must(paid.Answer != nil, "the revocation alone lets it out")
}
