package wallet

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func paying(funding []wire.OutPoint, amount int64, script []byte) *wire.MsgTx {
	tx := chaintest.Spend(funding)
	tx.AddTxOut(wire.NewTxOut(amount, script))
	return tx
}

func TestAStartFindsTheBeatenCloseThatAnEarlierReleaseKept(t *testing.T) {
	r := funded(t)
	funding, script := r.foreignCoin(), r.address()
	require.NoError(t, r.chain.Submit(paying(funding, 90_000, script)))
	r.mine(chain.FinalDepth)
	r.do(func() {
		tx := paying(funding, 95_000, script)
		r.w.savePublished(&published{id: tx.TxHash(), Raw: chain.EncodeTx(tx), Since: r.w.Height(), Signed: funding})
	})
	r.group.Crash()
	r.shows(90_000, 0, 0)
	r.mine(1)
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))
}

func TestACloseIsGivenUpOnlyIfItsFundingIsGone(t *testing.T) {
	r := funded(t, 1_000_000)
	gone, held := r.foreignCoin(), r.foreignCoin()
	require.NoError(t, r.chain.Submit(chaintest.Spend(gone, 90_000)))
	r.mine(1)
	r.chain.Hold(held[0], r.view().Coins[0].OutPoint)
	opening, _ := r.signed(100_000, market)
	r.publish(opening)
	waiting := r.view().Pending
	for amount, funding := range map[int64][]wire.OutPoint{90_000: gone, 80_000: held, 70_000: chaintest.Out(opening, 0)} {
		tx := paying(funding, amount, r.address())
		r.do(func() { r.w.PublishShared(tx, funding[0], nil, nil) })
	}
	r.mine(giveUpAfter + 2)
	r.shows(0, waiting+80_000+70_000, 0)
}
