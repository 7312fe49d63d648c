package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// paysASecondTime has an invoice paid, and a second payer's HTLC for it waiting, when the hub goes back to an old disk.
func (w *town) paysASecondTime(first, second *rig.End, old rig.Disk) op.PaymentStatus {
	p := first.Pay(w.payee, stake.Msat())
	w.Advance(time.Second)
	p.Succeeds()
	w.payee.Wire.Cut()
	w.payAgain(second, p, stake)
	second.Wire.Cut()
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	w.Mine(320 + 2*w.window())
	return w.status(second, p)
}

func TestAnOldReceiptCollectsNothingFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	first := w.anotherPayer("first")
	require.Equal(t, op.PaymentFailed, w.paysASecondTime(first, w.payer, w.hub.Backup()))
	require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
}

func TestAnOldReceiptCollectsNothingFromASecondPayerWhoseChannelIsYoungerThanTheBackup(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	old := w.hub.Backup()
	require.Equal(t, op.PaymentFailed, w.paysASecondTime(w.payer, w.anotherPayer("second"), old))
}

func TestARestoredHubCollectsFromThePayerThatThePayeeDidNotRefuse(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ swapped, inCommitment bool }{
		"by a receipt": {}, "by a receipt, swapped": {swapped: true},
		"by a word": {inCommitment: true}, "by a word, swapped": {swapped: true, inCommitment: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			taken, refused := w.payer, w.anotherPayer("other")
			if c.swapped {
				taken, refused = refused, taken
			}
			old := w.hub.Backup()
			p := taken.Hold(w.payee, stake.Msat())
			w.Advance(3 * time.Second)
			w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
			w.payAgain(refused, p, stake)
			refused.Wire.Cut()
			taken.Wire.Cut()
			w.payee.Out.Release()
			w.Advance(time.Second)
			if c.inCommitment {
				w.payee.Wire.Cut()
			}
			w.settleHeld(p)
			w.hub.RollBack(old)
			w.hub.Recover()
			w.Heal()
			w.Mine(10)
			w.Mine(320 + 2*w.window())
			require.Equal(t, op.PaymentSucceeded, w.status(taken, p))
			require.Equal(t, op.PaymentFailed, w.status(refused, p))
		})
	}
}

func TestAFalseTagDoesNotKeepAHubFromCollectingWhatItsPayeeClaimsOnChain(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.payer.Wire.Cut()
	w.payee.Wire.Cut()
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	lies := 0
	rig.Edit(w.payee.Out, func(m *lnwire.PaidHTLCs) {
		if len(m.Sources) > 0 {
			m.Sources, lies = []ln.SourceTag{{1}}, lies+1
		}
	})
	w.payee.Wire.Connect()
	w.Advance(time.Minute)
	w.payer.Wire.Connect()
	w.Mine(10)
	require.Positive(t, lies)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestAPayeeKeepsItsReceiptsWhileAPayersHTLCCanBeCollected(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(*town){
		"closed":  (*town).closeByAgreement,
		"spliced": func(w *town) { w.payee.Request(-20_000, op.SpliceNow); w.Advance(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old, funding := w.hub.Backup(), w.payee.View().Funding
			p := w.settledBehindThePayersBack()
			w.bustle(25)
			replace(w)
			w.Mine(130)
			v := w.payee.View()
			require.True(t, v.Status == op.ChannelClosed || v.Funding != funding)
			w.hub.RollBack(old)
			w.hub.Recover()
			w.payee.Wire.Connect()
			w.Advance(5 * time.Second)
			w.collectedFromALatePayer(p)
			w.Mine(400)
			w.Advance(time.Second)
			require.LessOrEqual(t, len(w.payee.Shard().Keys(keyspace.Receipts)), 1, "only a row of the last commitment may be left")
		})
	}
}
