package payer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

// The payment needs all of the cheap channels, and half of a dear one that is larger than any of them.
func TestOpenBugASplitOverManyChannelsIsMissedAtItsOwnFee(t *testing.T) {
	t.Parallel()
	cheap, dear := wayThrough(1, ln.Policy{BaseFee: 1000, FeePPM: 100}), wayThrough(2, ln.Policy{BaseFee: 1000, FeePPM: 120})
	divides := func(channels, spare ln.Msat) bool {
		rooms, amount := []room{{peer: dear.Route.Node(0), left: 110_000_000}}, ln.Msat(55_000_000)
		limit := dear.Route.fee(amount) + spare
		for i := range channels - 1 {
			const rounding = 1
			left := 100_000_000 + i*1000
			part := cheap.Route.largest(left, left)
			rooms = append(rooms, room{peer: cheap.Route.Node(0), left: left})
			amount, limit = amount+part, limit+cheap.Route.fee(part)+rounding
		}
		legs := divide([]Way{cheap, dear}, rooms, amount, limit, 16)
		if legs == nil {
			return false
		}
		require.Equal(t, amount, quoteOf(legs).Amount)
		require.LessOrEqual(t, quoteOf(legs).Fee, limit)
		return true
	}
	require.True(t, divides(9, 0), "with nine channels")
	require.True(t, divides(12, 2000), "with a limit that is 2 sat higher")
	openbugs.Expect(t, "warden-2", divides(12, 0), "a split that fits the fee limit is found")
}
