package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestPhonesWithVaultsKeepThePromises(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"vaults": {
		"restores from a sealed head", "restores from an open head", "sealed restores with a splice pending", "old devices that ran on",
		"devices superseded", "vaults refilled", "phones attached again", "effects ahead of the vault",
		"input signatures held against the vault", "commitments held against the vault", "answers held against the vault", "settled holds held against the vault",
	}})
}

// calmWithVaults returns a world whose channels are open, and that has no faults. A failed check ends the test.
func calmWithVaults(t *testing.T) (_ *world, end func()) {
	t.Parallel()
	w := newWorld(1, Options{Corner: "vaults", Without: Faults()})
	w.drawCorner()
	w.drawClimate()
	w.populate()
	return w, func() {
		if p := recover(); p != nil {
			t.Error(p)
		}
		w.close()
	}
}

// The hub cheats once the vault has fallen silent for good. The phone has been started again since, so it has never been attached.
func TestADetachedPhonePunishes(t *testing.T) {
	w, end := calmWithVaults(t)
	defer end()
	w.setUp()
	phone := w.peers()[0]
	victim := w.endsOf(phone)[0]
	cheat := victim.other()
	w.storming = true
	for range 3 {
		w.start(cheat, victim, 5_000_000, keysend)
		w.sleep(2 * time.Second)
	}
	w.storming, w.keeper.stalled, w.hub.liar, victim.forcing = false, math.MaxInt64/2, true, true
	phone.machines[0].crash()
	require.True(t, cheat.publishRevoked())
	w.sleep(time.Second)
	phone.machines[0].start()
	before := phone.wallet().Spendable
	w.await(time.Minute, "the penalty must be mined", func() string {
		if phone.wallet().Spendable < before+cheat.proposal.Funding*9/10 {
			return "it has not"
		}
		return ""
	})
	require.True(t, phone.lacksVault())
}

// The old device accepts a payment after its last write, and the channel closes before the new one has heard the hub.
func TestAPaymentThatOnlyTheOldDeviceHasAccepted(t *testing.T) {
	for name, want := range map[string]op.InvoiceStatus{"it finds itself superseded": op.InvoiceOpen, "it never hears of the restore": op.InvoiceUnknown} {
		t.Run(name, func(t *testing.T) {
			w, end := calmWithVaults(t)
			defer end()
			w.setUp()
			phone := w.peers()[0]
			old, payee := phone.machines[0], w.endsOf(phone)[0]
			old.life.shipper.AskedToSeal()
			w.sleep(time.Second)
			w.storming = true
			w.start(payee.other(), payee, 50_000_000, accept)
			revoked := payee.revoked
			require.True(t, w.until(5*time.Second, func() bool { return payee.revoked > revoked }))
			old.vaultless = true
			w.sleep(time.Second)
			phone.keepOffline(time.Hour)
			phone.restoreFromVault(false, 1)
			w.sleep(time.Second)
			require.True(t, old.superseded && phone.sound())
			old.vaultless = want == op.InvoiceUnknown
			w.sleep(6 * time.Second)
			payee.other().close(true)
			w.sleep(10 * time.Second)

			p := w.payments[0]
			_, last := p.legs()
			require.Equal(t, want == op.InvoiceUnknown, last.fate == delivered)
			require.Equal(t, want, ask[op.Invoice](phone, payee.shard(), &op.GetInvoice{Hash: p.order.Hash}).Status)
		})
	}
}
