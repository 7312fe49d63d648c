package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAClaimGetsAnotherCoinIfItsOwnWasSpentOnTheWay(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.hold(stake)
	w.payee.Stop()
	w.forceClose(w.payee.Far)
	w.Mine(int(expiry-w.height()) - 1)
	coins := w.hub.Wallet().Coins

	// The wallet grants a coin for the timeout, and the shard hears of that only after the next block.
	w.hub.Control().Stalled = true
	w.Mine(1)
	for _, coin := range coins {
		require.NoError(t, w.Chain.Force(w.spendOwn(w.hub, coin.OutPoint)))
	}
	w.Mine(1)
	w.hub.Control().Stalled = false

	w.mineUntil(12, func() bool { return p.Answer != nil })
	p.Fails(op.NoRoute)
}
