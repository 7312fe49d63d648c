package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// givesNoDetails makes a phone as silent about a close as another implementation is.
func givesNoDetails(phone *rig.End) {
	rig.Replace(phone.Out, func(*lnwire.CloseDetails) []lnwire.Message { return nil })
}

func givesNoTerms(phone *rig.End) {
	rig.Edit(phone.Out, func(m *lnwire.PaidHTLCs) { m.Received = nil })
}

// requireNothingLost looks at both the money and the books.
func (w *town) requireNothingLost() {
	w.t.Helper()
	require.True(w.t, w.hubIsWholeInTheEnd())
	rows := w.exported(w.payer.Far)
	require.Zero(w.t, rows[ledger.Loss]+rows[ledger.Gain])
	require.Zero(w.t, rows[ledger.PossibleLoss])
}

// lostScene says what a hub's backup lacks of one channel of a forward.
type lostScene struct{ youngerChannel, lostSplice, ownClose, olderHTLC bool }

var lostScenes = []lostScene{
	{ownClose: true}, {ownClose: true, olderHTLC: true}, {ownClose: true, lostSplice: true}, {ownClose: true, lostSplice: true, olderHTLC: true},
	{youngerChannel: true}, {youngerChannel: true, ownClose: true},
}

// stage holds a forward. phone points to the town's payer or payee.
func (s lostScene) stage(w *town, phone **rig.End) (p *rig.Payment, old rig.Disk) {
	if s.olderHTLC {
		p, _ = w.hold(stake)
		w.Advance(3 * time.Second)
	}
	old = w.hub.Backup()
	if s.youngerChannel {
		w.forceClose(*phone)
		*phone = w.anotherPayer("younger")
		w.opening[w.hub] -= 4 * stake
	}
	for _, e := range w.phones() {
		e.Far.Pay(e, 1000).Succeeds()
	}
	if s.lostSplice {
		(*phone).Request(spliced, op.SpliceNow)
		w.Advance(time.Second)
		w.Mine(4)
	}
	if !s.olderHTLC {
		p, _ = w.hold(stake)
	}
	w.Advance(3 * time.Second)
	if s.ownClose {
		w.closeInTheLostState(*phone)
	}
	return p, old
}

func eachLostScene(t *testing.T, test func(*town, lostScene)) {
	t.Parallel()
	for _, scene := range lostScenes {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) {
			t.Parallel()
			test(newTownWith(t, rig.Options{Alone: true}, rig.Options{}), scene)
		})
	}
}

func TestARestoredHubTakesBackItsOfferFromAnyCommitment(t *testing.T) {
	eachLostScene(t, func(w *town, scene lostScene) {
		p, old := scene.stage(w, &w.payee)
		w.hub.RollBack(old)
		p.Cancel()
		w.payee.Wire.Connect()
		w.Mine(5)
		w.payee.Mute = true
		w.hub.Crash()
		givesNoDetails(w.payee) // once must be enough
		w.requireNothingLost()
	})
}

func TestARestoredHubCollectsFromItsPayerInAnyCommitment(t *testing.T) {
	eachLostScene(t, func(w *town, scene lostScene) {
		p, old := scene.stage(w, &w.payer)
		w.hub.RollBack(old)
		p.Settle()
		w.requireNothingLost()
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
	})
}

func TestARestoredHubLeavesItsOfferToAPayeeThatSettlesAndSleeps(t *testing.T) {
	eachLostScene(t, func(w *town, scene lostScene) {
		p, old := scene.stage(w, &w.payee)
		w.hub.RollBack(old)
		w.Heal()
		w.Mine(3)
		w.payee.Mute = true
		p.Settle()
		w.Mine(500)
		w.payee.Mute = false
		w.requireNothingLost()
		require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
		require.Less(w.t, w.worth(w.hub), w.opening[w.hub]+stake/2)
	})
}

func TestARestoredHubCollectsAForwardThatWasSettledOffChainOnAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, old := lostScene{youngerChannel: true}.stage(w, &w.payee)
	w.payer.Wire.Cut()
	p.Settle()
	w.Advance(time.Minute)
	require.Zero(t, w.payee.View().HTLCs)
	w.hub.RollBack(old)
	w.requireNothingLost()
}

func TestFalseDetailsOfACloseAreIgnored(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*lnwire.CloseDetails){
		"a signature":      func(m *lnwire.CloseDetails) { m.HTLCs[0].Signature[9]++ },
		"an expiry":        func(m *lnwire.CloseDetails) { m.HTLCs[0].Expiry++ },
		"a direction":      func(m *lnwire.CloseDetails) { m.HTLCs[0].Offered = true },
		"an output":        func(m *lnwire.CloseDetails) { m.HTLCs[0].Output = 1 << 31 },
		"another key":      func(m *lnwire.CloseDetails) { m.HTLCBasepoint = m.DelayedBasepoint },
		"no point for one": func(m *lnwire.CloseDetails) { m.HTLCBasepoint[0] = 9 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			p, old := lostScene{youngerChannel: true, ownClose: true}.stage(w, &w.payee)
			w.hub.RollBack(old)
			p.Cancel()
			lies, honest := 0, false
			rig.Edit(w.payee.Out, func(m *lnwire.CloseDetails) {
				if !honest {
					lies++
					lie(m)
				}
			})
			w.payee.Wire.Connect()
			w.Mine(5)
			require.Positive(t, lies)
			require.Contains(t, w.hubsAlarms(), " 200000 sat in HTLCs")
			honest = true
			w.payee.Wire.Cut()
			w.requireNothingLost()
		})
	}
}

func TestARestoredHubTakesBackACancelledForwardWhosePayeeGivesNoTerms(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		for _, raised := range []uint16{0, 50} {
			w, p, old := youngerThanACopy(t)
			policy := rig.Policy
			policy.ExpiryDelta = uint16(w.delta()) + raised // so that the right expiry is among the last to be tried
			w.hub.SetPolicy(policy)
			restore(w.hub, old)
			p.Cancel()
			givesNoTerms(w.payee)
			w.payer.Wire.Connect()
			w.payee.Wire.Connect()
			w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
			w.hub.Crash()
			w.requireNothingLost()
		}
	})
}

func TestAPhoneWithOnlyItsSeedTakesBackAPaymentThatFails(t *testing.T) {
	t.Parallel()
	for _, ownClose := range []bool{false, true} {
		w := newPhoneTown(t)
		p, _ := w.hold(stake)
		w.Advance(3 * time.Second)
		if ownClose {
			w.closeUnheard(w.payer)
		}
		w.payer.RestoreSeed(1)
		p.Cancel()
		w.dialHub(w.payer)
		w.Heal()
		w.Mine(delay + 500)
		require.InDelta(t, int64(w.opening[w.payer.Node]), int64(w.worth(w.payer.Node)), float64(feeSlack), ownClose)
		require.Zero(t, w.exported(w.payer)[ledger.PossibleLoss])
	}
}

func TestAStaleHubCollectsAForwardThatAnAbsentPayeeClaimsOnAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, old := lostScene{youngerChannel: true}.stage(w, &w.payee)
	w.hub.RollBack(old)
	p.Settle()
	w.forceClose(w.payee)
	w.payer.Wire.Connect()
	w.Mine(20)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}
