package payer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// Each hub's base fee is in proportion to its channel, so only a set whose sizes add up to the amount exactly will do. That is subset sum.
func dozensOfHubs() (ways []Way, rooms []room, amount, limit ln.Msat) {
	r := rand.New(rand.NewPCG(1, 1))
	for hub := range byte(32) {
		fee := ln.Msat(10_000_000 + r.IntN(10_000_000))
		ways, rooms = append(ways, wayThrough(hub, ln.Policy{BaseFee: fee})), append(rooms, room{peer: ln.NodeID{hub}, left: 101 * fee})
		if hub%2 == 0 {
			amount, limit = amount+100*fee, limit+fee
		}
	}
	return ways, rooms, amount, limit
}

func TestASearchThatGivesUpDoesNotDenyThatARouteExists(t *testing.T) {
	t.Parallel()
	ways, rooms, amount, limit := dozensOfHubs()
	n := Nearby{Ways: ways}
	for i, r := range rooms {
		n.Outlets = append(n.Outlets, op.Outlet{Channel: ln.ShortID(i + 1), Peer: r.peer, Now: r.left, Soon: r.left})
	}
	_, refusal := n.plan(amount, limit, 16, nil)
	require.Equal(t, op.Unavailable, refusal.Code, refusal)
	_, refusal = n.plan(amount, 1, 16, nil)
	require.Equal(t, op.NoRoute, refusal.Code, refusal)
}

func TestOpenBugASplitOverDozensOfHubsIsMissedAtItsOwnFee(t *testing.T) {
	t.Parallel()
	ways, rooms, amount, limit := dozensOfHubs()
	openbugs.Expect(t, "warden-2", divide(ways, rooms, amount, limit, 16) != nil, "a split that fits the fee limit is found")
}
