package channel_test

import (
	"fmt"
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The cheat keeps our signature on a close, goes back to its disk from before, and pays. It has the HTLC become
// irrevocable in the first turn of a connection, before our shutdown is repeated.
func TestNoPaymentIsTakenOverASignedClose(t *testing.T) {
	for _, victimOpened := range []bool{true, false} {
		for _, restart := range []bool{true, false} {
			t.Run(fmt.Sprint("opener=", victimOpened, ",restart=", restart), func(t *testing.T) {
				w, victim, cheat := standardPair(t)
				if !victimOpened {
					victim, cheat = cheat, victim
				}
				disk := cheat.Backup()
				victim.Mute, cheat.Mute = true, true
				if victimOpened {
					cheat.Out.HoldAt(lnwire.TypeClosingSigned) // an offer that is never answered is a signature too
				}
				cheat.Call(&op.Close{Channel: cheat.Alias})
				w.Run()
				rig.Last[*lnwire.ClosingSigned](victim.Out)

				reconnect := func() {
					victim.Wire.Reconnect()
					rig.Replace(victim.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
				}
				cheat.Restore(disk)
				reconnect()
				cheat.Out.HoldAt(lnwire.TypeRevokeAndAck)
				w.Run()
				payment := cheat.Pay(victim, some)
				w.Run()
				rig.Last[*lnwire.RevokeAndAck](cheat.Out)

				if restart {
					victim.Crash()
				}
				reconnect()
				cheat.Out.Hold()
				w.Run()
				cheat.Out.Slip(cheat.Out.Take()...)
				cheat.Out.Release()
				w.Must(payment.Failure() != nil, "the payment is given back")
				victim.Owns(half)
			})
		}
	}
}
