package onchain_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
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
			w.Mine(channel.ReceiptLife - 104)
			w.Advance(time.Second)
			require.LessOrEqual(t, len(w.payee.Shard().Keys(keyspace.Receipts)), 1, "only a row of the last commitment may be left")
		})
	}
}

func TestTheReceiptOfAClosedChannelOutlastsAPayersLongHTLC(t *testing.T) {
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
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestTheReceiptOfAHubsOwnPaymentCollectsFromNoPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	require.Equal(t, op.PaymentFailed, w.paysASecondTime(w.payee.Far, w.payer, w.hub.Backup()))
}

func TestAPaidHTLCThatItsPayeeStillHasCollectsNothingFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	first := w.anotherPayer("first")
	old := w.hub.Backup()
	p := first.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	w.payee.Out.HoldAt(lnwire.TypeCommitmentSigned)
	p.Settle()
	w.Advance(time.Second)
	p.Succeeds()
	w.payee.Wire.Cut()
	w.payee.Out.Release()
	w.Advance(15 * time.Second)
	w.payAgain(w.payer, p, stake)
	w.payer.Wire.Cut()
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
}

func TestAnotherPaymentsTagDoesNotKeepAHubFromCollecting(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	var tags []ln.SourceTag
	rig.Edit(w.payee.Far.Out, func(m *lnwire.UpdateAddHTLC) { tags = append(tags, m.Source) })
	w.anotherPayer("other").Pay(w.payee, stake.Msat())
	w.Advance(15 * time.Second)
	old := w.hub.Backup()
	p := w.settledBehindThePayersBack()
	w.hub.RollBack(old)
	w.hub.Recover()
	lies := 0
	rig.Edit(w.payee.Out, func(m *lnwire.PaidHTLCs) {
		for i := range m.Sources {
			m.Sources[i], lies = tags[0], lies+1
		}
	})
	w.payee.Wire.Connect()
	w.payer.Wire.Connect()
	w.Mine(10)
	require.Positive(t, lies)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

// addRouter returns a routing peer's end of its channel with the hub, and that of a phone behind it.
func (w *town) addRouter() (link, behind *rig.End) {
	router, second := w.Node("router", rig.Options{Hub: true, AnchorReserve: anchorReserve}), w.Node("second", rig.Options{})
	w.Fund([]*rig.Node{router}, 3*rig.Capacity, 3*rig.Capacity, rig.Coin, rig.Coin)
	w.Fund([]*rig.Node{second}, rig.Coin)
	return w.Open(router, rig.Capacity, 0, w.hub)[0], w.Open(router, rig.Capacity, rig.Half.Msat(), second)[0].Far
}

func (w *town) payAgainThrough(link, behind *rig.End, p *rig.Payment, finalDelta uint32) {
	behind.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: p.Preimage.Hash(), Secret: sha256.Sum256(p.Preimage[1:]), Amount: stake.Msat(), FinalDelta: finalDelta,
		Hints: [][]ln.Hop{{link.Far.Hint(), w.payee.Hint()}},
	})
	w.Advance(time.Second)
}

func TestOneReceiptCollectsOneOfTwoHTLCsInAClose(t *testing.T) {
	t.Parallel()
	taken, refused := twoHTLCsInAClose(t, 200, func(*lnwire.PaidHTLCs) {})
	require.ElementsMatch(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, []op.PaymentStatus{taken, refused})
}

func TestAReceiptCollectsItsOwnOfTwoHTLCsInAClose(t *testing.T) {
	t.Parallel()
	// Outputs of one script and amount are in the order of their expiries, and then of their ids.
	for _, refusedDelta := range []uint32{190, 200, 210} {
		t.Run(fmt.Sprint(refusedDelta), func(t *testing.T) {
			t.Parallel()
			taken, refused := twoHTLCsInAClose(t, refusedDelta, func(*lnwire.PaidHTLCs) {})
			require.Equal(t, op.PaymentSucceeded, taken)
			require.Equal(t, op.PaymentFailed, refused)
		})
	}
}

func TestFalseRanksSpareAPeerNoHTLC(t *testing.T) {
	t.Parallel()
	for _, ranks := range [][]uint16{nil, {7}, {9, 9}, {1, 1, 1}} {
		taken, refused := twoHTLCsInAClose(t, 190, func(m *lnwire.PaidHTLCs) { m.Ranks = ranks })
		require.ElementsMatch(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, []op.PaymentStatus{taken, refused})
	}
}

// twoHTLCsInAClose has two payers of one invoice come by a routing peer, whose word the edit changes.
func twoHTLCsInAClose(t *testing.T, refusedDelta uint32, edit func(*lnwire.PaidHTLCs)) (taken, refused op.PaymentStatus) {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	link, behind := w.addRouter()
	old := w.hub.Backup()
	p := link.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.payAgainThrough(link, behind, p, refusedDelta)
	require.Equal(t, 2, link.View().HTLCs)
	link.Wire.Cut()
	w.payee.Out.Release()
	w.Advance(time.Second)
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	rig.Edit(link.Out, edit)
	for _, e := range []*rig.End{w.payer, w.payee, link} { // Heal would end the edit
		e.Wire.Connect()
	}
	w.Run()
	w.Mine(10)
	w.Mine(520 + 2*w.window())
	require.Equal(t, 1, strings.Count(w.hub.Log.String(), "has two payers, and the one that is charged may be the one that its payee refused; check with the payee\" hash="+p.Preimage.Hash().String()))
	return w.status(link, p), w.status(behind, p)
}

func TestAReceiptCollectsNothingFromASecondPayerOnTheSameChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	link, behind := w.addRouter()
	old := w.hub.Backup()
	p := link.Pay(w.payee, stake.Msat())
	w.Advance(15 * time.Second)
	p.Succeeds()
	w.payee.Wire.Cut()
	w.payAgainThrough(link, behind, p, 200)
	require.Equal(t, 1, link.View().HTLCs)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	w.Mine(520 + 2*w.window())
	require.Equal(t, op.PaymentFailed, w.status(behind, p))
}
