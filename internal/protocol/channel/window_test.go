package channel_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// unwindowed returns a channel that was opened before its ends had the claim window.
func unwindowed(t *testing.T) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	return small(t, rig.Plain(), ln.SatPerVByte(2), 1_000_000, 500_000)
}

func reconnectWith(alice *rig.End, features lnwire.Features) {
	alice.Features, alice.Far.Features = features, features
	alice.Wire.Reconnect()
}

func lastAdd(from *rig.End) *lnwire.UpdateAddHTLC { return rig.Last[*lnwire.UpdateAddHTLC](from.Out) }

func TestAnOpenChannelGainsTheWindowBesideItsPlainHTLCs(t *testing.T) {
	t.Parallel()
	w, alice, bob := unwindowed(t)
	funding := alice.View().Funding
	held := append(holdMany(w, alice, 1, 20_000), holdMany(w, bob, 1, 20_000)...)
	w.Must(!lastAdd(alice).Windowed && !lastAdd(bob).Windowed, "the first HTLCs are plain")
	reconnectWith(alice, lnwire.Offered())
	w.Run()
	held = slices.Concat(held, holdMany(w, alice, 1, 20_000), holdMany(w, bob, 1, 20_000))
	w.Must(lastAdd(alice).Windowed && lastAdd(bob).Windowed, "the next have a window")
	rig.Equal(w, "the delta in the hint", bob.View().Hint.Policy.ExpiryDelta, rig.Policy.ExpiryDelta+bolt3.ClaimWindow)
	alice.Crash()
	bob.Crash()
	w.Heal()
	rig.Equal(w, "payments", len(held), 4)
	for _, p := range held {
		p.Settle()
		p.Succeeds()
	}
	alice.Agree(0)
	rig.Equal(w, "the funding", alice.View().Funding, funding)
}

func TestAnHTLCIsRetransmittedAsItWasSigned(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]lnwire.Features{"before the upgrade": rig.Plain(), "after it": lnwire.Offered()} {
		for _, lost := range []lnwire.Type{lnwire.TypeUpdateAddHTLC, lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck} {
			t.Run(fmt.Sprint(name, ", losing ", lost), func(t *testing.T) {
				t.Parallel()
				w, alice, bob := unwindowed(t)
				reconnectWith(alice, before)
				w.Run()
				alice.Out.HoldAt(lost)
				p := alice.Pay(bob, 20_000_000)
				w.Run()
				alice.Features, bob.Features = lnwire.Offered(), lnwire.Offered()
				alice.Crash()
				bob.Crash()
				w.Heal()
				p.Succeeds()
				rig.Equal(w, "whether it has a window", lastAdd(alice).Windowed, before.Has(lnwire.ClaimWindow))
				alice.Agree(0)
			})
		}
	}
}

func TestAPayerCannotGoBackToPlainHTLCs(t *testing.T) {
	t.Parallel()
	for name, atOpen := range map[string]lnwire.Features{"upgraded": rig.Plain(), "opened with the window": lnwire.Offered()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := small(t, atOpen, ln.SatPerVByte(2), 1_000_000, 500_000)
			if !alice.Windowed() {
				reconnectWith(alice, lnwire.Offered())
				w.Run()
				bob.Pay(alice, 20_000_000).Succeeds()
			}
			bob.Crash()
			reconnectWith(alice, rig.Plain())
			w.Run()
			had := bob.View().Local
			p := alice.Pay(bob, 20_000_000)
			w.Run()
			w.Must(!lastAdd(alice).Windowed && p.Failure() != nil, "the plain HTLC is failed", p.Answer)
			rig.Equal(w, "preimages shown", len(rig.Sent[*lnwire.UpdateFulfillHTLC](bob.Out)), 0)
			rig.Equal(w, "bob's balance", bob.View().Local, had)
			alice.Agree(0)
		})
	}
}

func TestADiskFromBeforeTheUpgradeAgreesOnTheWindowAgain(t *testing.T) {
	t.Parallel()
	w, alice, bob := unwindowed(t)
	alice.Pay(bob, 20_000_000).Succeeds()
	w.Advance(time.Minute)
	old := bob.Backup()
	reconnectWith(alice, lnwire.Offered())
	w.Run()
	bob.Restore(old)
	w.Heal()
	alice.Pay(bob, 20_000_000).Succeeds()
	bob.Pay(alice, 20_000_000).Succeeds()
	w.Must(lastAdd(alice).Windowed && lastAdd(bob).Windowed, "both have a window")
}

func TestAPeerWithoutTheFeatureGetsPlainHTLCsAndThePlainDelta(t *testing.T) {
	t.Parallel()
	for name, features := range map[string]lnwire.Features{"the last release": rig.Plain(), "another implementation": rig.Standard()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
			w.Fund([]*rig.Node{hub}, 2*rig.Capacity)
			peer := w.Open(hub, rig.Capacity, rig.Half.Msat(), w.Node("peer", rig.Options{Features: features, AnchorReserve: 1}))[0].Far
			phones[0].Pay(peer, 20_000_000).Succeeds()
			in, out := lastAdd(phones[0]), lastAdd(peer.Far)
			w.Must(in.Windowed && !out.Windowed, "only the phone's HTLC has a window")
			rig.Equal(w, "the delta", in.Expiry-out.Expiry, uint32(rig.Policy.ExpiryDelta))
			rig.Equal(w, "the hint's policy", peer.View().Hint.Policy, rig.Policy)
		})
	}
}
