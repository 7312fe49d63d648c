package channel_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// large is more than the limit on the fees of a close, on the rig's channels.
const large ln.Msat = 400_000_000

// doubt has an end's chain server show none of the outputs that it is asked about.
func doubt(e *rig.End) {
	e.Lookups = func(outputs []chain.Output, done func([]chain.Output)) { done(make([]chain.Output, len(outputs))) }
}

func TestAPeersUnconfirmedCoinBoundsThePaymentsInFlight(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	w.Chain.SetFeeRate(2 * market)
	alice.SetFeeRate(market)
	doubt(bob)
	spliceNow(w, alice, 300_000)
	paysBothWays(alice)
	w.Must(alice.Pay(bob, large).Failure() != nil && bob.Pay(alice, large).Failure() != nil, "Bob risks no large payment")

	bob.Lookups = nil
	w.Mine(1)
	alice.Agree(1)
	alice.Pay(bob, large).Succeeds()
	bob.Crash()
	bob.Unsync()
	w.Heal()
	bob.Pay(alice, large).Succeeds()
}

func TestASpliceThatCouldHoldUpACloseWaitsForLargePayments(t *testing.T) {
	t.Parallel()
	for name, bloat := range map[string]func(bob *rig.End){
		"unconfirmed coin": doubt,
		"far too cheap":    func(bob *rig.End) { bob.SetFeeRate(400 * market) },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			held := alice.Hold(bob, large)
			w.Run()
			bloat(bob)
			alice.Request(300_000, op.SpliceNow)
			w.Advance(time.Minute)
			alice.Agree(0)
			s := alice.Splice()
			w.Must(s.Status == op.SpliceQueued && strings.Contains(s.Reason, "hold up a close"), "it waits", s)
			w.Must(len(rig.Sent[*lnwire.TxSignatures](bob.Out)) == 0, "Bob has signed no input")
			w.Must(rig.Last[*lnwire.SpliceAck](bob.Out).RequireConfirmed, "Bob has said what he needs")
			held.Settle()
			w.Mine(1)
			w.Advance(rest)
			alice.Agree(1)
			w.Must(!rig.Last[*lnwire.SpliceAck](bob.Out).RequireConfirmed, "Bob needs it no longer")
		})
	}
}

func TestASpliceOverLargePaymentsWaitsOnlyForTheLookUp(t *testing.T) {
	everywhere(t, 8, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		held := alice.Hold(bob, large)
		w.Run()
		bob.Unsync()
		strike(w, alice)
		alice.Request(300_000, op.SpliceNow)
		w.Advance(rest)
		w.Must(len(rig.Sent[*lnwire.TxSignatures](bob.Out)) == 0, "Bob has signed no input")
		bob.See()
		calm(w)
		alice.Agree(1)
		held.Settle()
		held.Succeeds()
	})
}

// coinlessPhone returns a hub's end of a channel in a market of 30 sat/vB.
func coinlessPhone(t *testing.T) (*rig.World, *rig.End) {
	t.Helper()
	return coinlessPhoneWith(t, lnwire.Offered())
}

func coinlessPhoneWith(t *testing.T, hubs lnwire.Features) (*rig.World, *rig.End) {
	t.Helper()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, Features: hubs}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 2_100_000)
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	ours := w.Open(hub, 2_000_000, 0, phone)[0]
	w.Advance(2 * time.Second)
	return w, ours
}

// robs has a hub go silent on a payment that its phone has taken, and reports whether the channel is still unclosed at the expiry.
func robs(w *rig.World, hub *rig.End, paid *rig.Payment) bool {
	left := blocksLeft(w, hub)
	hub.Stop()
	hub.Wire.Cut()
	paid.Settle()
	pass(w, left-1)
	record, _ := w.Chain.Lookup(hub.Far.View().ClosingTx)
	return record.Height == 0
}

