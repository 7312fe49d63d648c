package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const inbound, inboundPrice ln.Sat = 400_000, 4000

func (m *market) buy(amount, price ln.Sat) {
	rig.Ask[op.Splice](m.payer.Node, &op.RequestSplice{Key: m.Key(), Channel: m.payer.Alias, Amount: -price, Inbound: amount})
	m.Run()
}

func (m *market) settle() {
	m.hub.Call(&op.Settle{Key: m.Key()})
	m.Advance(3 * time.Second)
	m.BeforeTurn = nil
	m.Heal()
	m.Advance(time.Minute)
	m.Mine(4)
}

func (m *market) boughtOnce() {
	m.T.Helper()
	s, v := m.payer.Splice(), m.payer.View()
	m.Must(s.Status == op.SpliceLocked && s.Fee > 0, "the purchase locks", s)
	rig.Equal(m.World, "the phone's balance", v.Local, (rig.Half - inboundPrice - s.Fee).Msat())
	rig.Equal(m.World, "the hub's balance", v.Remote, (rig.Half + inbound + inboundPrice).Msat())
	rig.Equal(m.World, "the price in the phone's books", rig.Events[op.Resized](m.payer.Node)[0].Sent, inboundPrice)
	m.payer.Agree(0)
}

func (m *market) soldNothing() {
	m.T.Helper()
	m.Must(m.payer.Far.View().Capacity == rig.Capacity && m.hub.Wallet().Reserved == 0, "the hub has added nothing, and holds no coins", m.payer.Far.View())
}

func TestInboundCapacityIsBoughtInASettlement(t *testing.T) {
	m := newMarket(t)
	m.buy(inbound, inboundPrice)
	m.settle()
	m.boughtOnce()
	rig.Equal(m.World, "the price in the hub's books", rig.Events[op.Resized](m.hub)[0].Sent, -inboundPrice)
	m.payer.Wire.Civil()
}

func TestAPurchaseSurvivesAFaultAnywhere(t *testing.T) {
	for name, victim := range map[string]func(*market) *rig.Node{
		"hub":   func(m *market) *rig.Node { return m.hub },
		"phone": func(m *market) *rig.Node { return m.payer.Node },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 30, func(t *testing.T, n int) bool {
				m := newMarket(t)
				m.buy(inbound, inboundPrice)
				struck := m.AtTurn(n, victim(m).Crash)
				m.settle()
				m.settle()
				m.boughtOnce()
				return *struck
			})
		})
	}
}

func TestTheHubSellsOnlyOnItsTerms(t *testing.T) {
	for _, c := range [][2]ln.Sat{{inbound, inboundPrice - 1}, {500_001, 10_000}} {
		m := newMarket(t)
		m.buy(c[0], c[1])
		rig.Equal(m.World, "status", m.payer.Splice().Status, op.SpliceFailed)
		m.settle()
		m.soldNothing()
	}
}

func TestAMemberThatWithholdsThePriceGetsNothing(t *testing.T) {
	m := newMarket(t)
	m.buy(inbound, inboundPrice)
	rig.Edit(m.payer.Out, func(answer *lnwire.RollAnswer) { answer.Delta += inboundPrice })
	m.hub.Call(&op.Settle{Key: m.Key()})
	m.Advance(time.Minute)
	m.Must(len(rig.Sent[*lnwire.Draft](m.payer.Far.Out)) == 0, "its answer is refused")
	rig.Ask[op.Splice](m.payer.Node, &op.CancelSplice{Channel: m.payer.Alias})
	m.Run()
	rig.Equal(m.World, "the hub's request", m.payer.Far.Splice().Status, op.SpliceCancelled)
	m.settle()
	m.soldNothing()
}

func TestAMemberPaysOnlyForWhatTheHubAdds(t *testing.T) {
	m := newMarket(t)
	m.buy(inbound, inboundPrice)
	rig.Edit(m.payer.Far.Out, func(call *lnwire.RollCall) { call.HubDelta-- })
	m.settle()
	s := m.payer.Splice()
	m.Must(len(rig.Sent[*lnwire.RollAnswer](m.payer.Out)) == 0 && s.Status == op.SpliceQueued && s.Reason != "", "it stays out, and says why", s)
	m.soldNothing()
}

