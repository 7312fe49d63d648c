package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

var satsPerVByte = []ln.FeeRate{1, 5, 20, 150, 500}

func (m *market) setRate(perVByte ln.FeeRate) {
	m.Chain.SetFeeRate(max(250*perVByte, ln.MinFeeRate))
	m.Mine(1)
}

// hubWorth counts the hub's coins, and all of each channel that is not its peer's.
func (m *market) hubWorth() ln.Msat {
	w := m.hub.Wallet()
	worth := (w.Spendable + w.Reserved + w.Pending).Msat()
	for _, c := range m.hub.Channels() {
		worth += c.Capacity.Msat() - c.Remote
	}
	return worth
}

func (m *market) buyAtTheQuote() {
	m.phone = m.payer.Node
	price := lsps.RoundUp(m.order(op.OrderChannel{Amount: inbound.Msat()}).(*op.ChannelOrder).Fee)
	rig.Ask[op.Splice](m.phone, &op.RequestSplice{Key: m.Key(), Channel: m.payer.Alias, Amount: -price, Inbound: inbound, FeeLimit: 100_000})
	m.Run()
}

func TestAQuoteIsTheManualsPriceAtThePresentFeerate(t *testing.T) {
	m := newMarket(t)
	for _, c := range []struct {
		perVByte ln.FeeRate
		price    ln.Sat
	}{{5, 2000}, {150, 54_187}, {500, 180_625}, {20, 7225}, {1, 2000}} {
		m.setRate(c.perVByte)
		require.Equal(t, c.price.Msat(), m.order(op.OrderChannel{Amount: 200_000_000}).(*op.ChannelOrder).Fee)
	}
}

func TestNoSaleBringsLessThanItCosts(t *testing.T) {
	for _, rate := range satsPerVByte {
		m := newMarket(t)
		m.setRate(rate)
		before := m.hubWorth()
		m.succeeds(m.invoice(200_000_000))
		m.Mine(6)
		require.Greater(t, m.hubWorth(), before, "a first channel at %d sat/vB", rate)

		m = newMarket(t)
		m.setRate(rate)
		before = m.hubWorth()
		m.buyAtTheQuote()
		m.settle()
		m.Must(m.payer.Splice().Status == op.SpliceLocked, "the purchase locks", rate, m.payer.Splice())
		require.Greater(t, m.hubWorth(), before, "inbound capacity at %d sat/vB", rate)
	}
}

func TestASaleSpendsNoMoreCoinsThanItsPricePaysFor(t *testing.T) {
	m := newMarket(t)
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, All: true})
	for range 4 {
		m.Fund([]*rig.Node{m.hub}, slices.Repeat([]ln.Sat{20_000}, 10)...)
	}
	m.setRate(20)
	pay := m.invoice(200_000_000)
	rig.Equal(m.World, "status", m.pay(m.payer.Node, pay, 5*time.Second).Status, op.PaymentFailed)
	require.Empty(t, m.Chain.Mempool())
	require.Len(t, rig.Events[op.Shortfall](m.hub), 1)

	m.Fund([]*rig.Node{m.hub}, 200_000, 200_000, 200_000)
	before := m.hubWorth()
	pay.Key = m.Key()
	m.succeeds(pay)
	m.Mine(6)
	require.Greater(t, m.hubWorth(), before)
}

func TestASaleOfInboundCapacitySpendsNoMoreCoinsThanItsPricePaysFor(t *testing.T) {
	m := newMarket(t)
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, All: true})
	for range 2 {
		m.Fund([]*rig.Node{m.hub}, slices.Repeat([]ln.Sat{70_000}, 10)...)
	}
	m.setRate(20)
	before := m.hubWorth()
	m.buyAtTheQuote()
	m.settle()
	require.GreaterOrEqual(t, m.hubWorth(), before)
	rig.Equal(m.World, "status", m.payer.Splice().Status, op.SpliceQueued)

	m.Fund([]*rig.Node{m.hub}, 200_000, 200_000, 200_000)
	m.Mine(3)
	before = m.hubWorth()
	m.settle()
	rig.Equal(m.World, "status with larger coins", m.payer.Splice().Status, op.SpliceLocked)
	require.Greater(t, m.hubWorth(), before)
}

func TestASaleDoesNotPayForAnotherOpeningsManyCoins(t *testing.T) {
	m := newMarket(t)
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, All: true})
	for range 4 {
		m.Fund([]*rig.Node{m.hub}, slices.Repeat([]ln.Sat{500_000}, 10)...)
	}
	open := func(capacity ln.Sat) *grouptest.Call {
		return m.hub.Call(&op.Open{Key: m.Key(), Channels: []op.NewChannel{{Peer: m.payer.ID, Capacity: capacity}}})
	}
	// The openings that come while one waits for a signature are put together.
	slow := m.Node("slow", rig.Options{})
	m.Connect(slow, m.hub).Delay = 500 * time.Millisecond
	pay := m.invoice(firstAmount)
	m.Advance(5 * time.Second)
	m.hub.Call(&op.Open{Key: m.Key(), Channels: []op.NewChannel{{Peer: slow.ID, Capacity: 400_000}}})
	m.Advance(1100 * time.Millisecond)
	large := open(15_000_000)
	m.succeeds(pay)
	require.NotEqual(t, rig.Answer[op.Opened](m.World, large).TxID, m.phone.Channels()[0].Funding.Hash)
}

func TestAFirstPaymentIsRefusedWhileItsFeeDoesNotPayForTheFunding(t *testing.T) {
	m := newMarket(t)
	m.setRate(5)
	pay := m.invoice(firstAmount)
	m.setRate(14)
	rig.Equal(m.World, "code", m.pay(m.payer.Node, pay, 5*time.Second).Failure.Code, op.Unavailable)
	require.Empty(t, m.Chain.Mempool())
	require.Len(t, rig.Events[op.Shortfall](m.hub), 1)

	m.setRate(13)
	pay.Key = m.Key()
	m.succeeds(pay)
	m.paidOnce()
}

func TestAPurchaseWaitsWhileItsPriceDoesNotPayTheHubsShare(t *testing.T) {
	m := newMarket(t)
	m.buy(inbound, inboundPrice)
	m.setRate(36)
	m.settle()
	m.Must(m.payer.Splice().Status == op.SpliceQueued && m.payer.Splice().Reason != "", "it waits, and says so", m.payer.Splice())
	m.soldNothing()

	m.setRate(35)
	m.settle()
	m.boughtOnce()
}

func TestASaleMayAlwaysSpendCoinsOfThePoolsSize(t *testing.T) {
	m := newMarketOn(t, rig.Options{}, func(terms *lsps.Terms) { terms.MaxPayment = 2_000_000_000 })
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, All: true})
	m.Fund([]*rig.Node{m.hub}, slices.Repeat([]ln.Sat{1_000_000}, 12)...)
	m.setRate(40)
	pay := m.invoice(900_000_000)
	m.setRate(90)
	m.succeeds(pay)
}

func TestAChannelThatWasBoughtUnderFormat8TakesPaymentsOnlyOnTrust(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	m.phone.Tamper(func(c *channel.Channel) { c.Opening.ZeroConf.Bought = true })
	m.Heal()
	m.Advance(5 * time.Second)
	require.False(t, m.paysPlainly())
	require.True(t, m.paysOnTrust(1_000_000))
}
