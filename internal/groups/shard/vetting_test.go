package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// agreeToAnyOpening has the phone ask for a channel whatever the payment, as a hostile one or release 0.5.0 does.
func (m *market) agreeToAnyOpening() {
	offers := m.wire.From(m.hub)
	rig.Edit(m.wire.From(m.phone), func(answer *lnwire.ArrivalAnswer) {
		if rig.Last[*lnwire.ArrivalOffer](offers).Via == (ln.ChannelID{}) {
			answer.Failures = nil
		}
	})
}

// spoil makes a payment one that the phone refuses only once its channel has been opened.
func (m *market) spoil(pay *op.Pay) {
	pay.Hash[0]++
	m.agreeToAnyOpening()
}

// expiringIn is invoice for one that lasts that long.
func (m *market) expiringIn(d time.Duration) *op.Pay {
	pay, preimage := m.invoice(firstAmount), ln.Preimage{7}
	pay.Hash = preimage.Hash()
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{
		Hash: pay.Hash, Preimage: &preimage, Secret: pay.Secret, Amount: pay.Amount, Seller: &m.hub.ID, OpeningFee: openingFee, Expires: m.Now().Add(d),
	})
	return pay
}

func (m *market) status(hash ln.Hash) op.InvoiceStatus {
	return rig.Ask[op.Invoice](m.phone, &op.GetInvoice{Hash: hash}).Status
}

func (m *market) duty() string { return m.phone.Groups[1].Ask(&op.GetDuty{}).(*op.Duty).Open }

func TestNoChannelIsFundedForAPaymentThatThePayeeWouldRefuse(t *testing.T) {
	for name, spoil := range map[string]func(*market, *op.Pay){
		"expired":      func(m *market, _ *op.Pay) { m.Advance(5 * time.Second) },
		"cancelled":    func(m *market, pay *op.Pay) { rig.Ask[op.Invoice](m.phone, &op.CancelInvoice{Hash: pay.Hash}) },
		"a probe":      func(_ *market, pay *op.Pay) { pay.Hash[0]++ },
		"wrong secret": func(_ *market, pay *op.Pay) { pay.Secret[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			pay, other := m.expiringIn(5*time.Second), m.invoice(firstAmount)
			spoil(m, pay)
			require.Equal(t, op.Rejected, m.pay(m.payer.Node, pay, 3*time.Second).Failure.Code)
			require.Empty(t, m.sold())
			m.succeeds(other)
			m.paidOnce()
		})
	}
}

func TestNoChannelIsFundedForAPaymentThatThePayeeCannotRead(t *testing.T) {
	for name, spoil := range map[string]func(*op.Pay, *lnwire.ArrivalPart){
		"a keysend": func(pay *op.Pay, _ *lnwire.ArrivalPart) {
			pay.Keysend = &ln.Preimage{8}
			pay.Hash, pay.Secret = pay.Keysend.Hash(), [32]byte{}
		},
		"a damaged onion": func(_ *op.Pay, p *lnwire.ArrivalPart) { p.Onion = append([]byte{p.Onion[0] + 1}, p.Onion[1:]...) },
		"a short onion":   func(_ *op.Pay, p *lnwire.ArrivalPart) { p.Onion = p.Onion[:10] },
		"a false expiry":  func(_ *op.Pay, p *lnwire.ArrivalPart) { p.Expiry = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			pay, other := m.invoice(firstAmount), m.invoice(firstAmount)
			spoil(pay, &lnwire.ArrivalPart{Onion: make([]byte, 10)})
			rig.Edit(m.wire.From(m.hub), func(offer *lnwire.ArrivalOffer) { spoil(new(op.Pay), &offer.Parts[0]) })
			require.Equal(t, op.PaymentFailed, m.pay(m.payer.Node, pay, 3*time.Second).Status)
			require.Empty(t, m.sold())
			m.wire.From(m.hub).Release()
			m.succeeds(other)
			m.paidOnce()
		})
	}
}

func TestAPaymentThatThePayeeWouldRefuseTakesOverNoUnpaidChannel(t *testing.T) {
	m := newMarket(t)
	m.refuse(m.payer.Node, 1, firstAmount)
	m.wire.From(m.phone).Release()

	probe := m.invoice(220_000_000) // The channel could hold it, and its fee is higher.
	probe.Hash[0]++
	require.Equal(t, op.Rejected, m.pay(m.payer.Node, probe, 3*time.Second).Failure.Code)

	m.succeeds(m.invoice(firstAmount))
	m.paidOnce()
}

