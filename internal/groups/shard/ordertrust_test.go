package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/invoice"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// paysPlainly reports whether the hub can pay the phone over the channel that it has sold, with no order.
func (m *market) paysPlainly() bool {
	end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
	p := end.Far.Pay(end, 1_000_000)
	m.Advance(time.Minute)
	return rig.Answer[op.Payment](m.World, p.Call).Status == op.PaymentSucceeded
}

func TestAnUnconfirmedChannelThatHasPaidNoOrderPaysNothingElse(t *testing.T) {
	m := newMarket(t)
	probe := m.invoice(firstAmount)
	probe.Hash[0]++
	m.pay(m.payer.Node, probe, 3*time.Second)
	m.hub.Tamper(func(c *channel.Channel) {
		if z := c.Opening.ZeroConf; z != nil {
			z.Owed = 0
		}
	})
	m.Heal()
	m.Advance(time.Minute)
	require.False(t, m.paysPlainly())
	require.Zero(t, m.totals().Local)
	m.Mine(3)
	require.True(t, m.paysPlainly(), "once it has confirmed")
}

func TestAChannelWhoseFundingIsOverduePaysOnlyOrders(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	m.succeeds(m.invoice(firstAmount))
	m.Mine(11)
	require.True(t, m.paysPlainly())
	m.Mine(1)
	require.False(t, m.paysPlainly())
	require.Zero(t, m.phone.Channels()[0].Receivable)
	m.succeeds(m.invoice(firstAmount))
}

func TestOnlyItsSellerKeepsAnInvoicesFee(t *testing.T) {
	other := rig.IDOf("another hub")
	for name, c := range map[string]struct{ stored, ours bool }{
		"another's":             {stored: true},
		"another's in format 7": {},
		"ours in format 7":      {ours: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			pay, preimage, seller := m.invoice(firstAmount), ln.Preimage{7}, other
			if pay.Hash = preimage.Hash(); c.ours {
				seller = m.hub.ID
			}
			add := &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Secret: pay.Secret, Amount: pay.Amount, OpeningFee: openingFee}
			if c.stored {
				add.Seller = &seller
			} else {
				ring := keys.NewRing([32]byte{1})
				written := invoice.Invoice{
					Network: "bcrt", Payee: ring.NodeID(), Hash: pay.Hash, Secret: pay.Secret, Created: m.Now(), Expiry: time.Hour, FinalDelta: 200,
					Hints: [][]ln.Hop{{{Node: seller, Channel: 1}}}, Features: invoice.OwnFeatures(false),
				}
				var err error
				add.Text, err = written.Encode(ring.NodeKey())
				require.NoError(t, err)
			}
			rig.Ask[op.Invoice](m.phone, add)
			m.pay(m.payer.Node, pay, 3*time.Second)
			require.Equal(t, c.ours, m.totals().Local > 0)
		})
	}
}

func TestAPaymentThatIsHeldPastTheFundingsTimeIsNotSettled(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	m.succeeds(m.invoice(firstAmount))
	end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
	held := end.Far.Hold(end, 1_000_000)
	m.Advance(time.Second)
	m.Mine(12)
	require.Equal(t, op.Unavailable, rig.Ask[op.Error](m.phone, &op.SettleInvoice{Preimage: held.Preimage}).Code)
}

func TestAFundingWithoutTheChannelsOutputEndsItAndItsHeldPayments(t *testing.T) {
	for _, index := range []uint32{1, 50} {
		m := newMarket(t)
		m.succeeds(m.invoice(firstAmount))
		end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
		held := end.Far.Hold(end, 1_000_000)
		m.Advance(time.Second)
		m.phone.Tamper(func(c *channel.Channel) { c.Funding.OutPoint.Index = index })
		m.Mine(1)
		require.Equal(t, op.ChannelForceClosing, m.phone.Channels()[0].Status)
		require.Equal(t, op.InvoiceCancelled, rig.Ask[op.Invoice](m.phone, &op.GetInvoice{Hash: held.Preimage.Hash()}).Status)
	}
}

func TestAHubPrefersAConfirmedChannelToAnOverdueOne(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	m.Mine(3)
	small := m.sold()[0]
	m.hub.Mute = true
	large := m.invoice(400_000_000)
	preimage := ln.Preimage{7}
	large.Hash = preimage.Hash()
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: large.Hash, Secret: large.Secret, Amount: large.Amount, Seller: &m.hub.ID, OpeningFee: large.Amount / 100})
	m.payer.Call(large)
	m.Advance(3 * time.Second)
	m.phone.Call(&op.SettleInvoice{Preimage: preimage})
	m.Advance(time.Second)
	m.Mine(13)
	require.Len(t, m.sold(), 2)
	for _, c := range m.sold() {
		paid := m.payer.Pay(m.Ends(m.phone, m.hub, c.Funding), 1_000_000)
		m.Advance(time.Second)
		paid.Succeeds()
	}
	require.Equal(t, small.Remote+2_000_000, m.Ends(m.phone, m.hub, small.Funding).View().Local)
}

func TestAWalletThatHasArchivedALostChannelTakesItsRepayment(t *testing.T) {
	m := newMarket(t)
	m.phone = m.Node("strict", rig.Options{Accept: channel.Acceptance{NoOpens: true}})
	m.wire = m.Connect(m.phone, m.hub)
	m.succeeds(m.invoice(firstAmount))
	m.wire.From(m.hub).HoldAt(lnwire.TypeOpenChannel)
	m.doubleSpend(1)
	m.Fund([]*rig.Node{m.hub}, 10*rig.Coin)
	m.wire.Cut()
	m.Mine(2200)
	require.Equal(t, op.ChannelClosed, m.phone.Channels()[0].Status)
	m.Heal()
	m.Advance(3 * time.Minute)
	m.Mine(3)
	require.Equal(t, firstAmount-openingFee, m.totals().Local)
}
