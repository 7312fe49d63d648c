package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALostFundingIsPaidBackWithThePaymentsThatWereInFlight(t *testing.T) {
	const amount ln.Msat = 20_000_000
	for _, received := range []bool{false, true} {
		m := newMarket(t)
		m.succeeds(m.invoice(firstAmount))
		end, want := m.Ends(m.phone, m.hub, m.sold()[0].Funding), firstAmount-openingFee
		if received {
			preimage := ln.Preimage{9}
			call := m.payer.Call(m.overSold(amount, m.hub.ID, nil, preimage.Hash()))
			m.Advance(time.Second)
			rig.Ask[op.Channel](m.phone, &op.Close{Channel: end.Alias, Force: true})
			rig.Ask[op.Invoice](m.phone, &op.SettleInvoice{Preimage: preimage})
			m.Advance(time.Second)
			rig.Equal(m.World, "status", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
			m.doubleSpend(1)
			want += amount
		} else {
			p := end.Hold(m.payer, amount)
			m.Advance(time.Second)
			m.doubleSpend(1)
			p.Cancel()
		}
		m.Fund([]*rig.Node{m.hub}, 10*rig.Coin)
		for range 2 {
			m.Advance(3 * time.Minute)
			m.Mine(3)
		}
		open := slices.DeleteFunc(m.phone.Channels(), func(c op.Channel) bool { return c.Status != op.ChannelOpen })
		m.Must(len(open) == 1 && open[0].Local == want, "one channel holds all the money", open)
	}
}

func TestAnInvoiceThatWasPaidOverAFundingWhichIsNeverMinedEndsUnknown(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	pay := m.invoice(firstAmount)
	m.succeeds(pay)
	m.hub.Stop()
	rig.Ask[op.Channel](m.phone, &op.Close{Channel: m.phone.Channels()[0].Alias, Force: true})
	m.Mine(2030)
	rig.Equal(m.World, "the channel", m.phone.Channels()[0].Status, op.ChannelClosed)
	rig.Equal(m.World, "the invoice", rig.Ask[op.Invoice](m.phone, &op.GetInvoice{Hash: pay.Hash}).Status, op.InvoiceUnknown)
}

func TestALightPhoneGivesUpNoFundingOnBlocksThatMayHideIt(t *testing.T) {
	m := newMarket(t)
	m.phone = m.Node("light", rig.Options{Light: true, Watchful: true})
	m.wire = m.Connect(m.phone, m.hub)
	m.Run()
	m.hub.Mute = true
	m.succeeds(m.invoice(firstAmount))
	rig.Ask[op.Channel](m.hub, &op.Close{Channel: m.sold()[0].Alias, Force: true})
	m.phone.Lose(rig.Dead)
	m.phone.Sight()
	m.Advance(10 * time.Minute)
	for range 2030 {
		m.Chain.Mine(m.Now())
	}
	for range 2030 {
		m.phone.Reveal()
		m.Run()
	}
	rig.Equal(m.World, "while it is blind", m.phone.Channels()[0].Status, op.ChannelForceClosing)
	m.phone.See()
	m.Advance(time.Minute)
	m.Mine(1)
	rig.Equal(m.World, "once it sees", m.phone.Channels()[0].Status, op.ChannelClosed)
}

func TestACrashJustBeforeFundingSignedFailsAFirstPaymentAtOnce(t *testing.T) {
	f := newFirstHold(t, true)
	f.wire.Connect()
	f.Run()
	f.wire.From(f.phone).HoldAt(lnwire.TypeFundingSigned)
	f.start()
	rig.Equal(f.World, "the phone's channels", len(f.phone.Channels()), 1)
	f.hub.Crash()
	f.Heal()
	f.Advance(time.Minute)
	rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentFailed)
}
