package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// A restored hub cannot tell a part that a close has refunded from one that its lost state has paid.
func TestOpenBugARestoredHubKeepsAPartThatComesBackByAClose(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
	other := w.secondPhone()
	b := w.holdInvoice(small * 19 / 10)
	release := w.payBoth(b, other, false)
	absent := w.out[1]
	absent.Wire.Cut()
	release()
	w.Advance(2 * time.Second)
	w.hub.RollBack(w.hub.Backup())
	for _, e := range []*rig.End{w.phone, other, w.out[0]} {
		e.Wire.Connect()
	}
	w.hub.Recover()
	b.accept()
	w.Advance(5 * time.Second)
	absent.Far.Call(&op.Close{Channel: absent.Far.Alias, Force: true})
	w.pass(3)
	for range 24 {
		w.Heal()
		w.Mine(25)
		w.Advance(20 * time.Second)
	}
	for _, g := range w.hub.Groups {
		require.Empty(t, append(g.Keys(keyspace.Relays), g.Keys(keyspace.PaymentParts)...), "the relays have ended, and no refund waits")
	}
	first, second := b.at(w.phone.Node), b.at(other.Node)
	require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentSucceeded}, []op.PaymentStatus{first.Status, second.Status})
	got := rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received
	require.Equal(t, b.Amount, got)
	openbugs.ExpectOver(t, "recorder-1", 2*b.Amount-got-first.Refunded-second.Refunded, 0, b.Amount, "a hub refunds what the payee has not taken")
}
