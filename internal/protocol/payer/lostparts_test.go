package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/network/route"
)

// relayedAfterABackup has a backup in which a relay has yet to reach the first routing peer, its only way. meanwhile may
// change that peer's channels. The hub is restored while the payee holds the payment.
func (w *network) relayedAfterABackup(amount ln.Msat, meanwhile func()) *bill {
	w.out[1].Wire.Cut()
	w.routes.Graph.SetRoom(w.out[1].Far.ID, 0)
	b := w.holdInvoice(amount)
	w.out[0].Wire.Cut()
	b.begin(w.phone.Node)
	w.Advance(100 * time.Millisecond)
	disk := w.hub.Backup()
	w.out[0].Wire.Connect()
	meanwhile()
	w.Advance(10 * time.Second)
	require.Equal(w.t, op.InvoiceHeld, b.status())
	w.hub.RollBack(disk)
	w.hub.Recover()
	w.settle()
	w.pass(20)
	b.accept()
	w.pass(10)
	return b
}

func TestARestoredHubCollectsARelayThatWentByAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	b := w.relayedAfterABackup(small, func() {
		old := w.out[0]
		rig.Replace(old.Far.Out, func(*lnwire.ChannelReestablish) []lnwire.Message { return nil })
		w.Open(old.Far.Node, rig.Capacity, rig.Half.Msat(), w.hub)
	})
	w.succeeded(b.awaitEnd(w.phone.Node), price.Fee(small))
	w.pass(1200)
	w.books(w.hub)
}

func TestARelayThatWentByTwoChannelsOfOnePeerIsBookedOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	w.Open(w.out[0].Far.Node, rig.Capacity, rig.Half.Msat(), w.hub)
	w.routes.Graph.SetRoom(w.out[0].Far.ID, 2*large)
	w.routes.edit = func(q *route.Query, _ []route.Path) []route.Path {
		half := *q
		half.Amount /= 2
		paths, _ := w.routes.Graph.Find(&half, w.Now())
		return append(paths, paths...)
	}
	b := w.relayedAfterABackup(large, func() {})
	w.succeeded(b.awaitEnd(w.phone.Node), price.Fee(large))
	w.pass(1200)
	w.books(w.hub)
}

// restartedBesideAnAbsentPeer has a payment held through the first routing peer, and restarts the hub while the second is away.
func (w *network) restartedBesideAnAbsentPeer(from *rig.Node) *bill {
	w.out[1].Wire.Cut()
	w.routes.Graph.SetRoom(w.out[1].Far.ID, 0)
	b := w.holdInvoice(small)
	b.begin(from)
	w.Advance(10 * time.Second)
	require.Equal(w.t, op.InvoiceHeld, b.status())
	w.hub.Crash()
	w.out[0].Wire.Connect()
	w.phone.Wire.Connect()
	w.Advance(10 * time.Second)
	return b
}

func TestAPaidRelayIsRecordedOnceWhileAnotherRoutingPeerIsAway(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	b := w.restartedBesideAnAbsentPeer(w.phone.Node)
	b.accept()
	w.pass(2)
	var earned ln.Msat
	summary, err := books.Export(source{w.hub}, func(e *ledger.Entry) error {
		if e.Kind == ledger.Forwarding {
			earned += e.Channels
		}
		return nil
	})
	require.NoError(t, err)
	require.True(t, summary.Reconciled())
	require.Positive(t, earned)
	w.hub.Crash()
	w.settle()
	w.pass(2)
	require.Equal(t, earned, w.books(w.hub)[ledger.Forwarding])
}

func TestAPaymentThatAnAbsentPeerKeepsInDoubtIsUnknownFromItsHorizon(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	b := w.restartedBesideAnAbsentPeer(w.hub)
	b.cancel()
	w.Mine(2100)
	require.Equal(t, op.PaymentUnknown, b.at(w.hub).Status)
	w.settle()
	w.pass(2)
	require.Equal(t, op.PaymentFailed, b.at(w.hub).Status)
}

func TestOpenBugARelayWaitsForAnAbsentRoutingPeerAfterARestart(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	b := w.restartedBesideAnAbsentPeer(w.phone.Node)
	b.cancel()
	w.Mine(12)
	status := b.at(w.phone.Node).Status
	w.settle()
	w.pass(2)
	require.Equal(t, op.PaymentFailed, b.at(w.phone.Node).Status)
	openbugs.Expect(t, "unlisted-43", status == op.PaymentFailed, "a payment that its payee has refused fails", status)
}
