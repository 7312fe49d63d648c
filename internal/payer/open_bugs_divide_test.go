package payer

import (
	"math/rand/v2"
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

// Each hub's base fee is in proportion to its channel, so only a set whose sizes add up to the amount exactly will do. That is subset sum.
func TestOpenBugASplitOverDozensOfHubsIsMissedAtItsOwnFee(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 1))
	var ways []Way
	var rooms []room
	var amount, limit ln.Msat
	for hub := range byte(32) {
		fee := ln.Msat(10_000_000 + r.IntN(10_000_000))
		ways, rooms = append(ways, wayThrough(hub, ln.Policy{BaseFee: fee})), append(rooms, room{peer: ln.NodeID{hub}, left: 101 * fee})
		if hub%2 == 0 {
			amount, limit = amount+100*fee, limit+fee
		}
	}
	openbugs.Expect(t, "warden-2", divide(ways, rooms, amount, limit, 16) != nil, "a split that fits the fee limit is found")
}
