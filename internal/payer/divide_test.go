package payer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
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
