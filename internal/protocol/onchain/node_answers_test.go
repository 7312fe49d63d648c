package onchain_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnInvoiceIsReversedIfItsPreimageComesAfterThePayersRefund(t *testing.T) {
	t.Parallel()
	for name, keysend := range map[string]bool{"a keysend": true, "an invoice": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			hub := w.payer.Far
			w.hub.Mail.Drop = func(_, to group.Index, _ any) bool { return w.hub.Groups[to] == hub.Shard() }
			pay := &op.Pay{Payee: hub.ID, Amount: 2000_000, Channel: w.payer.Alias, FinalDelta: 200}
			var call *grouptest.Call
			for call == nil || call.Answer != nil { // until the invoice is on the other shard
				next, preimage := *pay, ln.Preimage(sha256.Sum256([]byte(w.Key())))
				next.Key, next.Hash, next.Keysend = w.Key(), preimage.Hash(), &preimage
				if !keysend {
					next.Keysend = nil
					rig.Ask[op.Invoice](w.hub, &op.AddInvoice{Hash: next.Hash, Preimage: &preimage, Amount: next.Amount})
				}
				pay, call = &next, w.payer.Call(&next)
				w.Advance(time.Second)
			}
			w.mineUntil(600, func() bool { return call.Answer != nil })
			require.Equal(t, op.PaymentFailed, w.payer.ShardOf(pay.Hash[:]).Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status)
			w.hub.Mail.Drop = nil
			w.Advance(time.Minute)
			require.Equal(t, op.InvoiceReversed, rig.Ask[op.Invoice](w.hub, &op.GetInvoice{Hash: pay.Hash}).Status)
		})
	}
}

func TestOurOwnPaymentOutwaitsAReorgThatSwapsTheClaimForOurTimeout(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.startRace(w.payee.Far, closer)
		w.force(r.claim)
		require.Nil(w.t, r.payment.Answer)
		require.NoError(w.t, w.Chain.Reorg(w.Now(), 1, r.timeout))
		w.Mine(chain.FinalDepth)
		r.payment.Fails(op.Rejected)
		require.Equal(w.t, op.InvoiceReversed, invoiceOf(w.payee, r.payment).Status)
	})
}

// unheardByThePayer has the hub close over a small payment, whose payer is away until after its expiry.
func (w *town) unheardByThePayer(amount ln.Sat) (*rig.Payment, wire.OutPoint) {
	p, _ := w.hold(amount)
	amount = rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Amount.Sat()
	w.payer.Wire.Cut()
	p.Settle()
	w.forceClose(w.payer.Far)
	w.Mine(1)
	output := w.outputOf(w.closedBy(w.payer.Far), amount)
	w.Chain.Hold(output)
	return p, output
}

func TestAPayerPublishesNoHopelessTimeoutAndTakesThePayeesWord(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, output := w.unheardByThePayer(600)
	w.Mine(700)
	require.Nil(t, lastSpend(w.payer.Node, output))
	w.reconnect(w.payer)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestAPreimageThatCameAfterOurTimeoutCountsOnceTheOutputIsGivenUp(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, output := w.unheardByThePayer(600)
	w.hub.Mute = true
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.mineUntil(700, func() bool { return lastSpend(w.payer.Node, output) != nil })
	w.Chain.SetFeeRate(50 * ln.MinFeeRate)
	w.reconnect(w.payer)
	require.NotEqual(t, op.PaymentSucceeded, w.status(w.payer, p), "the timeout may yet win")
	w.Mine(1200)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestAReplayChangesNoRowOrStatusOfAFinishedClose(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, lightPhone)
	w.closeByAgreement()
	w.Mine(10)
	unchanged := w.endPeriod(w.payee)
	w.payee.SetLight(false)
	w.payee.Crash()
	w.Mine(1)
	unchanged()
}

func TestBlocksInPairsDoNotPutOffTheRefundOfADoubtedForward(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{time.Second, 2 * time.Minute} {
		w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
		w.hub.Crash()
		w.payer.Wire.Connect()
		for i := 0; i < 300 && w.status(w.payer, p) == op.PaymentPending; i++ {
			w.Chain.Mine(w.Now())
			w.Chain.Mine(w.Now())
			w.Advance(gap)
		}
		require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
		require.Equal(t, op.ChannelOpen, w.payer.View().Status)
	}
}

// likeLND has the features of a node that neither splices nor has any extension of ours.
var likeLND = rig.Options{Features: rig.Standard().Without(lnwire.Splice)}

func TestARestoredHubAsksASilentPeerForThePointOfItsClose(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, likeLND, rig.Options{})
	p, old := w.moveSinceACopy()
	w.closeUnheard(w.payer)
	w.Mine(6)
	w.settlesUnheard(p, old)
	rig.Replace(w.payer.Out, func(*lnwire.PaidHTLCs) []lnwire.Message { return nil })
	for _, asks := range []int{1, 0} { // once in each block
		w.payer.Wire.Reconnect()
		w.Run()
		require.Len(t, rig.Sent[*lnwire.ChannelReestablish](w.payer.Far.Out), asks)
	}
}

