package shard_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

const (
	firstAmount ln.Msat = 50_000_000
	openingFee  ln.Msat = 2_000_000
)

// market is a hub that sells channels, a payer, and a phone with nothing.
type market struct {
	*rig.World
	hub, phone *rig.Node
	payer      *rig.End
	wire       *rig.Wire
	// token goes with each order that names none.
	token string
}

func newMarket(t *testing.T, edit ...func(*lsps.Terms)) *market {
	return newMarketOn(t, rig.Options{}, edit...)
}

func newMarketOn(t *testing.T, o rig.Options, edit ...func(*lsps.Terms)) *market {
	terms := &lsps.Terms{MinFee: openingFee, FeePPM: 10_000, MaxPayment: 500_000_000, Spare: 200_000, MaxUnpaid: 10}
	for _, change := range edit {
		change(terms)
	}
	o.Shards, o.Sell = 2, terms
	w, hub, phones := rig.Star(t, 1, 1, o)
	m := &market{World: w, hub: hub, payer: phones[0]}
	m.join("newcomer")
	return m
}

// newMarketOf050 has a phone of 0.5.0, which gets a second channel while its first is unconfirmed, and asks for no small reserve.
func newMarketOf050(t *testing.T) *market {
	m := newMarket(t)
	m.joinWith("older", rig.Options{Features: lnwire.Offered().Without(lnwire.QueuedPushes).Without(lnwire.SmallReserve)})
	return m
}

func (m *market) join(name string) { m.joinWith(name, rig.Options{}) }

func (m *market) joinWith(name string, o rig.Options) {
	m.phone = m.Node(name, o)
	m.wire = m.Connect(m.phone, m.hub)
	m.Run()
}

func (m *market) order(r op.OrderChannel) any {
	r.Peer, r.Token = m.hub.ID, cmp.Or(r.Token, m.token)
	call := m.phone.ShardOf(r.Peer[:]).Call(&r)
	m.Run()
	return call.Answer
}

// invoice orders a channel, and returns the payment that its invoice asks for.
func (m *market) invoice(amount ln.Msat) *op.Pay {
	answer := m.order(op.OrderChannel{Amount: amount, FeeLimit: amount})
	order, ok := answer.(*op.ChannelOrder)
	m.Must(ok, "the order is taken", answer)
	key := m.Key()
	preimage := ln.Preimage(sha256.Sum256([]byte(key)))
	pay := &op.Pay{Key: key, Payee: m.phone.ID, Hash: preimage.Hash(), Amount: amount, Secret: [32]byte{1}, FinalDelta: 200, Hints: [][]ln.Hop{{order.Hint}}}
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Secret: pay.Secret, Amount: amount, Seller: &m.hub.ID, OpeningFee: order.Fee})
	return pay
}

func (m *market) pay(from *rig.Node, pay *op.Pay, within time.Duration) *op.Payment {
	m.T.Helper()
	call := from.Call(pay)
	m.Advance(within)
	return rig.Answer[op.Payment](m.World, call)
}

func (m *market) succeeds(pay *op.Pay) {
	m.T.Helper()
	p := m.pay(m.payer.Node, pay, 3*time.Second)
	m.Must(p.Status == op.PaymentSucceeded && p.Fee == 0, "the payment succeeds at no cost to its payer", p.Failure)
}

// sold returns the hub's ends of the channels that it has opened for orders.
func (m *market) sold() []op.Channel {
	return slices.DeleteFunc(m.hub.Channels(), func(c op.Channel) bool { return c.Peer == m.payer.ID })
}

func (m *market) totals() *op.Totals { return m.phone.Groups[1].Ask(&op.GetTotals{}).(*op.Totals) }

func (m *market) paidOnce() {
	m.T.Helper()
	sold := m.sold()
	m.Must(len(sold) == 1 && sold[0].Owed == 0 && sold[0].Remote == firstAmount-openingFee, "one channel is paid for once", sold)
	rig.Equal(m.World, "the phone's balance", m.totals().Local, firstAmount-openingFee)
	fees := m.hub.ShardOf(m.phone.ID[:]).Ask(&op.ListRows{Table: op.LedgerTable, Limit: 10}).(*op.Rows)
	rig.Equal(m.World, "fees in the books", len(fees.Rows), 1)
}

func TestAFirstPaymentOpensAChannel(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	m.paidOnce()
	rig.Equal(m.World, "on trust", m.totals().Unconfirmed, firstAmount-openingFee)

	end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
	back := end.Pay(m.payer, 5_000_000)
	m.Advance(time.Second)
	back.Succeeds()
	m.Must(m.paysOnTrust(200_000_000), "the channel receives more")

	end.Request(-20_000, op.SpliceNow)
	m.Mine(2)
	m.Advance(time.Second)
	m.Must(m.totals().Unconfirmed > 0 && len(end.View().Candidates) == 0, "two blocks are too few, also for a splice")
	m.Mine(1)
	m.Advance(time.Second)
	m.Must(m.totals().Unconfirmed == 0 && len(end.View().Candidates) == 1, "three are enough")
	rig.Equal(m.World, "the hub's close", rig.Ask[op.Error](m.hub, &op.Close{Channel: end.Far.Alias}).Code, op.Conflict)
}

