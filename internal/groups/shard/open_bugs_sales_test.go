package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAStrangerHasChannelsOpenedAndKeepsNewUsersOut(t *testing.T) {
	m := newMarket(t)
	for range 30 {
		m.join(m.Key())
		refused := m.invoice(firstAmount)
		m.spoil(refused)
		rig.Equal(m.World, "status", m.pay(m.payer.Node, refused, 91*time.Second).Status, op.PaymentFailed)
	}
	m.join("honest")
	p := m.pay(m.payer.Node, m.invoice(firstAmount), 91*time.Second)
	openbugs.Expect(m.T, "known-22", p.Status == op.PaymentSucceeded, "a new user is paid beside a stranger who never pays", len(m.sold()))
}

func TestOpenBugABumpMakesASaleCostMoreThanItsPrice(t *testing.T) {
	m := newMarket(t)
	m.setRate(5)
	before := m.hubWorth()
	m.succeeds(m.invoice(200_000_000))
	m.setRate(40)
	m.Mine(10)
	m.Must(len(m.Chain.Mempool()) == 0, "the funding has been bumped and mined")
	openbugs.Expect(m.T, "unlisted-15", m.hubWorth() > before, "a sale brings more than it costs", m.hubWorth()-before)
}

func TestAHoldInvoiceKeepsAFirstPaymentUntilItsChannelIsMined(t *testing.T) {
	for _, withheld := range []bool{false, true} {
		m := newMarket(t)
		m.hub.Mute = withheld
		order, preimage := m.order(op.OrderChannel{Amount: firstAmount, FeeLimit: firstAmount}).(*op.ChannelOrder), ln.Preimage{1}
		pay := &op.Pay{Key: m.Key(), Payee: m.phone.ID, Hash: preimage.Hash(), Amount: firstAmount, FinalDelta: 200, Hints: [][]ln.Hop{{order.Hint}}}
		rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: pay.Hash, Amount: firstAmount, Seller: &m.hub.ID, OpeningFee: order.Fee})
		call := m.payer.Call(pay)
		m.Advance(91 * time.Second)
		m.Mine(3)
		rig.Equal(m.World, "whether the channel is unconfirmed", m.phone.Channels()[0].Unconfirmed, withheld)
		if withheld {
			m.phone.Call(&op.CancelInvoice{Hash: pay.Hash})
		} else {
			m.phone.Call(&op.SettleInvoice{Preimage: preimage})
		}
		m.Advance(time.Second)
		rig.Equal(m.World, "whether the payer has paid", rig.Answer[op.Payment](m.World, call).Status == op.PaymentSucceeded, !withheld)
	}
}

func TestOpenBugAHubKeepsAFirstPaymentByWithholdingTheFunding(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	p := m.pay(m.payer.Node, m.invoice(firstAmount), 91*time.Second)
	m.Mine(20)
	openbugs.Expect(m.T, "unlisted-9", p.Status != op.PaymentSucceeded || m.totals().Unconfirmed == 0, "the chain backs a payment that has succeeded", p.Status)
}

func TestOpenBugAQuotedFirstPaymentIsRefusedAfterASteepRise(t *testing.T) {
	m := newMarket(t)
	m.setRate(5)
	pay, before := m.invoice(firstAmount), m.hubWorth()
	m.setRate(50)
	p := m.pay(m.payer.Node, pay, 15*time.Second)
	m.Mine(6)
	openbugs.Expect(t, "manual-18", p.Status == op.PaymentSucceeded, "a quote is honoured until it expires", p.Failure, m.hubWorth()-before)
}
