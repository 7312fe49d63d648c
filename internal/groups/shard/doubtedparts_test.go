package shard_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// firstHold is a first payment for a hold invoice, to a phone that is asleep.
type firstHold struct {
	*market
	request  *op.Pay
	preimage ln.Preimage
}

func newFirstHold(t *testing.T, alone bool) *firstHold {
	terms := &lsps.Terms{MinFee: openingFee, FeePPM: 10_000, MaxPayment: 500_000_000, Spare: 200_000, MaxUnpaid: 10}
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 2, Sell: terms, Alone: alone})
	f := &firstHold{market: &market{World: w, hub: hub, payer: phones[0]}, preimage: sha256.Sum256([]byte("held"))}
	f.join("newcomer")
	w.Fund([]*rig.Node{f.phone}, 1_000_000)
	order := f.order(op.OrderChannel{Amount: firstAmount, FeeLimit: firstAmount}).(*op.ChannelOrder)
	f.request = &op.Pay{Key: "first", Payee: f.phone.ID, Hash: f.preimage.Hash(), Amount: firstAmount, Secret: [32]byte{1}, FinalDelta: 200, Hints: [][]ln.Hop{{order.Hint}}}
	rig.Ask[op.Invoice](f.phone, &op.AddInvoice{Hash: f.request.Hash, Secret: f.request.Secret, Amount: firstAmount, Seller: &f.hub.ID, OpeningFee: order.Fee})
	f.wire.Cut()
	return f
}

func (f *firstHold) start() {
	f.payer.Call(f.request)
	f.Advance(time.Second)
}

func (f *firstHold) payment() *op.Payment {
	call := f.payer.ShardOf(f.request.Hash[:]).Call(&op.GetPayment{Hash: f.request.Hash})
	f.Run()
	return rig.Answer[op.Payment](f.World, call)
}

func (f *firstHold) invoiceIs(want op.InvoiceStatus) {
	f.T.Helper()
	rig.Equal(f.World, "the invoice", f.phone.ShardOf(f.request.Hash[:]).Ask(&op.GetInvoice{Hash: f.request.Hash}).(*op.Invoice).Status, want)
}

func (f *firstHold) deliver() {
	f.wire.Connect()
	f.Advance(3 * time.Second)
	f.invoiceIs(op.InvoiceHeld)
	f.Mine(3)
}

func (f *firstHold) claim() {
	f.Mine(2)
	f.phone.Call(&op.SettleInvoice{Preimage: f.preimage})
	f.Mine(6)
	f.invoiceIs(op.InvoicePaid)
}

func TestARestoredHubRefundsNoFirstPaymentThatItMayHavePassedOn(t *testing.T) {
	for name, c := range map[string]struct {
		alone, lockedIn bool
		restore         func(*rig.Node, rig.Disk)
	}{
		"a copy":                    {true, true, (*rig.Node).RestoreCopy},
		"a snapshot":                {true, true, (*rig.Node).Restore},
		"an override":               {false, true, (*rig.Node).Override},
		"a copy before the lock-in": {true, false, (*rig.Node).RestoreCopy},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirstHold(t, c.alone)
			if !c.lockedIn {
				f.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			}
			f.start()
			old := f.hub.Backup()
			f.payer.Out.Release()
			f.deliver()
			c.restore(f.hub, old)
			f.payer.Wire.Connect()
			f.Advance(5 * time.Minute)
			f.hub.Crash()
			f.Heal()
			f.Advance(time.Minute)
			rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentPending)
			f.claim()
			rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentSucceeded)
		})
	}
}

func TestARestoredHubRefundsNoFirstPaymentWhoseChannelHasClosedMeanwhile(t *testing.T) {
	f := newFirstHold(t, true)
	f.start()
	old := f.hub.Backup()
	f.deliver()
	f.hub.Stop()
	f.phone.Call(&op.Close{Channel: f.phone.Channels()[0].Alias, Force: true})
	f.Mine(5)
	f.hub.Restore(old)
	f.Heal()
	f.Advance(time.Minute)
	rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentPending)
	f.claim()
	rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentSucceeded)
}

func TestARestoredHubPassesOnNoFirstPaymentThatItMayHaveRefunded(t *testing.T) {
	f := newFirstHold(t, true)
	f.start()
	old := f.hub.Backup()
	f.hub.Restore(old)
	f.wire.Connect()
	f.Advance(5 * time.Second)
	f.invoiceIs(op.InvoiceOpen)
}

