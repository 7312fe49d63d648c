package channel_test

import (
	"fmt"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func openedWith(t *testing.T, features lnwire.Features) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	bolt3test.NeedsFixed(t)
	return small(t, features, ln.SatPerVByte(2), 1_000_000, 500_000)
}

func lastScheme(from *rig.End) bolt3.Scheme {
	return bolt3.SchemeOf(rig.Last[*lnwire.RevokeAndAck](from.Out).NextPoint)
}

// latestScheme is where an end's commitments arrive. Only a peer that is no hub gets a branch for its tower.
func latestScheme(of *rig.End) bolt3.Scheme {
	if of.Far.Hub {
		return bolt3.FixedKeys
	}
	return bolt3.TowerKeys
}

func TestAnOpenChannelMovesToFixedKeysWhereverItIsInterrupted(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]lnwire.Features{"before the upgrade": rig.Plain(), "after it": lnwire.Offered()} {
		for _, lost := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck} {
			for side := range 2 {
				t.Run(fmt.Sprint(name, ", losing ", lost, " of side ", side), func(t *testing.T) {
					t.Parallel()
					w, alice, bob := openedWith(t, rig.Plain())
					funding, held := alice.View().Funding, holdMany(w, bob, 1, 30_000)[0]
					reconnectWith(alice, before)
					w.Run()
					alice.Wire.Sent = nil
					[]*rig.End{alice, bob}[side].Out.HoldAt(lost)
					p := alice.Pay(bob, 20_000_000)
					w.Run()
					alice.Features, bob.Features = lnwire.Offered(), lnwire.Offered()
					alice.Crash()
					bob.Crash()
					w.Heal()
					p.Succeeds()
					held.Settle()
					held.Succeeds()
					alice.Agree(0)
					rig.Equal(w, "the funding", alice.View().Funding, funding)
					for _, end := range []*rig.End{alice, bob} {
						rig.Equal(w, "the scheme", lastScheme(end), latestScheme(end))
						told := map[curve.Scalar]curve.Point{}
						for _, m := range rig.Sent[*lnwire.RevokeAndAck](end.Out) {
							first, again := told[m.Secret]
							w.Must(!again || first == m.NextPoint, "a retransmission is identical")
							told[m.Secret] = m.NextPoint
						}
					}
				})
			}
		}
	}
}

func TestOnlyAPeerWithBothBitsIsSentRevocationHashes(t *testing.T) {
	t.Parallel()
	for name, features := range map[string]lnwire.Features{
		"no window": rig.Plain(), "no fixed keys": lnwire.Offered().Without(lnwire.FixedKeys), "neither": rig.Plain().Without(lnwire.FixedKeys),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := openedWith(t, features)
			alice.Features = lnwire.Offered()
			alice.Wire.Reconnect()
			w.Run()
			alice.Pay(bob, 20_000_000).Succeeds()
			rig.Equal(w, "the scheme", lastScheme(alice), bolt3.DerivedKeys)
		})
	}
}

func TestANewChannelHasFixedKeysFromItsFirstCommitment(t *testing.T) {
	t.Parallel()
	w, alice, bob := openedWith(t, lnwire.Offered())
	alice.Wire.Reconnect()
	w.Run()
	for _, end := range []*rig.End{alice, bob} {
		m := rig.Last[*lnwire.ChannelReestablish](end.Out)
		w.Must(m.NextCommitment == 1 && bolt3.SchemeOf(m.MyCurrentPoint) == latestScheme(end), "commitment 0 has a hash", m)
	}
}

func warnsAndStaysOpen(w *rig.World, end *rig.End) {
	w.T.Helper()
	w.Run()
	w.Must(len(rig.Sent[*lnwire.Warning](end.Out)) > 0, "it warns")
	rig.Equal(w, "the status", end.View().Status, op.ChannelOpen)
}

func TestAWrongKindOfPointGetsAWarningAndNoClose(t *testing.T) {
	t.Parallel()
	padded := bolt3.HashAsPoint([20]byte{7})
	padded[32] = 1
	for name, c := range map[string]struct {
		features lnwire.Features
		point    curve.Point
	}{
		"a point after a hash":    {lnwire.Offered(), curve.Public(curve.Scalar{7})},
		"a hash without the bit":  {rig.Standard(), bolt3.HashAsPoint([20]byte{7})},
		"a hash with bad padding": {lnwire.Offered(), padded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := openedWith(t, c.features)
			rig.Edit(bob.Out, func(m *lnwire.RevokeAndAck) { m.NextPoint = c.point })
			p := alice.Pay(bob, 20_000_000)
			warnsAndStaysOpen(w, alice)
			bob.Out.Rewrite = nil
			alice.Wire.Reconnect()
			p.Succeeds()
		})
	}
}

func TestAPeerThatDropsTheBitGetsAWarningAndNoClose(t *testing.T) {
	t.Parallel()
	w, alice, bob := openedWith(t, lnwire.Offered())
	alice.Crash()
	bob.Features = lnwire.Offered().Without(lnwire.FixedKeys)
	alice.Wire.Reconnect()
	warnsAndStaysOpen(w, alice)
	reconnectWith(alice, lnwire.Offered())
	w.Run()
	alice.Pay(bob, 20_000_000).Succeeds()
}