func TestAnInvoiceLastsWhileItsChannelIsOpened(t *testing.T) {
	for _, comes := range []bool{true, false} {
		m := newMarket(t)
		pay := m.expiringIn(2 * time.Second)
		m.wire.From(m.hub).HoldAt(lnwire.TypeChannelReady)
		call := m.payer.Call(pay)
		m.Advance(time.Second)
		require.Len(t, m.sold(), 1)
		m.phone.Crash()
		require.Equal(t, op.Unavailable, rig.Ask[op.Error](m.phone, &op.CancelInvoice{Hash: pay.Hash}).Code)
		m.Advance(time.Minute)
		if !comes {
			m.Advance(time.Minute)
			events := rig.Events[op.Invoice](m.phone)
			require.Equal(t, op.InvoiceExpired, events[len(events)-1].Status)
			continue
		}
		m.wire.From(m.hub).Release()
		m.Heal()
		m.Advance(3 * time.Second)
		require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](m.World, call).Status)
		m.paidOnce()
	}
}

func TestAWokenNewcomerHasADutyUntilItIsPaid(t *testing.T) {
	m := newMarket(t)
	pay := m.expiringIn(time.Hour)
	require.Empty(t, m.duty())
	m.wire.Cut()
	m.payer.Call(pay)
	m.Advance(10 * time.Second)
	m.phone.Crash()
	m.Advance(3 * time.Second)
	m.wire.Delay = 900 * time.Millisecond
	m.wire.Connect()
	for i := 0; m.status(pay.Hash) == op.InvoiceOpen; i++ {
		require.NotEmpty(t, m.duty())
		require.Less(t, i, 300)
		m.Advance(100 * time.Millisecond)
	}
	m.Advance(5 * time.Second)
	require.Empty(t, m.duty())
}

func TestAnUnpaidOrderKeepsNoAppRunning(t *testing.T) {
	for _, hubAnswers := range []bool{true, false} {
		m := newMarket(t)
		m.expiringIn(time.Hour)
		m.phone.Crash()
		m.Run()
		require.NotEmpty(t, m.duty())
		if hubAnswers {
			m.Heal()
			m.Advance(3 * time.Second)
		} else {
			m.Advance(16 * time.Second)
		}
		require.Empty(t, m.duty())
	}
}

func TestAnUnpaidChannelCountsAsNoRoom(t *testing.T) {
	m := newMarket(t)
	m.refuse(m.payer.Node, 1, firstAmount)
	m.Mine(6)
	require.Zero(t, m.totals().Receivable)
	require.Contains(t, m.phone.Channels()[0].Alarm, "has not been paid for")
	m.succeeds(m.invoice(firstAmount))
	require.Positive(t, m.totals().Receivable)
	require.Empty(t, m.phone.Channels()[0].Alarm)
}

func TestAFirstPaymentCanBeSpentDownToASmallReserve(t *testing.T) {
	for amount, reserve := range map[ln.Msat]ln.Sat{4_000_000: channel.MinReserve, 20_000_000: 1800, firstAmount: 2850} {
		m := newMarketOf050(t)
		m.succeeds(m.invoice(amount))
		end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
		free := amount - openingFee - reserve.Msat()
		require.Equal(t, free, end.View().Spendable)
		paid := end.Pay(end.Far, free)
		m.Advance(time.Second)
		paid.Succeeds()
	}
}

func TestABuyerWithATokenOfItsOwnGetsOneUnpaidChannel(t *testing.T) {
	keyed := &lsps.Terms{TokenKey: "key"}
	m := newMarket(t, func(terms *lsps.Terms) { terms.TokenKey = keyed.TokenKey })
	m.token = keyed.TokenFor(m.phone.ID)
	for amount := largestFirst; amount > largestFirst/2; amount -= firstAmount { // None can take over a dearer one's channel.
		refused := m.invoice(amount)
		m.spoil(refused)
		m.pay(m.payer.Node, refused, 91*time.Second)
	}
	require.Len(t, m.sold(), 1)

	m.join("honest")
	require.Equal(t, "token", m.order(op.OrderChannel{Amount: firstAmount}).(*op.Error).Field)
	m.token = keyed.TokenFor(m.phone.ID)
	m.succeeds(m.invoice(firstAmount))
}