func TestADoubtedFirstPaymentEndsOnACurrentDisk(t *testing.T) {
	restarted := func(t *testing.T) *firstHold {
		f := newFirstHold(t, true)
		f.start()
		f.hub.Crash()
		f.payer.Wire.Connect()
		f.Advance(time.Second)
		return f
	}
	t.Run("as soon as its payee is back, and can be repeated", func(t *testing.T) {
		f := restarted(t)
		f.wire.Connect()
		f.Advance(time.Second)
		rig.Equal(f.World, "the failure", f.payment().Failure.Code, op.PeerOffline)
		f.start()
		f.Advance(2 * time.Second)
		f.phone.Call(&op.SettleInvoice{Preimage: f.preimage})
		f.Advance(3 * time.Second)
		f.paidOnce()
	})
	t.Run("and in time if it is not", func(t *testing.T) {
		f := restarted(t)
		wakes := len(rig.Events[op.Wake](f.hub))
		f.Mine(int(rig.Last[*lnwire.UpdateAddHTLC](f.payer.Out).Expiry) - 50 - int(f.Chain.Tip().Height))
		f.Must(len(rig.Events[op.Wake](f.hub)) > wakes, "the payee is woken")
		rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentFailed)
		f.payer.Agree(0)
	})
}

func TestARestoredHubCollectsAFirstPaymentWhosePayerIsBackAfterTheClaim(t *testing.T) {
	for name, restore := range map[string]func(*rig.Node, rig.Disk){
		"a copy": (*rig.Node).RestoreCopy, "a snapshot": (*rig.Node).Restore, "an override": (*rig.Node).Override,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirstHold(t, name != "an override")
			f.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			f.start()
			old := f.hub.Backup()
			f.payer.Out.Release()
			f.deliver()
			restore(f.hub, old)
			f.wire.Connect()
			f.Advance(time.Minute)
			f.claim()
			f.hub.Crash()
			f.payer.Wire.Connect()
			f.Advance(time.Minute)
			rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentSucceeded)
		})
	}
}

func TestALoneHubThatIsStoppedRefusesAFirstPaymentThatWaits(t *testing.T) {
	for name, before := range map[string]bool{"it came before the notice": true, "it came after": false} {
		t.Run(name, func(t *testing.T) {
			f := newFirstHold(t, true)
			if before {
				f.start()
			}
			for _, shard := range f.hub.Groups[1:] {
				shard.Call(&op.EndHolds{})
			}
			f.Run()
			if !before {
				f.start()
			}
			f.hub.Crash()
			f.payer.Wire.Connect()
			f.Advance(time.Minute)
			rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentFailed)
		})
	}
}

func TestARestoredHubCollectsAForgottenFirstPaymentWhateverItsFee(t *testing.T) {
	for name, c := range map[string]struct {
		amount           ln.Msat
		perVByte         float64
		unpaid, salesOff bool
	}{
		"a fifth":                                   {5 * openingFee, 1, false, false},
		"priced in a spike":                         {firstAmount, 50, false, false},
		"for a channel that was unpaid":             {firstAmount, 50, true, false},
		"with default settings, which sell nothing": {5 * openingFee, 1, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			calm := m.Chain.FeeRate()
			m.Chain.SetFeeRate(max(calm, ln.SatPerVByte(c.perVByte)))
			pay := m.invoice(c.amount)
			if c.unpaid {
				refused := m.invoice(c.amount)
				refused.Secret[0]++
				m.agreeToAnyOpening()
				m.pay(m.payer.Node, refused, 3*time.Second)
				rig.Equal(m.World, "channels", len(m.sold()), 1)
			}
			old := m.hub.Backup()
			m.payer.Far.Out.HoldAt(lnwire.TypeUpdateFulfillHTLC)
			m.wire.From(m.phone).HoldAt(lnwire.TypeUpdateFulfillHTLC)
			call := m.payer.Call(pay)
			m.Advance(3 * time.Second)
			m.Mine(3)
			m.Chain.SetFeeRate(calm)
			if c.salesOff {
				m.hub.StopSelling()
			}
			m.hub.Override(old)
			for range 12 {
				m.Heal()
				m.Advance(10 * time.Second)
				m.Mine(1)
			}
			rig.Equal(m.World, "the payment", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
		})
	}
}

func TestTheClaimOfAKnownHTLCCollectsNoDoubtedPayment(t *testing.T) {
	f := newFirstHold(t, true)
	second := f.Open(f.hub, rig.Capacity, rig.Half.Msat(), f.Node("second", rig.Options{}))[0].Far
	f.start()
	f.deliver()
	f.wire.Cut()
	second.Call(new(*f.request))
	f.Advance(time.Second)
	f.hub.Crash()
	f.payer.Wire.Connect()
	second.Wire.Connect()
	f.phone.Call(&op.Close{Channel: f.phone.Channels()[0].Alias, Force: true})
	f.claim()
	rig.Equal(f.World, "the first payment", f.payment().Status, op.PaymentSucceeded)
	f.Mine(400)
	f.payer = second
	rig.Equal(f.World, "the second", f.payment().Status, op.PaymentFailed)
}
