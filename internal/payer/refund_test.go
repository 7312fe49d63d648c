package payer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// secondPhone also has the hub split every payment that is larger than small.
func (w *network) secondPhone() *rig.End {
	other := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.Node("other", rig.Options{}))[0].Far
	for _, peer := range w.out {
		w.routes.Graph.SetRoom(peer.Far.ID, small)
	}
	w.began = w.held()
	return other
}

// untag stands for a payee that ignores the tags of parts. It gives each part an onion with none.
func (b *bill) untag(add *lnwire.UpdateAddHTLC) []lnwire.Message {
	payload := onion.Payload{Amount: add.Amount, Expiry: add.Expiry, Payment: &onion.PaymentData{Secret: b.Secret, Total: b.Amount}}
	packet, _, err := onion.Build(curve.NewBatch(), onion.PaymentSize, curve.Scalar{1}, []onion.Hop{{Node: b.Payee, Payload: payload.Encode()}}, b.Hash[:])
	require.NoError(b.w.t, err)
	add.Onion = packet
	return []lnwire.Message{add}
}

// payTogether has both phones pay one invoice. The payee gets the second part of each only after release.
func (w *network) payTogether(other *rig.End, tagged bool) (b *bill, release func()) {
	b, held := w.invoice(w.payee, small*19/10), w.last[1].Out
	release = held.Release
	if !tagged {
		rig.Replace(w.last[0].Out, b.untag)
		release = func() {
			held.Release()
			rig.Replace(held, b.untag)
		}
	}
	held.Hold()
	b.paidBy(w.phone.Node)
	b.paidBy(other.Node)
	return b, release
}

func TestOnlyOneOfTwoPayersInPartsSucceeds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	other := w.secondPhone()
	before := other.View().Local
	b, release := w.payTogether(other, true)
	release()
	w.Advance(2 * time.Minute)
	w.succeeded(b.at(w.phone.Node), price.Fee(b.Amount))
	require.Equal(t, op.PaymentFailed, b.at(other.Node).Status)
	require.Equal(t, before, other.View().Local)
}

func TestThePartsOfTwoPhonesAreNotJoinedBehindATrampoline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.payee, 120_000_000)
	var phones []*rig.End
	for _, name := range []string{"one", "two"} {
		phone := w.Node(name, rig.Options{})
		phones = append(phones, w.Open(w.hub, 1_000_000, 80_000_000, phone, phone)[0].Far)
	}
	// Each phone's first part reaches the payee, and its second is spoilt.
	for _, phone := range phones {
		var sent int
		rig.Replace(phone.Out, func(add *lnwire.UpdateAddHTLC) []lnwire.Message {
			if sent++; sent > 1 {
				add.Onion[len(add.Onion)-1]++
			}
			return []lnwire.Message{add}
		})
		b.paidBy(phone.Node)
	}
	w.settle()
	for _, phone := range phones {
		require.Equal(t, op.PaymentFailed, b.at(phone.Node).Status)
	}
}

func TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away ", away), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{})
			other := w.secondPhone()
			before := w.phone.View().Local + other.View().Local
			b, release := w.payTogether(other, false)
			if away {
				w.phone.Wire.Cut()
			}
			release()
			w.Advance(2 * time.Minute)
			if away {
				w.hub.Crash()
				w.pass(2)
			}
			w.settle()

			require.Equal(t, op.PaymentSucceeded, b.at(w.phone.Node).Status)
			require.Equal(t, op.PaymentSucceeded, b.at(other.Node).Status)
			got := rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received
			require.Equal(t, got+2*price.Fee(b.Amount), before-w.phone.View().Local-other.View().Local)
			require.Less(t, w.earned(), 2*price.Fee(b.Amount))
			sums := w.books(w.hub)
			require.Zero(t, sums[ledger.Gain]+sums[ledger.Loss])
		})
	}
}
