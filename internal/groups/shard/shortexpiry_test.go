package shard_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// keysend pays through one node with that many blocks left for the payee.
func keysend(w *rig.World, from, to *rig.End, blocks uint32) *op.Payment {
	const slack = 6 // that the payer adds
	key := w.Key()
	preimage := ln.Preimage(sha256.Sum256([]byte(key)))
	call := from.Call(&op.Pay{
		Key: key, Payee: to.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, FinalDelta: blocks - slack,
		Hints: [][]ln.Hop{{to.Hint()}},
	})
	w.Advance(2 * holdFor)
	payment, _ := call.Answer.(*op.Payment)
	return payment
}

func withPhoneClaim(t *testing.T) (w *rig.World, a, b *rig.End) {
	w, _, a, b = apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, PhoneClaim: 144})
	return w, a, b
}

func TestAStrangersExpiryDoesNotCloseASleepersChannel(t *testing.T) {
	for _, blocks := range []uint32{24, 46, 140} {
		t.Run(fmt.Sprint(blocks, " blocks"), func(t *testing.T) {
			w, a, b := withPhoneClaim(t)
			b.Pay(a, some).Succeeds()
			b.Wire.Suspend() // the hub has only just heard it
			keysend(w, a, b, blocks)
			w.Advance(2 * time.Minute)
			w.Mine(144)
			rig.Equal(w, "the sleeper's channel", b.Far.View().Status, op.ChannelOpen)
			rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
		})
	}
}

func TestAPhoneIsSentFewForwardsWithLessThanItAsksFor(t *testing.T) {
	w, a, b := withPhoneClaim(t)
	paid := func(blocks uint32) bool { return keysend(w, a, b, blocks).Status == op.PaymentSucceeded }
	w.Must(!paid(24), "no phone's invoice asks for so few")
	for range 2 {
		for i := range 8 {
			w.Must(paid(46), "a keysend of the first release passes", i)
		}
		w.Must(!paid(46), "a stream of them does not")
		w.Must(paid(144), "an invoice's payment always does")
		w.Mine(144)
	}
}

func TestOpenBugAStrangersExpiryClosesTheChannelOfAnotherImplementation(t *testing.T) {
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 1, HoldFor: holdFor, PhoneClaim: 144})
	payer, payee := w.Node("payer", rig.Options{}), w.Node("payee", rig.Options{Features: rig.Plain().Without(lnwire.Settlements)})
	w.Fund([]*rig.Node{hub}, 4*rig.Capacity)
	ends := w.Open(hub, rig.Capacity, rig.Half.Msat(), payer, payee)
	a, b := ends[0].Far, ends[1].Far
	b.Pay(a, some).Succeeds()
	b.Wire.Suspend()
	keysend(w, a, b, 24)
	w.Mine(40)
	openbugs.Expect(t, "unlisted-42", b.Far.View().Status == op.ChannelOpen, "a peer may be away for 40 blocks, whatever a stranger sends it")
}

// shopForwards has a hub send a payment through a shop that has only the two settings of a server. It is for a second hub, or else for the same one.
func shopForwards(t *testing.T, twoHubs bool) bool {
	w := rig.New(t, 1)
	shop, first := w.Node("shop", rig.Options{AlwaysOn: true, AnchorReserve: 100_000, NoForwards: !config.Default(config.Phone).Forwards()}), w.Node("hub", rig.Options{Hub: true})
	second := first
	if twoHubs {
		second = w.Node("second hub", rig.Options{Hub: true})
	}
	w.Fund([]*rig.Node{shop}, 2*rig.Capacity, 2*rig.Capacity)
	in, out := w.Open(shop, rig.Capacity, rig.Half.Msat(), first)[0], w.Open(shop, rig.Capacity, rig.Half.Msat(), second)[0]
	preimage := ln.Preimage{7}
	// The shop cannot see that the payee is made up.
	route := []ln.Hop{{Node: first.ID, Channel: in.Far.Alias}, {Node: shop.ID, Channel: out.Alias, Policy: ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 300}}, {Node: second.ID, Channel: 1, Policy: rig.Policy}}
	call := first.Call(&op.Pay{Key: "k", Payee: rig.IDOf("nobody"), Hash: preimage.Hash(), Keysend: &preimage, Amount: some, FeeLimit: some, Hints: [][]ln.Hop{route}})
	w.Advance(time.Minute)
	rig.Equal(w, "the status", rig.Answer[op.Payment](w, call).Status, op.PaymentFailed)
	w.Must(adds(in) > 0, "the shop is asked to forward", rig.Answer[op.Payment](w, call).Failure)
	return adds(out.Far) > 0
}

func TestAShopOfOneHubForwardsNothing(t *testing.T) {
	require.False(t, shopForwards(t, false))
}

func TestAShopOfTwoHubsForwardsNothing(t *testing.T) {
	require.False(t, shopForwards(t, true))
}

func TestOnlyAServerWithAReserveForwards(t *testing.T) {
	for name, c := range map[string]struct {
		middle   rig.Options
		forwards bool
	}{
		"a phone":                 {rig.Options{}, false},
		"a phone with a reserve":  {rig.Options{AnchorReserve: 100_000}, false},
		"a server with none":      {rig.Options{AlwaysOn: true}, false},
		"a shop":                  {rig.Options{AlwaysOn: true, AnchorReserve: 100_000, NoForwards: true}, false},
		"a server with a reserve": {rig.Options{AlwaysOn: true, AnchorReserve: 100_000}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			middle, a, b := w.Node("middle", c.middle), w.Node("a", rig.Options{}), w.Node("b", rig.Options{})
			w.Fund([]*rig.Node{middle}, 4*rig.Capacity)
			ends := w.Open(middle, rig.Capacity, rig.Half.Msat(), a, b)
			p := ends[0].Far.Pay(ends[1].Far, some)
			if c.forwards {
				p.Succeeds()
				return
			}
			p.Fails(op.NoRoute)
			rig.Equal(w, "HTLCs passed on", adds(ends[1].Far), 0)
		})
	}
}
