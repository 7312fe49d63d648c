package settlement_test

import (
	"strings"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

var seller = &lsps.Terms{MinFee: 1_000_000, FeePPM: 10_000, MaxPayment: 1_000_000_000}

// pair is a harbor with one phone, which has opened its channel. The hub has the given coins.
func pair(t *testing.T, hub, phone rig.Options, coins ...ln.Sat) *harbor {
	t.Helper()
	h := &harbor{World: rig.New(t, 1)}
	hub.Hub = true
	h.hub = h.Node("hub", hub)
	p := h.Node("phone", phone)
	h.Fund([]*rig.Node{h.hub}, coins...)
	h.Fund([]*rig.Node{p}, rig.Coin, rig.Coin)
	h.phones = h.Open(p, rig.Capacity, half, h.hub)
	return h
}

func buy(p *rig.End, amount ln.Sat) {
	rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: p.Alias.String(), Channel: p.Alias, Amount: -amount / 100, Inbound: amount})
}

// outcomes runs one settlement, and checks what has become of the hub's request and the phone's.
func (h *harbor) outcomes(hubs, phones op.SpliceStatus) {
	h.T.Helper()
	h.Run()
	h.settle(long)
	h.Mine(3)
	p := h.phones[0]
	h.Must(p.Far.Splice().Status == hubs && p.Splice().Status == phones, "each request has its own outcome", p.Far.Splice(), p.Splice())
	h.civil()
}

func TestNeitherEndsRequestBlocksTheOthers(t *testing.T) {
	t.Run("the member waits for a lower fee", func(t *testing.T) {
		h := pair(t, rig.Options{}, rig.Options{}, rig.Coin, rig.Coin)
		p := h.phones[0]
		rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: "k", Channel: p.Alias, Amount: out, FeeLimit: 600})
		p.Far.Request(in, op.SpliceAuto)
		h.outcomes(op.SpliceLocked, op.SpliceQueued)
	})
	t.Run("the member's settings rule out the hub's", func(t *testing.T) {
		h := pair(t, rig.Options{}, rig.Options{Accept: channel.Acceptance{MaxCapacity: rig.Capacity}}, rig.Coin, rig.Coin)
		h.phones[0].Request(out, op.SpliceAuto)
		h.phones[0].Far.Request(in, op.SpliceAuto)
		h.outcomes(op.SpliceFailed, op.SpliceLocked)
	})
	t.Run("the hub's settings rule out the member's", func(t *testing.T) {
		h := pair(t, rig.Options{Accept: channel.Acceptance{MaxCapacity: rig.Capacity}}, rig.Options{}, rig.Coin, rig.Coin)
		h.phones[0].Far.Request(-20_000, op.SpliceAuto)
		h.phones[0].Request(in, op.SpliceAuto)
		h.Run()
		h.settle(long)
		h.Mine(3)
		rig.Equal(h.World, "the hub's", h.phones[0].Far.Splice().Status, op.SpliceLocked)
	})
	t.Run("the member declines the hub's for another reason", func(t *testing.T) {
		h := pair(t, rig.Options{}, rig.Options{}, rig.Coin, rig.Coin)
		p := h.phones[0]
		rig.Replace(p.Far.Out, func(m *lnwire.RollCall) []lnwire.Message {
			if m.HubDelta != 0 {
				m.FeeRate = 0
			}
			return []lnwire.Message{m}
		})
		p.Request(out, op.SpliceAuto)
		p.Far.Request(in, op.SpliceAuto)
		h.outcomes(op.SpliceQueued, op.SpliceLocked)
	})
}

func TestAPurchaseIsBoundOnlyByTheSellersLargestChannel(t *testing.T) {
	h := pair(t, rig.Options{Sell: seller, Accept: channel.Acceptance{MinCapacity: rig.Capacity}}, rig.Options{}, rig.Coin, rig.Coin)
	buy(h.phones[0], 500_000)
	h.outcomes(op.SpliceLocked, op.SpliceLocked)

	h = pair(t, rig.Options{Sell: seller}, rig.Options{Accept: channel.Acceptance{MaxCapacity: rig.Capacity}}, rig.Coin, rig.Coin)
	buy(h.phones[0], 500_000)
	h.outcomes(op.SpliceLocked, op.SpliceLocked)
}

func TestTwoBriefHindrancesFailNoRequest(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	p, other := h.phones[0], h.phones[1]
	rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: "k", Channel: p.Alias, Amount: out, FeeLimit: 2000})
	dear := func() {
		h.hub.Call(&op.Settle{Key: h.Key(), FeeRate: 10 * market})
		h.Advance(long)
	}
	h.Run()
	dear()
	other.Request(in, op.SpliceAuto)
	h.Run()
	h.settle(brief)
	putAway(p)
	h.bump(2*market, long)
	h.Heal()
	h.Mine(144)
	h.Advance(3 * long)
	dear()
	s := p.Splice()
	h.Must(s.Status == op.SpliceQueued && strings.Contains(s.Reason, "above the limit"), "it waits", s)
}
