package onchain

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// The claim needs both coins. It can afford to replace either's transaction, but not the two together.
func TestOnlyAClaimInItsLastRunsPassesItsBudgetToPoolCoins(t *testing.T) {
	market := ln.SatPerVByte(120)
	p := planner{cheap: market, dear: market}
	for i := range uint32(2) {
		at := wire.OutPoint{Index: i}
		rival := &wallet.Rival{Spends: at, Fee: 28_000, Weight: risk.ClaimWeight}
		p.lots = append(p.lots, lot{coin: wallet.Coin{OutPoint: at, Amount: 30_000}, rival: rival})
	}
	for runs, coins := range map[int]int{5: 0, 2: 0, 1: 2, 0: 2} {
		claim := part{tx: feebump.Tx{Weight: risk.BatchWeight + risk.BatchedWeight}, value: 100_000, limit: 50_000}
		d := &demand{parts: []part{claim}, rate: market, runs: runs, takes: signedCoins}
		require.Len(t, p.pick(d, p.lots, market).lots, coins, "with %d runs left", runs)
	}
}
