package onchain_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAnOldReceiptWithNoTagCollectsFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	first := w.anotherPayer("first")
	rig.Edit(w.payee.Far.Out, func(m *lnwire.UpdateAddHTLC) { m.Source = ln.SourceTag{} }) // as 0.4.0 does
	status := w.paysASecondTime(first, w.payer, w.hub.Backup())
	openbugs.Expect(t, "restore-7", status == op.PaymentFailed, "one payout collects from one payer", status)
}

func TestOpenBugAPayersHTLCOutlastsTheReceiptOfAClosedChannel(t *testing.T) {
	t.Parallel()
	w, _, p := sleepingPayee(t, rig.Options{Alone: true})
	w.Heal()
	old := w.hub.Backup()
	w.payer.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: p.Preimage.Hash(), Secret: sha256.Sum256(p.Preimage[1:]), Amount: stake.Msat(), FinalDelta: 600,
		Hints: [][]ln.Hop{{w.payee.Hint()}},
	})
	w.Advance(time.Second)
	w.payer.Wire.Cut()
	w.settleHeld(p)
	w.closeByAgreement()
	w.Mine(510)
	require.Equal(t, op.PaymentPending, w.status(w.payer, p))
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Advance(5 * time.Second)
	w.Mine(10)
	status := w.status(w.payer, p)
	openbugs.Expect(t, "backups-8", status == op.PaymentSucceeded, "the hub collects the forward that it has paid", status)
}

func TestOpenBugALostForwardThatWasDustHasNoRow(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	p, _ := w.hold(300)
	w.payer.Wire.Cut()
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	rows := w.exported(w.payer.Far)
	openbugs.Expect(t, "unlisted-37", rows[ledger.Loss]+rows[ledger.PossibleLoss] < 0, "the export shows the forward that the hub has lost", rows)
}
