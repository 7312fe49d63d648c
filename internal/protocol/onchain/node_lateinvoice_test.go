package onchain_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// retryLateInvoice restores the payer, and repeats a payment whose payee's clock is ahead.
func (w *town) retryLateInvoice(old rig.Disk, p *rig.Payment, ahead, after time.Duration) op.PaymentStatus {
	pay := *p.Request.(*op.Pay)
	pay.Issued = w.Now().Add(ahead).Unix()
	w.payer.RollBack(old)
	w.payer.Recover()
	w.Heal()
	w.Sim.Skip(after)
	return rig.Ask[op.Payment](w.payer.Node, &pay).Status
}

func TestARetryOfAPaymentThatThePeerNamesIsUnknownWhateverItsInvoicesDate(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p, _ := w.hold(stake)
	require.Equal(t, op.PaymentUnknown, w.retryLateInvoice(old, p, 10*time.Hour, time.Minute))
	p.Settle()
	w.Mine(20)
	require.NotEqual(t, op.PaymentFailed, w.status(w.payer, p))
}

func TestARetryOfAFinishedPaymentIsUnknownIfItsPayeesClockIsALittleAhead(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	require.Equal(t, op.PaymentUnknown, w.retryLateInvoice(old, p, 10*time.Minute, time.Minute))
}

func TestAnInvoiceFromJustAfterARestoreCanBeTriedAgain(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payer.RollBack(w.payer.Backup())
	w.payer.Recover()
	w.Heal()
	w.Sim.Skip(time.Minute)
	preimage := ln.Preimage{1}
	pay := op.Pay{
		Key: "first", Payee: w.payee.ID, Hash: preimage.Hash(), Amount: 1000, FinalDelta: 200, Hints: [][]ln.Hop{{w.payee.Hint()}}, Issued: w.Now().Unix(),
	}
	rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Amount: pay.Amount})
	require.Equal(t, op.PaymentUnknown, rig.Ask[op.Payment](w.payer.Node, new(pay)).Status)
	w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node)
	pay.Key = "second"
	call := w.payer.Call(&pay)
	w.Advance(time.Second)
	require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](w.World, call).Status)
}

func TestARetryOfAFinishedPaymentIsUnknownWhileItsInvoiceIsDatedInTheFuture(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	require.Equal(t, op.PaymentUnknown, w.retryLateInvoice(old, p, 10*time.Hour, time.Minute))
}

func TestARetryThatAPayeeInAnotherTimeZoneRefusesIsUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	w.payer.RollBack(old)
	w.payer.Recover()
	w.Heal()
	w.Sim.Skip(2 * time.Hour)
	w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node)
	w.Heal()
	pay := *p.Request.(*op.Pay)
	pay.Issued, pay.Channel = w.Now().Add(-time.Hour).Unix(), 0
	call := w.payer.Call(&pay)
	w.Advance(time.Second)
	require.Equal(t, op.PaymentUnknown, rig.Answer[op.Payment](w.World, call).Status)
}

// By then the invoice has the bytes of a new one. A retry that names its history is refused before it gets here.
func TestARetryWithNoHistoryIsUnknownThoughItsPayeesClockIsOverADayAhead(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	p.Request.(*op.Pay).NoHistory = true
	require.Equal(t, op.PaymentUnknown, w.retryLateInvoice(old, p, 30*time.Hour, 30*time.Hour))

	fresh := *p.Request.(*op.Pay)
	fresh.Keysend = nil
	fails := func(key string, noHistory bool) {
		fresh.Key, fresh.Hash, fresh.Issued, fresh.NoHistory = key, sha256.Sum256([]byte(key)), w.Now().Unix(), noHistory
		require.Equal(t, op.PaymentFailed, rig.Ask[op.Payment](w.payer.Node, new(fresh)).Status, key)
	}
	fails("with a history", false)
	w.payer.Shard().Ask(&op.Recover{RetriesEnded: true})
	fails("after the retries", true)
}

func TestARetryOfAFinishedPaymentIsUnknownOnceItsLateInvoiceHasExpired(t *testing.T) {
	t.Parallel()
	for _, triedOffline := range []bool{false, true} {
		w := newPhoneTown(t)
		old := w.payer.Backup()
		p := w.payer.Pay(w.payee, stake.Msat())
		p.Succeeds()
		w.Run()
		pay := *p.Request.(*op.Pay)
		pay.Issued, pay.Channel = w.Now().Add(30*time.Second).Unix(), 0
		w.payer.RollBack(old)
		w.payer.Recover()
		w.Sim.Skip(time.Minute)
		w.Heal()
		if triedOffline {
			w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node)[0].Wire.Cut()
			call := w.payer.Call(new(pay))
			w.Advance(time.Minute)
			require.Equal(t, op.PeerOffline, rig.Answer[op.Payment](w.World, call).Failure.Code)
		}
		expired := func() any {
			return w.payer.ShardOf(pay.Hash[:]).Ask(&op.Keyed{Request: new(pay), Refusal: op.BadField("invoice", "expired")})
		}
		require.IsType(t, &op.Payment{}, expired())
		require.Equal(t, op.PaymentUnknown, w.status(w.payer, p))

		w.Sim.Skip(time.Hour)
		pay.Hash, pay.Issued = ln.Hash{1}, w.Now().Unix()
		require.Equal(t, op.Invalid, expired().(*op.Refused).Error.Code)
	}
}

// lateInvoiceFromTheSeed returns the status of a payment that is repeated after such a restore, with an invoice from a very fast clock.
func lateInvoiceFromTheSeed(t *testing.T, inApp bool) op.PaymentStatus {
	w := newTownOf(t, rig.Options{Alone: true, InApp: inApp})
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	pay := *p.Request.(*op.Pay)
	pay.Issued, pay.NoHistory, pay.Channel = w.Now().Add(30*time.Hour).Unix(), true, 0
	w.payer.RestoreSeed(1)
	w.Heal()
	w.Mine(10)
	w.Sim.Skip(30 * time.Hour)
	w.Mine(1)
	return rig.Ask[op.Payment](w.payer.Node, &pay).Status
}

func TestAServerFromItsSeedCallsNoLateInvoiceFailed(t *testing.T) {
	t.Parallel()
	require.Equal(t, op.PaymentUnknown, lateInvoiceFromTheSeed(t, false))
}

func TestOpenBugAWalletFromItsSeedCallsALateInvoiceFailed(t *testing.T) {
	t.Parallel()
	status := lateInvoiceFromTheSeed(t, true)
	openbugs.Expect(t, "dates-1", status != op.PaymentFailed, "a payment that was made does not read as failed", status)
}
