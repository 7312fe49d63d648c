package payer_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// payNearlyAll has the hub pay a share of what a shop's channels with a routing peer can receive. The hub knows none of their balances.
func payNearlyAll(t *testing.T, capacities []ln.Sat, percent ln.Msat) *op.Payment {
	w := newNetwork(t, setup{windowed: true})
	shop := w.Node("shop", rig.Options{})
	var hints [][]ln.Hop
	var room ln.Msat
	for _, capacity := range capacities {
		e := w.Open(w.last[0].Node, capacity, 0, shop)[0]
		hints, room = append(hints, []ln.Hop{e.Far.Hint()}), room+e.View().Spendable
	}
	b := w.invoice(shop, room*percent/100)
	b.Hints = hints
	b.begin(w.hub)
	w.settle()
	return b.at(w.hub)
}

func TestAPaymentThatNearlyFillsRemoteChannelsIsMade(t *testing.T) {
	t.Parallel()
	require.Equal(t, op.PaymentSucceeded, payNearlyAll(t, []ln.Sat{100_000, 130_000}, 97).Status)
}

func TestRandomRemoteChannelsAreNearlyFilled(t *testing.T) {
	t.Parallel()
	for _, percent := range []ln.Msat{90, 95} {
		r := rand.New(rand.NewPCG(1, 1))
		for i := range 12 {
			capacities := make([]ln.Sat, 2+i%3)
			for j := range capacities {
				capacities[j] = ln.Sat(60_000 + r.IntN(140_000))
			}
			t.Run(fmt.Sprint(percent, capacities), func(t *testing.T) {
				t.Parallel()
				require.Equal(t, op.PaymentSucceeded, payNearlyAll(t, capacities, percent).Status)
			})
		}
	}
}