func TestNobodyPaysForAChannelThatTheHubHasAgreedToClose(t *testing.T) {
	rig.Sweep(t, 10, func(t *testing.T, n int) bool {
		m := newMarket(t)
		pay := m.invoice(firstAmount)
		struck := m.AtMessage(n, m.wire.Cut)
		m.payer.Call(pay)
		m.Advance(3 * time.Second)
		for _, c := range m.sold() {
			m.hub.Call(&op.Close{Channel: c.Alias})
		}
		m.Run()
		reached := *struck
		m.Heal()
		m.Advance(2 * time.Minute)
		for _, c := range m.sold() {
			m.Must(c.Remote == 0 || c.Status == op.ChannelOpen, "a channel that was paid for stays open", c)
		}
		return reached
	})
}

func TestTheHubsOwnPaymentOpensAChannel(t *testing.T) {
	m := newMarket(t)
	rig.Equal(m.World, "status", m.pay(m.hub, m.invoice(firstAmount), 3*time.Second).Status, op.PaymentSucceeded)
	m.paidOnce()
}

func TestTwoOrdersBuyOneChannel(t *testing.T) {
	m := newMarket(t)
	first, second := m.invoice(firstAmount), m.invoice(firstAmount)
	call := m.payer.Call(first)
	m.succeeds(second)
	rig.Equal(m.World, "status", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
	rig.Equal(m.World, "channels", len(m.sold()), 1)
	rig.Equal(m.World, "balance", m.totals().Local, 2*firstAmount-openingFee-rig.Policy.Fee(firstAmount))
}

func TestAnOrderWhoseChannelWasTakenGetsAnother(t *testing.T) {
	m := newMarketOf050(t)
	first, second := m.invoice(300_000_000), m.invoice(300_000_000)
	probe := *first
	m.spoil(&probe)
	m.pay(m.payer.Node, &probe, 3*time.Second)
	m.succeeds(second)
	m.succeeds(first)
	rig.Equal(m.World, "channels", len(m.sold()), 2)
}

func TestAFirstPaymentWakesItsPayee(t *testing.T) {
	for name, sleep := range map[string][2]func(*rig.Wire){
		"offline":   {(*rig.Wire).Cut, (*rig.Wire).Connect},
		"suspended": {(*rig.Wire).Suspend, (*rig.Wire).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t)
			pay := m.invoice(firstAmount)
			sleep[0](m.wire)
			m.Advance(time.Minute)
			refused := m.pay(m.payer.Node, pay, 91*time.Second)
			m.Must(refused.Failure.Code == op.PeerOffline && len(m.sold()) == 0, "nothing is opened for a phone that stays away", refused)

			call := m.payer.Call(pay)
			m.Advance(30 * time.Second)
			wakes := rig.Events[op.Wake](m.hub)
			m.Must(len(wakes) == 2 && wakes[1].Peer == m.phone.ID && wakes[1].Hash == pay.Hash, "each try wakes it once", wakes)
			sleep[1](m.wire)
			m.Advance(3 * time.Second)
			rig.Equal(m.World, "status", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
			m.paidOnce()
		})
	}
}

func TestAFirstPaymentSurvivesAFaultAnywhere(t *testing.T) {
	for name, fault := range map[string]func(*market){
		"the hub crashes":   func(m *market) { m.hub.Crash() },
		"its shard moves":   func(m *market) { m.hub.Failover(m.hub.ShardOf(m.phone.ID[:])) },
		"control moves":     func(m *market) { m.hub.Failover(m.hub.Control()) },
		"the phone crashes": func(m *market) { m.phone.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 40, func(t *testing.T, n int) bool {
				m := newMarket(t)
				pay := m.invoice(firstAmount)
				struck := m.AtTurn(n, func() { fault(m) })
				call := m.payer.Call(pay)
				m.Advance(2 * time.Second)
				m.BeforeTurn = nil
				for range 40 {
					m.Heal()
					if p, ok := call.Answer.(*op.Payment); ok && p.Status == op.PaymentSucceeded {
						break
					} else if ok {
						m.Must(p.Failure.Code.Retryable(), "a failure is retryable", p.Failure)
						call = m.payer.Call(pay)
					}
					m.Advance(time.Second)
				}
				rig.Equal(m.World, "status", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
				m.Advance(time.Second)
				m.Mine(3)
				m.paidOnce()
				rig.Equal(m.World, "on trust", m.totals().Unconfirmed, 0)
				return *struck
			})
		})
	}
}

