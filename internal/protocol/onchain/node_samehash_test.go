package onchain_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// collectsARetry has one attempt at an invoice fail, and the payee claim a second on chain from a restored hub.
func collectsARetry(t *testing.T, backupHasFirst, terms bool) bool {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	second := w.anotherPayer("second")
	p := &rig.Payment{Preimage: sha256.Sum256([]byte("retried"))}
	hash := p.Preimage.Hash()
	rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: hash, Secret: sha256.Sum256(p.Preimage[1:]), Amount: stake.Msat()})
	old := w.hub.Backup()

	// The first attempt lacks the invoice's secret.
	w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.payer.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: hash, Amount: stake.Msat(), Channel: w.payer.Alias, FinalDelta: 200, Hints: [][]ln.Hop{{w.payee.Hint()}},
	})
	w.Advance(time.Second)
	require.Equal(t, 1, w.payee.Far.View().HTLCs)
	if backupHasFirst {
		old = w.hub.Backup()
	}
	w.payee.Out.Release()
	w.Advance(time.Second)
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))

	w.payAgain(second, p, stake)
	w.hub.RestoreCopy(old)
	w.payee.Call(&op.SettleInvoice{Preimage: p.Preimage})
	w.Run()
	if terms {
		w.Heal()
	} else {
		rig.Replace(w.payee.Out, func(*lnwire.PaidHTLCs) []lnwire.Message { return nil })
		for _, e := range append(w.phones(), second) {
			e.Wire.Connect()
		}
	}
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	return w.status(second, p) == op.PaymentSucceeded
}

func TestARestoredHubCollectsTheRetryOfAForwardInItsBackup(t *testing.T) {
	t.Parallel()
	for _, terms := range []bool{true, false} {
		require.True(t, collectsARetry(t, false, terms))
		require.True(t, collectsARetry(t, true, terms), "with the terms: %v", terms)
	}
}

// sleepingPayee has a hold invoice whose payee is offline, on a hub that keeps payments waiting for it.
func sleepingPayee(t *testing.T, hub rig.Options) (w *town, second *rig.End, p *rig.Payment) {
	hub.HoldFor = 20 * time.Second
	w = newTownWith(t, hub, rig.Options{})
	second, p = w.anotherPayer("second"), &rig.Payment{Preimage: sha256.Sum256([]byte("twice"))}
	rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: p.Preimage.Hash(), Secret: sha256.Sum256(p.Preimage[1:]), Amount: stake.Msat()})
	w.payee.Wire.Cut()
	w.Run()
	return w, second, p
}

func (w *town) settleHeld(p *rig.Payment) {
	w.Advance(3 * time.Second)
	w.payee.Call(&op.SettleInvoice{Preimage: p.Preimage})
	w.Advance(time.Minute)
	require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
}

func TestARestoredHubCollectsFromOneOfTwoWaitingPayers(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		w, second, p := sleepingPayee(t, rig.Options{Alone: true})
		for _, e := range []*rig.End{w.payer, second} {
			w.payAgain(e, p, stake)
			e.Wire.Cut()
		}
		old := w.hub.Backup()
		w.payee.Wire.Connect()
		w.settleHeld(p)
		restore(w.hub, old)
		w.Heal()
		w.Mine(320 + 2*w.window())
		require.ElementsMatch(t, []op.PaymentStatus{op.PaymentFailed, op.PaymentSucceeded}, []op.PaymentStatus{w.status(w.payer, p), w.status(second, p)})
		rows := w.exported(w.payer.Far)
		require.Zero(t, rows[ledger.Loss])
		require.Zero(t, rows[ledger.Gain])
	})
}

func TestARestoredHubCollectsTheRetryOfAForwardThatWasWaiting(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		for _, first := range []ln.Sat{stake, stake + stake/2} {
			w, second, p := sleepingPayee(t, rig.Options{Alone: true})
			w.payAgain(w.payer, p, first)
			old := w.hub.Backup()
			w.Advance(2 * time.Minute)
			require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
			w.payee.Wire.Connect()
			w.payAgain(second, p, stake)
			second.Wire.Cut()
			w.settleHeld(p)
			restore(w.hub, old)
			w.Heal()
			w.Mine(320 + 2*w.window())
			require.Equal(t, op.PaymentSucceeded, w.status(second, p))
			require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
		}
	})
}

func TestAPreimageThatComesWithThePayersRevocationIsUsed(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} {
		w := newTown(t)
		payer := w.payer
		for n := 0; payer.Far.Shard() != w.payee.Far.Shard(); n++ {
			payer = w.anotherPayer(fmt.Sprint("payer", n))
		}
		payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
		p := payer.Hold(w.payee, stake.Msat())
		w.Run()
		old := w.hub.Backup()
		payer.Out.Release()
		w.Run()
		payer.Wire.Cut()
		w.settleHeld(p)

		w.hub.Override(old)
		payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
		w.payee.Out.HoldAt(lnwire.TypePaidHTLCs)
		payer.Wire.Connect()
		w.payee.Wire.Connect()
		w.Run()
		for _, lane := range []*rig.Lane{w.payee.Out, payer.Out} {
			lane.Slip(lane.Take()...)
			lane.Release()
			if !together {
				w.Run()
			}
		}
		w.Advance(time.Minute)
		require.Equal(t, op.PaymentSucceeded, w.status(payer, p))
		w.Mine(320 + 2*w.window())
		rows := w.exported(payer.Far)
		require.Zero(t, rows[ledger.Loss])
		require.Zero(t, rows[ledger.Gain])
	}
}
