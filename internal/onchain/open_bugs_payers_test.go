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

func TestOpenBugARestoredHubMissesTheClaimOfAYoungerChannelsOnlyOutput(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
	w.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
	w.payee = w.Open(w.hub, 8*stake, 0, phone)[0].Far
	p, _ := w.hold(stake)
	w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: true})
	w.Run()
	w.Mine(8)
	openbugs.Expect(t, "receipt-1", w.collectsWhatIsSettledAfter(old, p), "the hub collects the forward that it has paid")
}

func TestOpenBugARestoredHubMissesItsOwnCloseThatHasOnlyAnHTLCForIt(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
	w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
	p, _ := w.hold(stake)
	w.closeUnheard(w.payer.Far)
	w.Mine(4)
	openbugs.Expect(t, "receipt-2", w.collectsWhatIsSettledAfter(old, p), "the hub collects the forward that it has paid")
}

func (w *town) collectsWhatIsSettledAfter(restore rig.Disk, p *rig.Payment) bool {
	w.hub.RollBack(restore)
	w.hub.Recover()
	w.Heal()
	w.settleHeld(p)
	w.Mine(12)
	return w.status(w.payer, p) == op.PaymentSucceeded
}

func TestOpenBugTheReceiptOfAHubsOwnPaymentCollectsFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	status := w.paysASecondTime(w.payee.Far, w.payer, w.hub.Backup())
	openbugs.Expect(t, "receipt-4", status == op.PaymentFailed, "no payer is charged for the hub's own payment", status)
}
