package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

// Timeouts of different expiries cannot share a transaction, so each takes a coin.
func TestManyExpiriesThatFallDueAtOnceAreTakenBackInTime(t *testing.T) {
	t.Parallel()
	const (
		expiries        = 50
		amount   ln.Sat = 12_000
	)
	// The reserve is too small for a piece each, so some of its coins serve twice.
	for name, within := range map[string]int{"with large coins": risk.TimeoutMargin, "with only the reserve": 18} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			crowd := w.crowd(8, 1_000_000, 0)
			w.Fund([]*rig.Node{w.hub}, 100_000_000)
			if within > risk.TimeoutMargin {
				w.keepOnlyReserve()
			}
			for i := range ln.Sat(expiries) {
				for _, e := range crowd {
					e.Far.Hold(e, (amount + i).Msat())
				}
				w.Run()
				w.Mine(1)
			}
			expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](crowd[0].Far.Out).Expiry)
			for _, e := range crowd {
				e.Stop()
			}
			w.hub.Stop()
			w.Mine(int(expiry - w.height()))
			w.hub.Restart()
			for _, e := range crowd {
				w.forceClose(e.Far)
			}
			w.Mine(max(0, w.window()-1))
			for range within {
				w.Advance(2 * time.Second)
				w.Mine(1)
			}
			for _, e := range crowd {
				commitment := w.closedBy(e.Far)
				for i := range ln.Sat(expiries) {
					at, _ := w.minedSpend(w.outputOf(commitment, amount+i))
					require.NotZero(t, at, "timeout %d", i)
				}
			}
		})
	}
}
