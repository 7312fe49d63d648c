package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// movedSinceACopy returns a hub's disk that has a held forward, and lacks the latest commitments of both its channels.
func movedSinceACopy(t *testing.T) (*town, *rig.Payment, rig.Disk) {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, old := w.moveSinceACopy()
	return w, p, old
}

func (w *town) moveSinceACopy() (*rig.Payment, rig.Disk) {
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	old := w.hub.Backup()
	for _, e := range []*rig.End{w.payer, w.payee} {
		e.Far.Pay(e, 1000).Succeeds()
	}
	w.Advance(3 * time.Second)
	return p, old
}

// settlesUnheard has the payee settle just after the hub's disk has gone back.
func (w *town) settlesUnheard(p *rig.Payment, old rig.Disk) {
	w.hub.RestoreCopy(old)
	p.Settle()
	w.Run()
}

// hubIsShort mines past every deadline, and reports whether the hub has paid the payee without collecting from the payer.
func (w *town) hubIsShort(p *rig.Payment) bool {
	w.Mine(320 + 2*w.window())
	require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	return w.worth(w.hub) < w.opening[w.hub]-stake/2
}

func TestARestoredHubCollectsAForwardFromItsPayersNewerCommitment(t *testing.T) {
	t.Parallel()
	for name, settle := range map[string]func(*town, *rig.Payment, rig.Disk){
		"the payee settles first": func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.Heal()
		},
		"it settles after the closes": func(w *town, p *rig.Payment, old rig.Disk) {
			w.hub.RestoreCopy(old)
			w.Heal()
			w.Mine(5)
			p.Settle()
		},
		"the hub restarts before the close is mined": func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.Heal()
			w.hub.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := movedSinceACopy(t)
			settle(w, p, old)
			require.False(t, w.hubIsShort(p))
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.balance(gains{payer: -stake, payee: stake})
			require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
		})
	}
}

func TestARestoredHubLeavesACancelledForwardToItsPayer(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	w.hub.RestoreCopy(old)
	p.Cancel()
	w.Heal()
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
	require.InDelta(t, int64(w.opening[w.payer.Node]), int64(w.worth(w.payer.Node)+w.payer.View().Recovering), float64(feeSlack))
	require.Zero(t, w.payer.Far.View().Recovering, "the output of the payer's timeout is not the hub's")
}

func TestARestoredHubThatMissesItsClaimOnANewerCommitmentBooksALoss(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	w.hub.RestoreCopy(old)
	w.Heal()
	w.Mine(5)
	w.hub.Stop()
	p.Settle()
	w.Mine(320 + 2*w.window())
	w.Heal()
	require.True(t, w.hubIsShort(p))
	require.InDelta(t, int64(-stake.Msat()), int64(w.exported(w.payer.Far)[ledger.Loss]), float64(feeSlack.Msat()))
}

var anotherPoint = curve.Public(curve.Scalar{31: 1})

// payerNames connects both phones, and has the payer give that point for its commitment's.
func (w *town) payerNames(point curve.Point) {
	rig.Edit(w.payer.Out, func(m *lnwire.ChannelReestablish) { m.MyCurrentPoint = point })
	rig.Edit(w.payer.Out, func(m *lnwire.PaidHTLCs) { m.Point = point })
	w.payer.Wire.Connect()
	w.payee.Wire.Connect()
	w.Run()
}

func TestAFalsePointCostsARestoredHubNoBalance(t *testing.T) {
	t.Parallel()
	for name, point := range map[string]curve.Point{"another": anotherPoint, "off the curve": {0: 9}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := movedSinceACopy(t)
			w.settlesUnheard(p, old)
			w.payerNames(point)
			w.Mine(320 + 2*w.window())
			require.InDelta(t, int64(w.opening[w.hub]-stake), int64(w.worth(w.hub)), float64(feeSlack))
		})
	}
}