// cheapSplices pay 14 sat/vB, and yet more in all than the phone's commitment on the old funding, which so cannot replace them.
var cheapSplices = map[string]func(w *rig.World, hub *rig.End){
	"standard": func(w *rig.World, hub *rig.End) {
		for range 2 {
			w.Fund([]*rig.Node{hub.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
		}
		hub.SetFeeRate(ln.SatPerVByte(14))
		rig.Ask[op.Splice](hub.Node, &op.RequestSplice{Key: w.Key(), Channel: hub.Alias, Amount: 400_000, Mode: op.SpliceNow, FeeLimit: 50_000})
		w.Advance(rest)
		hub.SetFeeRate(0)
	},
	"settlement": func(w *rig.World, hub *rig.End) {
		w.Fund([]*rig.Node{hub.Node}, rig.Coin, rig.Coin)
		var others []*rig.Node
		for i := range 10 {
			others = append(others, w.Node(fmt.Sprint("other", i), rig.Options{}))
		}
		for _, e := range append(w.Open(hub.Node, 300_000, 0, others...), hub) {
			rig.Ask[op.Splice](e.Node, &op.RequestSplice{Key: w.Key(), Channel: e.Alias, Amount: -50_000, Mode: op.SpliceAuto, FeeLimit: 20_000})
		}
		w.Run()
		hub.Call(&op.Settle{Key: w.Key(), FeeRate: ln.SatPerVByte(14)})
		w.Advance(rest)
	},
}

func TestAPhoneWithNoCoinIsNotRobbedByACheapSplice(t *testing.T) {
	for name, splice := range cheapSplices {
		t.Run(name+", then the payment", func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			splice(w, hub)
			hub.Far.Crash()
			w.Heal()
			w.Advance(rest)
			hub.Agree(1)
			hub.Pay(hub.Far, 50_000_000).Succeeds()
			w.Advance(2 * time.Second)
			taken := holdMany(w, hub, 1, 800_000)
			w.Must(len(taken) == 0 || !robs(w, hub, taken[0]), "a payment that is taken can be enforced", hub.Far.View())
		})
		t.Run(name+", after the payment", func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			taken := holdMany(w, hub, 1, 800_000)[0]
			splice(w, hub)
			w.Must(taken.Answer == nil, "the payment is still held")
			w.Must(!robs(w, hub, taken), "it can be enforced", hub.Far.View())
		})
	}
}

func TestAPhonesOwnPaymentsLeaveItRoomToReceiveBesideACheapSplice(t *testing.T) {
	for name, splice := range cheapSplices {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			hub.Pay(hub.Far, 600_000_000).Succeeds()
			splice(w, hub)
			hub.Agree(1)
			rig.Equal(w, "payments sent", len(holdMany(w, hub.Far, 2, 100_000)), 2)
			rig.Equal(w, "payments received", len(holdMany(w, hub, 2, 100_000)), 1)
		})
	}
}

// Its hub may have bumped the settlement by a child, which the member cannot see.
func TestAMemberTrustsASettlementThatTheMarketHasLeftOnlyForSomeHours(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	moveMarket(w, 14)
	cheapSplices["settlement"](w, hub)
	w.Chain.Hold(hub.View().Funding)
	moveMarket(w, 60)
	hub.Pay(hub.Far, 300_000_000).Succeeds()
	w.Mine(36)
	w.Advance(2 * time.Second)
	hub.Agree(1)
	hub.Pay(hub.Far, 300_000_000).Fails(op.Busy)
	hub.Far.Pay(hub, 200_000_000).Succeeds()
	w.Chain.Release(hub.View().Funding)
	moveMarket(w, 10)
	moveMarket(w, 60)
	hub.Pay(hub.Far, 300_000_000).Succeeds()
}

func TestAPhoneWithNoCoinRestsNoLargePaymentOnASpliceThatItCannotLift(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, market)
	ours := w.Open(hub, 2_000_000, 0, phone)[0]
	hub.SetFeeRate(ln.MinFeeRate)
	w.Fund([]*rig.Node{hub}, 20_000, 20_000, 20_000)
	moveMarket(w, 30)
	spliceNow(w, ours, 22_000_000)
	hub.SetFeeRate(0)
	ours.Pay(ours.Far, 50_000_000).Succeeds()
	w.Advance(2 * time.Second)
	ours.Pay(ours.Far, 800_000_000).Fails(op.Busy)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.Mine(1)
	moveMarket(w, 30)
	ours.Pay(ours.Far, 800_000_000).Succeeds()
}
