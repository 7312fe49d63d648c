package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func TestATransactionThatCanStillBeMinedIsNeverGivenUp(t *testing.T) {
	r := funded(t, 100_000)
	theirs := r.foreignCoin()[0]
	r.mine(1)
	tx, fee := r.signed(10_000, market, theirs)
	r.chain.Hold(theirs)
	r.publish(tx)
	r.mine(giveUpAfter + 10)
	r.group.Crash()
	r.mine(1)
	require.Len(t, r.group.Keys(keyspace.PublishedTxs), 1)
	r.shows(0, 90_000-fee, 0)
	r.chain.Release(theirs)
	r.mine(chain.FinalDepth)
	r.shows(90_000-fee, 0, 0)
}
