package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// withdrawnConsents are policies under which a payment of tooLarge buys no room.
var withdrawnConsents = map[string]op.Receiving{
	"above the range": {FeeLimit: openingFee, MaxAmount: tooLarge - 1},
	"below the range": {FeeLimit: openingFee, MinAmount: tooLarge + 1},
	"with no limit":   {},
}

// offerAgain has the hub's last offer reach the phone with an edit, and returns the answer.
func (a *arrival) offerAgain(edit func(*lnwire.ArrivalOffer)) *lnwire.ArrivalAnswer {
	offer := *rig.Last[*lnwire.ArrivalOffer](a.phone.Far.Out)
	edit(&offer)
	a.phone.Out.Hold()
	a.phone.Far.Out.Slip(&offer)
	a.Run()
	return rig.Last[*lnwire.ArrivalAnswer](a.phone.Out)
}

// holdOffer leaves a payment under the policy with an offer that the phone has yet to read.
func (a *arrival) holdOffer(amount ln.Msat) {
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, amount, amount)
	a.phone.Far.Out.HoldAt(lnwire.TypeArrivalOffer)
	a.payer.Call(a.pay)
	a.Advance(time.Second)
}

func forNoFee(m *lnwire.ArrivalOffer) { m.Push = tooLarge.Sat(); m.Added = max(m.Added, m.Push) }

func TestAWalletGivesNoPreimageForAPushThatItsPolicyRulesOut(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.holdOffer(tooLarge)
	for name, policy := range withdrawnConsents {
		a.setPolicy(a.phone.Node, policy)
		require.Nil(t, a.offerAgain(forNoFee).Preimage, name)
	}
	a.setPolicy(a.phone.Node, paysTheFee)
	require.NotNil(t, a.offerAgain(forNoFee).Preimage)
}

func TestAnUnconfirmedChannelPaysOnlyWhatThePolicyNowTrustsItWith(t *testing.T) {
	const amount = 20_000_000
	for name, c := range map[string]struct {
		policy op.Receiving
		want   op.PaymentStatus
	}{
		"unchanged":       {paysTheFee, op.PaymentSucceeded},
		"below the range": {op.Receiving{FeeLimit: openingFee, MinAmount: amount + 1}, op.PaymentSucceeded},
		"above the range": {op.Receiving{FeeLimit: openingFee, MaxAmount: amount - 1}, op.PaymentFailed},
		"with no limit":   {op.Receiving{}, op.PaymentFailed},
	} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		wallet, _ := a.newcomer()
		a.payByPolicy(wallet, firstAmount)
		a.pay = a.byPolicy(wallet, paysTheFee, amount, amount)
		a.pay.Hints, a.pay.MultiPart = [][]ln.Hop{{wallet.Channels()[0].Hint}}, false
		a.setPolicy(wallet, c.policy)
		a.send()
		a.Advance(2 * time.Minute)
		require.Equal(t, c.want, a.payment().Status, name)
	}
}

func TestRepeatedOffersDoNotKeepAConsentThatHasEnded(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.holdOffer(tooLarge)
	opening := func(m *lnwire.ArrivalOffer) { m.Via = ln.ChannelID{} }
	require.Empty(t, a.offerAgain(opening).Failures)
	a.setPolicy(a.phone.Node, op.Receiving{})
	require.Empty(t, a.offerAgain(opening).Failures, "the hub may be funding a channel for it")
	for range 4 {
		a.Advance(30 * time.Second)
		a.offerAgain(opening)
	}
	require.NotEmpty(t, a.offerAgain(opening).Failures)
}

func TestAWalletTakesNoPushBeyondItsPayment(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.holdOffer(tooLarge)
	push := func(amount, added ln.Sat) *ln.Preimage {
		return a.offerAgain(func(m *lnwire.ArrivalOffer) { m.Push, m.Added = amount, added }).Preimage
	}
	paid := tooLarge.Sat()
	require.Nil(t, push(ln.MaxMoney/2, ln.MaxMoney/2))
	require.Nil(t, push(paid+paid/100+1, 2*paid))
	require.Nil(t, push(paid, paid-1))
	require.NotNil(t, push(paid+paid/100, 2*paid))
}

func TestRepeatedOffersDoNotKeepAnInvoiceFromBeingCancelled(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.holdOffer(tooLarge)
	opening := func(m *lnwire.ArrivalOffer) { m.Via = ln.ChannelID{} }
	cancel := &op.CancelInvoice{Hash: a.pay.Hash}
	a.offerAgain(opening)
	require.Equal(t, op.Unavailable, rig.Ask[op.Error](a.phone.Node, cancel).Code)
	require.Empty(t, a.offerAgain(opening).Failures, "the hub may be funding a channel for it")
	a.phone.Crash()
	a.phone.Wire.Connect()
	for range 4 {
		a.Advance(30 * time.Second)
		a.offerAgain(opening)
	}
	require.NotEmpty(t, a.offerAgain(opening).Failures)
	require.Equal(t, op.InvoiceCancelled, rig.Ask[op.Invoice](a.phone.Node, cancel).Status)
}

func TestAnUnpaidInvoiceShowsThatTheHubHasItsPreimage(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	invoice := func() *op.Invoice { return rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: a.pay.Hash}) }
	require.False(t, invoice().Revealed)
	rig.Edit(a.phone.Far.Out, func(m *lnwire.ArrivalResult) { m.Collected, m.Note = false, nil })
	a.collect()
	a.phone.Crash()
	for _, status := range []op.InvoiceStatus{op.InvoiceOpen, op.InvoiceExpired} {
		require.Equal(t, status, invoice().Status)
		require.True(t, invoice().Revealed)
		a.Advance(time.Hour)
	}
}