func TestARestoredHubDisownsAChannelWhosePeerHasOneSignatureMore(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, likeLND, rig.Options{})
	w.Advance(3 * time.Second)
	old := w.hub.Backup()
	w.payer.Out.Hold()
	w.payer.Far.Pay(w.payer, 1000)
	w.Run()
	w.hub.RollBack(old)
	w.hub.Recover()
	w.reconnect(w.payer)
	require.Zero(t, rig.Last[*lnwire.ChannelReestablish](w.payer.Far.Out).NextCommitment)
}

func TestAPayeeDoesNotCallAPaymentReversedThatARestoredPayerMayCountAsPaid(t *testing.T) {
	t.Parallel()
	fromBackup := func(w *town, old rig.Disk) { w.hub.RollBack(old); w.hub.Recover() }
	for name, c := range map[string]struct {
		restore func(*town, rig.Disk)
		late    int
	}{
		"from the seed":                  {func(w *town, _ rig.Disk) { w.hub.RestoreSeed(1) }, 0},
		"from the seed, after the close": {func(w *town, _ rig.Disk) { w.hub.RestoreSeed(1) }, 10},
		"from a backup":                  {fromBackup, 0},
		"from a backup, after the close": {fromBackup, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			p, _ := w.hold(300)
			w.Advance(3 * time.Second)
			old := w.hub.Backup()
			w.halfHeard(p)
			p.Succeeds()
			w.forceClose(w.payee)
			w.Mine(c.late)
			c.restore(w, old)
			w.Heal()
			w.Mine(20)
			require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
		})
	}
}

func TestARestoredHubFindsThePointOfAnotherImplementationInItsBackupWithThatPeer(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{Features: rig.Standard().Offer(lnwire.ProvideStorage)}, rig.Options{})
	p, old := w.moveSinceACopy()
	w.settlesUnheard(p, old)
	w.payerNames(anotherPoint)
	require.False(t, w.hubIsShort(p))
}

func TestARestoredHubCollectsOnAYoungerChannelWithAnotherImplementation(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, other := w.hub.Backup(), w.Node("other", rig.Options{Features: rig.Standard().Offer(lnwire.ProvideStorage)})
	w.payer = w.Open(w.hub, 8*stake, (4 * stake).Msat(), other)[0].Far
	p := w.settledBehindThePayersBack()
	w.hub.RollBack(old)
	w.hub.Recover()
	w.payerNames(anotherPoint)
	w.Advance(5 * time.Second)
	w.collectedFromALatePayer(p)
}

func TestAPayeesWordCountsWhileThePayersClaimWindowLasts(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]int32{"within it": 5, "after it": 200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			if !w.payer.Windowed() {
				t.Skip("there is no window")
			}
			p, _ := w.hold(stake)
			expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Expiry)
			w.unheard(p)
			w.payee.Mute = true
			funding := w.payee.View().Funding
			w.Chain.Hold(funding)
			w.Mine(int(expiry + late - w.height()))
			w.reconnect(w.payee)
			w.Mine(2)
			require.Equal(t, late == 5, w.status(w.payer, p) == op.PaymentSucceeded)
			w.force(lastSpend(w.hub, funding))
			w.Mine(w.window() + 10)
			timeout := lastSpend(w.hub, w.outputOf(w.closedBy(w.payee.Far), stake))
			require.Equal(t, late != 5, timeout != nil)
		})
	}
}

func TestAPayeeDoesNotCallAPaymentReversedThatAnotherImplementationMayCountAsPaid(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{Features: rig.Standard()}, rig.Options{})
	hub := w.payer.Far
	p := w.payer.Hold(hub, 300_000)
	w.Run()
	w.payer.Out.Hold()
	p.Settle()
	w.Run()
	p.Succeeds()
	w.closeUnheard(hub)
	w.Mine(10)
	require.Equal(t, op.InvoiceUnknown, invoiceOf(hub, p).Status)
}
