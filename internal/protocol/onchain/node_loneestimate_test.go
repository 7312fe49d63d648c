package onchain_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

func newTownWithServers(t *testing.T) *town {
	phone := lightPhone
	phone.Watchful = true
	return newTownOf(t, phone)
}

// hearOneServer has the market rise, and one of the payee's servers say so. coming says that another may yet answer.
func (w *town) hearOneServer(coming bool) {
	market := ln.SatPerVByte(70)
	w.Chain.SetFeeRate(market)
	w.payee.Lookout().Qualify(chain.Caveats{Unseconded: true, Unquoted: coming})
	w.payee.Lookout().Dispute(market)
	w.payee.Estimate(market)
}

// sleepOnAClaim has the payee sleep from the hub's close until that many blocks are left, and returns its settled payment there, which costs 9% to claim.
func (w *town) sleepOnAClaim(blocks int) wire.OutPoint {
	const amount = 120_000
	p, expiry := w.hold(amount)
	commitment := w.payee.Far.Commitments()[0].Tx
	w.hub.Stop()
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	w.payee.Stop()
	w.force(commitment)
	w.Mine(max(144, int(expiry-w.height())) - blocks)
	index := slices.IndexFunc(commitment.TxOut, func(out *wire.TxOut) bool { return out.Value == amount })
	return wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(index)}
}

func (w *town) nextBlockSpends(out wire.OutPoint) bool {
	w.Run()
	w.payee.Stop()
	w.Mine(1)
	return w.minedSpendOf(out)
}

func (w *town) minedSpendOf(out wire.OutPoint) bool {
	for _, spender := range w.Chain.Spenders(out) {
		if spender.Height > 0 {
			return true
		}
	}
	return false
}

func TestOneEarlyRunOnALoneEstimatePaysTheMarket(t *testing.T) {
	t.Parallel()
	w := newTownWithServers(t)
	htlc := w.sleepOnAClaim(100)
	w.hearOneServer(false)
	w.payee.Restart()
	w.Run()
	require.NotEmpty(t, w.Chain.Spenders(htlc))
	require.True(t, w.nextBlockSpends(htlc), "a claim starts at the only estimate")
}

func TestAForceCloseIsMinedOnALoneEstimate(t *testing.T) {
	t.Parallel()
	w := newTownWithServers(t)
	funding := w.payee.Commitments()[0].Tx.TxIn[0].PreviousOutPoint
	w.hub.Stop()
	w.payee.Wire.Cut()
	w.hearOneServer(false)
	w.closeAtRisk(w.payee)
	for blocks := 1; blocks <= 150; blocks++ {
		w.Mine(1)
		require.False(t, blocks < 144 && w.minedSpendOf(funding), "it first waits out a spike")
	}
	require.True(t, w.minedSpendOf(funding), "a force-close is mined once its limit has doubled")
}
