package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// heldFirst is a first payment for a hold invoice of a phone that is asleep.
type heldFirst struct {
	*harbor
	payer, phone *rig.Node
	wire         *rig.Wire
	preimage     ln.Preimage
	hint         ln.Hop
}

func newHeldFirst(t *testing.T) *heldFirst {
	f := &heldFirst{harbor: &harbor{}, preimage: ln.Preimage{1}}
	f.World, f.hub, f.phones = rig.Star(t, 1, 1, rig.Options{Shards: 3, Sell: &lsps.Terms{MinFee: openingFee, MaxPayment: 10 * firstAmount, MaxUnpaid: 3}})
	f.payer, f.phone = f.phones[0].Node, f.Node("newcomer", rig.Options{})
	f.Fund([]*rig.Node{f.phone}, 1_000_000)
	f.wire = f.Connect(f.phone, f.hub)
	ordering := f.phone.Groups[1].Call(&op.OrderChannel{Peer: f.hub.ID, Amount: firstAmount, FeeLimit: openingFee})
	f.Run()
	f.hint = rig.Answer[op.ChannelOrder](f.World, ordering).Hint
	rig.Ask[op.Invoice](f.phone, &op.AddInvoice{Hash: f.preimage.Hash(), Amount: firstAmount, Seller: &f.hub.ID, OpeningFee: openingFee})
	return f
}

func (f *heldFirst) start() {
	f.wire.Cut()
	f.payer.Call(&op.Pay{Key: f.Key(), Payee: f.phone.ID, Hash: f.preimage.Hash(), Amount: firstAmount, FinalDelta: 200, Hints: [][]ln.Hop{{f.hint}}})
	f.Advance(time.Second)
}

func (f *heldFirst) deliver() {
	f.wire.Connect()
	f.Advance(3 * time.Second)
	require.Equal(f.T, op.InvoiceHeld, rig.Ask[op.Invoice](f.phone, &op.GetInvoice{Hash: f.preimage.Hash()}).Status)
	f.Mine(3)
}

func (f *heldFirst) succeeds() {
	f.Mine(2)
	f.phone.Call(&op.SettleInvoice{Preimage: f.preimage})
	f.Mine(6)
	hash := f.preimage.Hash()
	require.Equal(f.T, op.PaymentSucceeded, f.payer.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Payment).Status)
}

func TestAFirstPaymentThatWentByALostChannelIsBooked(t *testing.T) {
	for _, own := range []bool{false, true} {
		t.Run(fmt.Sprint("the hub's own: ", own), func(t *testing.T) {
			f := newHeldFirst(t)
			if own {
				f.payer = f.hub
			}
			f.start()
			old := f.hub.Backup()
			f.deliver()
			f.hub.Override(old)
			f.Heal()
			f.Advance(time.Minute)
			f.succeeds()
			require.Equal(t, firstAmount, f.export(f.hub).by[ledger.Gain].Amount)
		})
	}
}

// The payer's shard makes the offer again, as a doubtful one. The payee's has lost nothing, but it searches for lost channels.
func TestAFirstPaymentThatAKnownChannelCarriesIsNeitherRefundedNorBookedTwice(t *testing.T) {
	for _, onChain := range []bool{false, true} {
		t.Run(fmt.Sprint("on chain: ", onChain), func(t *testing.T) {
			f := newHeldFirst(t)
			f.hub.Override(f.hub.Backup())
			f.Heal()
			f.phones[0].Out.HoldAt(lnwire.TypeRevokeAndAck)
			f.start()
			old := f.hub.Backup()
			f.phones[0].Out.Release()
			f.deliver()
			require.NotSame(t, f.phones[0].Far.Shard(), f.hub.ShardOf(f.phone.ID[:]))
			f.hub.OverrideOne(f.phones[0].Far.Shard(), old)
			f.Heal()
			f.Advance(time.Minute)
			if onChain {
				f.phone.Call(&op.Close{Channel: f.phone.Channels()[0].Alias, Force: true})
			}
			f.succeeds()
			require.Zero(t, f.export(f.hub).by[ledger.Gain].Amount)
		})
	}
}

func TestARestoredHubBooksTheFeeOfAPaymentThatWasParkedForAChannelWithRoom(t *testing.T) {
	a := newArrival(t, rig.Options{HoldFor: time.Minute}, rig.Options{})
	a.phone.Far.Pay(a.phone, 150_000_000).Succeeds()
	a.pay = a.invoice(a.phone.Node, 120_000_000)
	a.phone.Pay(a.phone.Far, 150_000_000).Succeeds()
	a.phone.Wire.Cut()
	a.send()
	old := a.hub.Backup()
	a.Heal()
	a.Advance(3 * time.Second)
	kept := rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: a.pay.Hash}).FeeKept
	require.Positive(t, kept)

	a.hub.Override(old)
	for range 12 {
		a.Heal()
		a.Advance(10 * time.Second)
		a.Mine(1)
	}
	require.Equal(t, openingFee+kept, a.export(a.hub).by[ledger.OpeningFee].Amount)
}

func TestARestoredHubBooksTheFeeOfAPaymentThatItHadYetToSign(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.pay = a.invoice(a.phone.Node, 120_000_000)
	a.phone.Out.Hold()
	a.phone.Far.Pay(a.phone, 1_000_000) // The hub signs nothing more until the phone has answered this.
	a.payer.Call(a.pay)
	a.Advance(200 * time.Millisecond)
	old := a.hub.Backup()
	a.phone.Out.Release()
	a.Advance(3 * time.Second)
	kept := rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: a.pay.Hash}).FeeKept
	require.Positive(t, kept)

	a.hub.Override(old)
	for range 12 {
		a.Heal()
		a.Advance(10 * time.Second)
		a.Mine(1)
	}
	require.Equal(t, openingFee+kept, a.export(a.hub).by[ledger.OpeningFee].Amount)
}