func TestAPhoneTrustsOnlyWhatItOrdered(t *testing.T) {
	m := newMarket(t)
	m.order(op.OrderChannel{Amount: firstAmount})
	refusal := m.order(op.OrderChannel{Amount: firstAmount, FeeLimit: openingFee - 1}).(*op.Error)
	rig.Equal(m.World, "field", refusal.Field, "opening_fee_limit_msat")
	open := m.hub.Call(&op.Open{Key: m.Key(), Channels: []op.NewChannel{{Peer: m.phone.ID, Capacity: 100_000, ZeroConf: true}}})
	m.Advance(time.Second)
	rig.Equal(m.World, "after a quote, and a refused order", rig.Answer[op.Error](m.World, open).Code, op.Rejected)
}

func TestAPhoneRefusesAFeeThatItDidNotAgreeTo(t *testing.T) {
	m := newMarket(t)
	pay := m.invoice(firstAmount)
	preimage := ln.Preimage{7}
	pay.Hash = preimage.Hash()
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Secret: pay.Secret, Amount: pay.Amount, Seller: &m.hub.ID, OpeningFee: openingFee - 1})
	rig.Equal(m.World, "failure", m.pay(m.payer.Node, pay, 3*time.Second).Failure.Code, op.Rejected)
	rig.Equal(m.World, "balance", m.totals().Local, 0)
}

func TestUnpaidChannelsAreBounded(t *testing.T) {
	m := newMarket(t, func(terms *lsps.Terms) { terms.MaxUnpaid = 2 })
	probe := func() {
		pay := m.invoice(firstAmount)
		m.spoil(pay)
		rig.Equal(m.World, "status", m.pay(m.payer.Node, pay, 91*time.Second).Status, op.PaymentFailed)
	}
	probe()
	probe()
	sold := m.sold()
	m.Must(len(sold) == 1 && sold[0].Owed == openingFee, "a peer gets one unpaid channel", sold)
	end := m.Ends(m.phone, m.hub, sold[0].Funding)
	free := m.payer.Pay(end, 1_000_000)
	m.Advance(3 * time.Second)
	m.Must(free.Failure() != nil && end.View().Hint.Channel == 0, "it carries nothing else, and has no hint")

	for i := range 6 {
		m.join(fmt.Sprint("stranger", i))
		probe()
	}
	rig.Equal(m.World, "channels", len(m.sold()), 2)
	m.Must(len(rig.Events[op.Shortfall](m.hub)) > 1, "the operator is told")
	m.Mine(150)
	m.Must(!slices.ContainsFunc(m.sold(), func(c op.Channel) bool { return c.Status != op.ChannelClosed }), "they are closed after a day", m.sold())
}

func TestAnUnpaidChannelIsPaidForByTheNextOrder(t *testing.T) {
	m := newMarket(t)
	probe := m.invoice(firstAmount)
	m.spoil(probe)
	m.pay(m.payer.Node, probe, 3*time.Second)
	m.succeeds(m.invoice(firstAmount))
	m.paidOnce()
}

func TestOrdersAreBoundedAndExpire(t *testing.T) {
	m := newMarket(t, func(terms *lsps.Terms) { terms.Token = "ours" })
	shard, request := m.hub.ShardOf(m.phone.ID[:]), op.OrderChannel{Amount: firstAmount, FeeLimit: openingFee}
	rig.Equal(m.World, "without the token", m.order(request).(*op.Error).Field, "token")
	request.Token = "ours"
	order := m.order(request).(*op.ChannelOrder)
	for range 100 {
		m.order(request)
	}
	rig.Equal(m.World, "orders", len(shard.Keys("J")), 64)
	m.Advance(71 * time.Minute)
	rig.Equal(m.World, "orders", len(shard.Keys("J")), 0)
	late := &op.Pay{Key: m.Key(), Payee: m.phone.ID, Amount: firstAmount, Hints: [][]ln.Hop{{order.Hint}}}
	rig.Equal(m.World, "a late payment", m.pay(m.payer.Node, late, time.Second).Failure.Code, op.NoRoute)
}

func TestAPartOfAFirstPaymentWaitsForTheRest(t *testing.T) {
	m := newMarket(t)
	half := m.invoice(firstAmount)
	half.Amount /= 2
	m.agreeToAnyOpening()
	call := m.payer.Call(half)
	m.Advance(time.Minute)
	m.Must(call.Answer == nil && len(m.sold()) == 0, "half opens nothing")
	m.hub.Call(half)
	m.Advance(3 * time.Second)
	adds := rig.Sent[*lnwire.UpdateAddHTLC](m.wire.From(m.hub))
	m.Must(len(adds) == 2 && adds[0].ExtraFee+adds[1].ExtraFee == openingFee && adds[0].Amount+adds[1].Amount == firstAmount-openingFee, "both go, less one fee", adds)
	rig.Equal(m.World, "the fee of the second half, which could be claimed alone", adds[1].ExtraFee, openingFee/2)
}

