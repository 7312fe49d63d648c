package payer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func wayThrough(hub byte, policy ln.Policy) Way {
	return Way{Route: Route{Hops: []ln.Hop{{Node: ln.NodeID{hub}, Policy: policy}}}, Most: ln.MaxMoney.Msat()}
}

func TestOneDearChannelHidesNoManyCheapOnes(t *testing.T) {
	t.Parallel()
	ways := []Way{wayThrough(1, ln.Policy{BaseFee: 1000, FeePPM: 100}), wayThrough(2, ln.Policy{BaseFee: 1000, FeePPM: 120})}
	for _, step := range []ln.Msat{0, 1000} {
		for _, count := range []ln.Msat{7, 16} {
			rooms := []room{{peer: ln.NodeID{2}, left: 110_000_000}}
			for i := range count {
				rooms = append(rooms, room{peer: ln.NodeID{1}, left: 100_000_000 + i*step})
			}
			amount := count*100_000_000 - 50_000_000
			require.Len(t, divide(ways, rooms, amount, amount/10_000+count*1000, 16), int(count), "channels that differ by %d", step)
		}
	}
}

func TestAnySplitOverAFewChannelsIsMatchedAtItsOwnFee(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var ways []Way
		for hub := range byte(3) {
			ways = append(ways, wayThrough(hub, ln.Policy{BaseFee: ln.Msat(r.IntN(3) * 1000), FeePPM: uint32(100 + 20*r.IntN(3))}))
		}
		var rooms []room
		var amount, limit ln.Msat
		for range 9 {
			route, left := ways[r.IntN(len(ways))].Route, ln.Msat(100_000_000+r.IntN(3)*r.IntN(20_000_000))
			rooms = append(rooms, room{peer: route.Node(0), left: left})
			if part := route.largest(left-ln.Msat(r.IntN(9_000_000)), left); amount == 0 || r.IntN(4) > 0 {
				const rounding = 1
				amount, limit = amount+part, limit+route.fee(part)+rounding
			}
		}
		quote := quoteOf(divide(ways, rooms, amount, limit, 16))
		require.Equal(t, amount, quote.Amount, "seed %d", seed)
		require.LessOrEqual(t, quote.Fee, limit, "seed %d", seed)
	}
}

// The payment needs all of the cheap channels, and half of a dear one that is larger than any of them.
func TestASplitOverManyChannelsIsFoundAtItsOwnFee(t *testing.T) {
	t.Parallel()
	cheap, dear := wayThrough(1, ln.Policy{BaseFee: 1000, FeePPM: 100}), wayThrough(2, ln.Policy{BaseFee: 1000, FeePPM: 120})
	rooms, amount := []room{{peer: dear.Route.Node(0), left: 110_000_000}}, ln.Msat(55_000_000)
	limit := dear.Route.fee(amount)
	for i := range ln.Msat(15) {
		const rounding = 1
		left := 100_000_000 + i*1000
		part := cheap.Route.largest(left, left)
		rooms = append(rooms, room{peer: cheap.Route.Node(0), left: left})
		amount, limit = amount+part, limit+cheap.Route.fee(part)+rounding
		quote := quoteOf(divide([]Way{cheap, dear}, rooms, amount, limit, 16))
		require.Equal(t, amount, quote.Amount, "%d channels", len(rooms))
		require.LessOrEqual(t, quote.Fee, limit)
	}
}

// cheapestSplit tries every set of channels, and fills each set in the order of its proportional fees.
func cheapestSplit(ways []Way, rooms []room, amount ln.Msat) ln.Msat {
	var all []choice
	for _, r := range rooms {
		route := ways[r.peer[0]].Route
		all = append(all, choice{route: route, amount: route.largest(r.left, r.left)})
	}
	slices.SortFunc(all, func(a, b choice) int {
		return cmp.Compare(a.route.Hops[0].Policy.FeePPM, b.route.Hops[0].Policy.FeePPM)
	})
	var cheapest func(all []choice, amount ln.Msat) ln.Msat
	cheapest = func(all []choice, amount ln.Msat) ln.Msat {
		if amount == 0 || len(all) == 0 {
			return min(amount, 1) * ln.MaxMoney.Msat()
		}
		const rounding = 1
		part := min(amount, all[0].amount)
		return min(cheapest(all[1:], amount), all[0].route.fee(part)+rounding+cheapest(all[1:], amount-part))
	}
	return cheapest(all, amount)
}

func TestTheCheapestSplitOverSixteenChannelsIsFound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 1))
		var ways []Way
		for hub := range byte(2 << r.IntN(4)) {
			ways = append(ways, wayThrough(hub, ln.Policy{BaseFee: ln.Msat(r.IntN(3) * 1000), FeePPM: uint32(100 + r.IntN(3)*r.IntN(20))}))
		}
		var rooms []room
		for i := range 16 {
			rooms = append(rooms, room{peer: ways[i%len(ways)].Route.Node(0), left: ln.Msat(100_000_000 + r.IntN(20_000<<r.IntN(12)))})
		}
		amount := ln.Msat(100_000_000 + r.IntN(1_400_000_000))
		limit := cheapestSplit(ways, rooms, amount)
		quote := quoteOf(divide(ways, rooms, amount, limit, 16))
		require.Equal(t, amount, quote.Amount, "seed %d", seed)
		require.LessOrEqual(t, quote.Fee, limit, "seed %d", seed)
	}
}