func TestAPurchaseBehindTheHubsOwnRequestSaysSoAndEnds(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		m := newMarket(t)
		m.payer.Far.Request(-50_000, op.SpliceJoin)
		m.buy(inbound, inboundPrice)
		m.Mine(100)
		m.Must(m.payer.Splice().Status == op.SpliceQueued && m.payer.Splice().Reason != "", "it waits, and says so", m.payer.Splice())
		rig.Equal(m.World, "the reason in the hub's listing", m.payer.Far.View().PeerSplice.LeftOut, m.payer.Splice().Reason)
		if cancelled {
			rig.Ask[op.Splice](m.hub, &op.CancelSplice{Channel: m.payer.Far.Alias})
			m.Run()
			rig.Equal(m.World, "its reason", m.payer.Splice().Reason, "")
		}
		m.payer.Crash()
		m.Heal()
		m.Mine(45)
		m.settle()
		if cancelled {
			m.boughtOnce()
		} else {
			rig.Equal(m.World, "status", m.payer.Splice().Status, op.SpliceFailed)
		}
	}
}

func TestAPurchaseThatMustWaitHoldsUpNoSettlement(t *testing.T) {
	m := newMarket(t)
	m.payer.Far.Request(-20_000, op.SpliceJoin)
	m.buy(inbound, inboundPrice)
	call := m.hub.Call(&op.Settle{Key: m.Key()})
	m.Advance(3 * time.Second)
	rig.Equal(m.World, "settlements", len(rig.Answer[op.Settlements](m.World, call).Settlements), 0)
	rig.Ask[op.Splice](m.hub, &op.CancelSplice{Channel: m.payer.Far.Alias})
	m.settle()
	m.boughtOnce()
}

func TestSalesOnChannelsOfOneFundingHaveKeysOfTheirOwn(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 2, Sell: &lsps.Terms{MinFee: openingFee, FeePPM: 10_000, MaxPayment: 500_000_000}})
	m := &market{World: w, hub: hub}
	for _, m.payer = range phones {
		m.buy(inbound, inboundPrice)
	}
	m.settle()
	a, b := phones[0].Far.Splice(), phones[1].Far.Splice()
	m.Must(a.Status == op.SpliceLocked && b.Status == op.SpliceLocked && a.Key != b.Key, "both lock, under two keys", a, b)
}

func TestAQueuedPurchaseKeepsItsPrice(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		m := newMarket(t)
		m.buy(inbound, inboundPrice)
		m.hub.Reload(op.Prices{Liquidity: op.Price{Base: 2 * inboundPrice.Msat()}})
		if restarts {
			m.hub.Crash()
			m.Heal()
		}
		m.settle()
		m.boughtOnce()
		m.buy(inbound, inboundPrice)
		rig.Equal(m.World, "a later purchase at the old price", m.payer.Splice().Status, op.SpliceFailed)
	}
}

func TestCapacityIsSoldOnlyToABuyerThatHasShownItsOwnToken(t *testing.T) {
	var terms *lsps.Terms
	m := newMarket(t, func(sell *lsps.Terms) { sell.TokenKey, terms = "the key", sell })
	m.buy(inbound, inboundPrice)
	rig.Equal(m.World, "status", m.payer.Splice().Status, op.SpliceFailed)
	m.settle()
	m.soldNothing()

	m.phone = m.payer.Node
	m.order(op.OrderChannel{Amount: inbound.Msat(), Token: terms.TokenFor(m.phone.ID)})
	m.buy(inbound, inboundPrice)
	m.settle()
	m.boughtOnce()

	terms.TokenKey = "another key"
	m.buy(inbound, inboundPrice)
	rig.Equal(m.World, "status under a new key", m.payer.Splice().Status, op.SpliceFailed)
}
