package wallet

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestAChildThatIsFoundBeforeItsParentIsAdoptedAsOurs(t *testing.T) {
	r := funded(t, 1_000_000)
	parent := r.finish(r.build(1))
	child := r.finish(r.build(1))
	before := r.view().Coins
	r.do(func() {
		found := []*wire.MsgTx{r.w.find(child).tx, r.w.find(parent).tx}
		r.w.Forget(parent)
		r.w.adopt(&spendsSeen{txs: found})
	})
	require.Equal(t, before, r.view().Coins)
	r.do(func() { require.NotNil(t, r.w.find(child).Own, "so it can be bumped") })
}

func TestTheCoinOfAnAdoptedChildComesBackWhenItsParentLoses(t *testing.T) {
	r := funded(t, 100_000)
	funding := r.foreignCoin()
	parent, rival := chaintest.Spend(funding, 95_000), chaintest.Spend(funding, 94_000)
	r.chain.Hold(funding[0])
	require.NoError(t, r.chain.Submit(parent))
	child, _ := r.signed(10_000, market, chaintest.Out(parent, 0)...)
	require.NoError(t, r.chain.Submit(child))
	r.do(r.w.SeekLostSpends)
	r.mine(4)
	r.shows(0, 0, 100_000)
	require.Len(t, r.chain.Mempool(), 2, "it is left alone while it can be mined")

	require.NoError(t, r.chain.Force(rival))
	r.mine(2 + chain.FinalDepth)
	require.InDelta(t, 100_000, int64(r.view().Spendable), 2000)
}
