package shard_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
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
	m.spoil(probe)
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

// overSold returns a payment of an invoice that names the sold channel, orders nothing and trusts a peer.
func (m *market) overSold(amount ln.Msat, trusted ln.NodeID, preimage *ln.Preimage, hash ln.Hash) *op.Pay {
	pay := &op.Pay{Key: m.Key(), Payee: m.phone.ID, Hash: hash, Amount: amount, FinalDelta: 200, Hints: [][]ln.Hop{{m.phone.Channels()[0].Hint}}}
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: hash, Preimage: preimage, Amount: amount, Seller: &trusted})
	return pay
}

func (m *market) paysTrusting(amount ln.Msat, trusted ln.NodeID) bool {
	preimage := ln.Preimage(sha256.Sum256([]byte(m.Key())))
	return m.pay(m.payer.Node, m.overSold(amount, trusted, &preimage, preimage.Hash()), 3*time.Second).Status == op.PaymentSucceeded
}

func (m *market) paysOnTrust(amount ln.Msat) bool { return m.paysTrusting(amount, m.hub.ID) }

// holdsOnTrust returns the preimage of a payment that the phone holds in the sold channel.
func (m *market) holdsOnTrust() ln.Preimage {
	preimage := ln.Preimage{9}
	m.payer.Call(m.overSold(1_000_000, m.hub.ID, nil, preimage.Hash()))
	m.Advance(3 * time.Second)
	rig.Equal(m.World, "the invoice", m.status(preimage.Hash()), op.InvoiceHeld)
	return preimage
}

func TestEachInvoiceConsentsToAnUnconfirmedChannel(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	for range 3 {
		require.False(t, m.paysPlainly())
		require.False(t, m.paysTrusting(1_000_000, rig.IDOf("another hub")))
		require.True(t, m.paysOnTrust(1_000_000))
		require.Zero(t, m.totals().Receivable)
		require.Positive(t, m.phone.Channels()[0].ReceivableOnTrust)
		m.Mine(1)
	}
	require.True(t, m.paysPlainly())
	require.Positive(t, m.totals().Receivable)
}

func TestAChannelWhoseFundingIsOverdueShowsNoRoom(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	m.succeeds(m.invoice(firstAmount))
	m.Mine(11)
	require.Positive(t, m.phone.Channels()[0].ReceivableOnTrust)
	m.Mine(1)
	require.False(t, m.paysPlainly())
	require.Zero(t, m.phone.Channels()[0].Receivable+m.phone.Channels()[0].ReceivableOnTrust)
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
	held := m.holdsOnTrust()
	m.Mine(12)
	require.Equal(t, op.Unavailable, rig.Ask[op.Error](m.phone, &op.SettleInvoice{Preimage: held}).Code)
}

func TestAFundingWithoutTheChannelsOutputEndsItAndItsHeldPayments(t *testing.T) {
	for _, index := range []uint32{1, 50} {
		m := newMarket(t)
		first := m.invoice(firstAmount)
		m.succeeds(first)
		held := m.holdsOnTrust()
		m.phone.Tamper(func(c *channel.Channel) { c.Funding.OutPoint.Index = index })
		m.Mine(1)
		require.Equal(t, op.ChannelClosed, m.phone.Channels()[0].Status)
		require.Contains(t, m.phone.Channels()[0].Alarm, "have been lost")
		require.Equal(t, op.InvoiceUnknown, m.status(first.Hash))
		require.Equal(t, op.InvoiceCancelled, rig.Ask[op.Invoice](m.phone, &op.GetInvoice{Hash: held.Hash()}).Status)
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