func TestASmallFeeBuysNoLargeChannel(t *testing.T) {
	const large ln.Msat = 500_000_000
	m := newMarket(t)
	overpaid := m.invoice(firstAmount)
	overpaid.Amount = large
	m.pay(m.payer.Node, overpaid, 3*time.Second)
	rig.Equal(m.World, "channels for an order that is paid tenfold", len(m.sold()), 0)

	refused := m.invoice(large)
	m.spoil(refused)
	m.pay(m.payer.Node, refused, 3*time.Second)
	m.succeeds(m.invoice(firstAmount))
	m.Must(len(m.sold()) == 2, "the small payment has a channel of its own", m.sold())
	for _, c := range m.sold() {
		m.Must(c.Capacity > large.Sat() == (c.Owed == large/100), "the large one is owed its whole fee", c)
	}
}

func TestAHubThatSellsNothingSaysSo(t *testing.T) {
	for _, features := range []lnwire.Features{nil, rig.Released()} {
		w := rig.New(t, 1)
		m := &market{World: w, hub: w.Node("hub", rig.Options{Hub: true, Features: features})}
		m.join("phone")
		rig.Equal(w, "code", m.order(op.OrderChannel{Amount: firstAmount}).(*op.Error).Code, op.Unsupported)
	}
}

func TestAFundingThatNeverComesRaisesAnAlarm(t *testing.T) {
	m := newMarket(t)
	m.hub.Mute = true
	m.succeeds(m.invoice(firstAmount))
	m.Mine(2100)
	c := m.phone.Channels()
	m.Must(len(c) == 1 && c[0].Alarm != "" && m.totals().Unconfirmed == firstAmount-openingFee, "the channel is kept, in doubt", c)
}

func TestAForwardThatLacksCapacityIsReported(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{})
	fill := phones[1].Far.Pay(phones[1], phones[1].View().Receivable-50_000_000)
	w.Advance(time.Second)
	fill.Succeeds()
	overpay := func() {
		phones[0].Pay(phones[1], 100_000_000)
		w.Advance(time.Second)
	}
	for range 5 {
		overpay()
	}
	w.Advance(10 * time.Minute)
	overpay()
	events := rig.Events[op.Shortfall](hub)
	w.Must(len(events) == 2 && events[0].Peer == phones[1].ID && events[0].Amount == 100_000_000 && events[1].Unreported == 4, "it is told once in ten minutes", events)
}

func TestACheaperOrderWaitsForTheChannelThatIsBeingPaidFor(t *testing.T) {
	m := newMarket(t)
	first, second := m.invoice(400_000_000), m.invoice(firstAmount)
	m.wire.Delay = 50 * time.Millisecond
	call := m.payer.Call(first)
	m.Advance(100 * time.Millisecond)
	m.succeeds(second)
	m.Advance(time.Minute)
	rig.Equal(m.World, "status", rig.Answer[op.Payment](m.World, call).Status, op.PaymentSucceeded)
	rig.Equal(m.World, "channels", len(m.sold()), 1)
}

func TestAnOrderPaysForItsChannelThoughRoomComesMeanwhile(t *testing.T) {
	m := newMarket(t)
	small, large := m.invoice(firstAmount), m.invoice(400_000_000)
	probe := *small
	m.spoil(&probe)
	m.pay(m.payer.Node, &probe, 3*time.Second)
	m.succeeds(large)
	m.succeeds(small)
	sold := m.sold()
	m.Must(len(sold) == 2 && sold[0].Owed+sold[1].Owed == 0, "both channels are paid for", sold)
}

func TestFirstPaymentsThatAreParkedPayForTheirChannelOnce(t *testing.T) {
	m := newMarketOn(t, rig.Options{Strangers: risk.Strangers{Limit: 1_000_000}})
	m.phone = m.Node("released", rig.Options{Features: rig.Plain()})
	m.wire = m.Connect(m.phone, m.hub)
	first, second := m.invoice(firstAmount), m.invoice(firstAmount)
	refused := m.invoice(firstAmount)
	refused.Secret[0]++
	m.agreeToAnyOpening()
	m.pay(m.payer.Node, refused, 3*time.Second) // which leaves an unpaid channel

	m.hub.Crash() // A new leader parks a stranger's payments until it has a lease.
	m.Heal()
	m.Advance(time.Minute)
	m.payer.Call(first)
	m.succeeds(second)
	rig.Equal(m.World, "channels", len(m.sold()), 1)
	rig.Equal(m.World, "the phone's balance", m.totals().Local, 2*firstAmount-openingFee-rig.Policy.Fee(firstAmount))
}
