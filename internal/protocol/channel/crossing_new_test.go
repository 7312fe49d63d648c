package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// The other tests of crossing payments have an earlier release's channels, which hold more of them than new ones do.
func TestCrossingPaymentsComeToRestOnANewChannel(t *testing.T) {
	for name, features := range peerKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, _ := small(t, features, ln.MinFeeRate, 100_000, 50_000)
			payments := cross(w, alice, 40)
			w.Heal()
			w.Must(finishes(w, alice, payments) >= 9, "the least allowance of 8 is paid, and the opener's own")
			alice.Wire.Civil()
		})
	}
	for name, features := range map[string]lnwire.Features{"lnd": likeLND, "Core Lightning": likeCLN} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := rig.New(t, 1)
			us, peer := w.Node("us", rig.Options{Features: lowFees}), w.Node("peer", rig.Options{Features: features})
			w.Fund([]*rig.Node{us}, rig.Coin)
			w.Chain.SetFeeRate(2500)
			opener := w.Open(us, 1_000_000, 500_000_000, peer)[0]
			payments := cross(w, opener, 60)
			w.Heal()
			openerKeeps(w, opener, 10_000)
			w.Must(finishes(w, opener, payments) >= 9, "the least allowance of 8 is paid, and the opener's own")
		})
	}
}
