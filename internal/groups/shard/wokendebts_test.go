package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestAWokenWalletGivesAHubATurnToRepayALostFunding(t *testing.T) {
	for _, blocks := range []int{1, 2200} {
		m := newMarket(t)
		m.succeeds(m.invoice(firstAmount))
		m.wire.From(m.hub).HoldAt(lnwire.TypeOpenChannel)
		m.doubleSpend(1)
		m.wire.Cut()
		m.Mine(blocks)
		m.Advance(48 * time.Hour)
		m.phone.Crash()
		m.Run()
		require.Contains(t, m.duty(), "owes", blocks)
	}
}
