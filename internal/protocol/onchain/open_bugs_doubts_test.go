package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestOpenBugAPhoneThatIsLostAheadOfItsVaultCostsAClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	behind := w.payee.Backup()
	w.payee.Far.Pay(w.payee, 1000).Succeeds()
	w.Advance(3 * time.Second)
	w.payee.ResumeOpen(behind)
	w.Heal()
	w.Advance(time.Minute)
	status := w.payee.View().Status
	openbugs.Expect(t, "open-restore", status == op.ChannelOpen, "a resumed wallet keeps its channel", status)
}

func TestOpenBugAWalletFromItsSeedCallsARetriedKeysendFailed(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Alone: true, InApp: true})
	send := func(salt byte) op.PaymentStatus {
		preimage := ln.Preimage{salt}
		call := w.payer.Call(&op.Pay{Key: "once", Payee: w.hub.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: 1000, FinalDelta: 200, NoHistory: true})
		w.Advance(time.Minute)
		return rig.Answer[op.Payment](w.World, call).Status
	}
	require.Equal(t, op.PaymentSucceeded, send(1))
	w.payer.RestoreSeed(1)
	w.Advance(time.Hour)
	status := send(2)
	openbugs.Expect(t, "draper-6", status != op.PaymentFailed, "a key that has paid does not read as failed", status)
}

func TestOpenBugAPaymentStaysPendingAfterARestoreWithNoSign(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(stake)
	snapshot := w.payer.Backup()
	p.Settle()
	p.Succeeds()
	w.Advance(time.Minute)
	w.payer.Restore(snapshot)
	w.payer.Wire.Connect()
	w.Advance(time.Minute)
	status := w.status(w.payer, p)
	openbugs.Expect(t, "pledge-6", status != op.PaymentPending, "a payment that has ended does not read as pending", status)
}

func TestOpenBugALostForwardThatWasDustHasNoRowIfItsPeersAreForeign(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{Features: rig.Standard()}, foreignPayee)
	w.losesSettledForward(w.hub.Backup(), 345)
	w.Heal()
	w.Mine(1100)
	loss := w.exported(w.payee.Far)[ledger.Loss]
	openbugs.Expect(t, "unlisted-37", loss != 0, "a forward that was paid and not collected has a row", loss)
}

func TestOpenBugAHubFromItsSeedReadsNoMempoolForTheOnlyOutputOfAClose(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	w.openToForeignPayee(0)
	collected := w.collectsFromTheMempool(w.hub.Backup(), func() {
		w.hub.RestoreSeed(1)
		w.closeInSilence()
	})
	openbugs.Expect(t, "logs-1", collected, "the hub collects a forward that its payee has claimed")
}

// The payee's word is all that shows the payout, and a word costs nothing to make up.
func TestOpenBugAHubFromItsSeedBooksAForwardThatOnlyAReceiptShows(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	phone := w.Node("opener", rig.Options{Features: rig.Standard()})
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
	w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
	p := w.settledBehindThePayersBack()
	w.Advance(time.Minute)
	w.hub.Stop()
	w.forceClose(w.payer)
	w.Mine(1)
	w.hub.RestoreSeed(1)
	w.payee.Wire.Connect()
	w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
	w.Mine(20)
	rows := w.exported(w.payee.Far)
	booked := (-rows[ledger.Loss] - rows[ledger.PossibleLoss]).Sat()
	openbugs.Expect(t, "seed-hub-1", booked >= stake, "a forward that the hub has paid and not collected is a loss or a possible loss", booked)
}

func TestOpenBugLookalikesFromBeforeARestoreFromTheSeedAllStay(t *testing.T) {
	w := newLoneTown(t)
	for range 5 {
		w.flood()
	}
	w.hub.RestoreSeed(1)
	w.Mine(1)
	openbugs.Expect(t, "marrow-5", mostStrays(w.hub) < 30, "a hub keeps a bounded number of other people's commitments")
}

func TestOpenBugAFailureIsShownAgainAMonthAfterAnOverride(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	preimage := ln.Preimage{1}
	pay := op.Pay{Key: "once", Payee: w.payee.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: 1000, FinalDelta: 200}
	shard := w.hub.ShardOf(pay.Hash[:])
	try := func() op.PaymentStatus {
		call := shard.Call(new(pay))
		w.Advance(5 * time.Minute)
		return rig.Answer[op.Payment](w.World, call).Status
	}
	shown := func() op.PaymentStatus { return shard.Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status }
	w.payee.Wire.Cut()
	require.Equal(t, op.PaymentFailed, try())
	old := w.hub.Backup()
	w.Heal()
	require.Equal(t, op.PaymentSucceeded, try())
	w.payee.Stop()
	w.hub.Overrule(old)
	w.Advance(time.Minute)
	require.Equal(t, op.PaymentUnknown, shown())
	w.Sim.Skip(31 * 24 * time.Hour)
	w.hub.Crash()
	openbugs.Expect(t, "unlisted-36", shown() != op.PaymentFailed, "a payment that was made does not read as failed")
}
