package payer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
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
	b = w.invoice(w.payee, small*19/10)
	return b, w.payBoth(b, other, tagged)
}

func (w *network) payBoth(b *bill, other *rig.End, tagged bool) (release func()) {
	held := w.last[1].Out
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
	return release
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
			require.Equal(t, got, 2*b.Amount-b.at(w.phone.Node).Undelivered-b.at(other.Node).Undelivered)
			require.Equal(t, got, 2*b.Amount-b.at(w.phone.Node).Refunded-b.at(other.Node).Refunded)
			require.Less(t, w.earned(), 2*price.Fee(b.Amount))
			sums := w.books(w.hub)
			require.Zero(t, sums[ledger.Gain]+sums[ledger.Loss])
		})
	}
}

func TestARefundOutlastsItsPayersChannel(t *testing.T) {
	t.Parallel()
	for name, closedFirst := range map[string]bool{"closed before the payee claims": true, "closed while the refund waits": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{})
			b, release := w.payTogether(w.secondPhone(), false)
			w.phone.Wire.Cut()
			steps := []func(){release, func() { w.hub.Call(&op.Close{Channel: w.phone.Far.Alias, Force: true}) }}
			if closedFirst {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
				w.Advance(5 * time.Second)
			}
			w.pass(10)
			w.hub.Crash()
			w.settle()
			require.Equal(t, op.PaymentSucceeded, b.at(w.phone.Node).Status)

			later := w.Open(w.hub, rig.Capacity, 0, w.phone.Node)[0].Far
			w.pass(3)
			require.Equal(t, b.Amount/2, later.View().Local)
		})
	}
}

func TestALoneHubThatRestartsStillRefunds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
	other := w.secondPhone()
	before := w.phone.View().Local + other.View().Local
	b := w.holdInvoice(small * 19 / 10)
	release := w.payBoth(b, other, false)
	release()
	w.Advance(2 * time.Second)
	w.hub.Crash()
	w.Heal()
	w.Advance(5 * time.Second)
	b.accept()
	w.settle()
	w.pass(2)

	got := rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received
	require.Equal(t, b.Amount, got)
	require.Equal(t, op.PaymentSucceeded, b.at(w.phone.Node).Status)
	require.Equal(t, op.PaymentSucceeded, b.at(other.Node).Status)
	require.Equal(t, got+2*price.Fee(b.Amount), before-w.phone.View().Local-other.View().Local)
}

func TestAPayerIsToldHowMuchItsOwnPartsDelivered(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.secondPhone()
	b, held := w.invoice(w.payee, small*19/10), w.last[1].Out
	rig.Replace(w.last[0].Out, b.untag)
	held.Hold()
	b.paidBy(w.hub)
	b.paidBy(w.phone.Node)
	held.Release()
	rig.Replace(held, b.untag)
	w.settle()
	w.hub.Crash()

	own := b.at(w.hub)
	require.Equal(t, op.PaymentSucceeded, own.Status)
	require.Equal(t, b.Amount/2, own.Undelivered)
	require.Zero(t, own.Refunded)
}

// The backup has one part paid and the other open. Only the lost state saw that one paid too.
func TestARestoredHubRefundsNoPartThatItsLostStateHasPaid(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
	w.secondPhone()
	b := w.holdInvoice(small * 19 / 10)
	b.paidBy(w.phone.Node)
	w.out[1].Far.Out.Hold()
	b.accept()
	w.Advance(15 * time.Second)
	require.Equal(t, op.PaymentSucceeded, b.at(w.phone.Node).Status)
	backup := w.hub.Backup()
	w.out[1].Far.Out.Release()
	w.Advance(15 * time.Second)

	w.hub.Restore(backup)
	w.settle()
	w.hub.Recover()
	for range 40 {
		w.Heal()
		w.Mine(25)
		w.Advance(20 * time.Second)
	}
	later := w.Open(w.hub, rig.Capacity, 0, w.phone.Node)[0].Far
	w.pass(3)
	for _, g := range w.hub.Groups {
		require.Empty(t, append(g.Keys(keyspace.Relays), g.Keys(keyspace.PaymentParts)...), "the relay has ended, and no refund waits")
	}
	require.Zero(t, later.View().Local)
	require.Zero(t, b.at(w.phone.Node).Undelivered)
}
