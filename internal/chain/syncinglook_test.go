package chain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestALookIntoTheMempoolWaitsForAServerThatIsSyncing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Syncing: true, StuckAt: r.Tip()})
	r.mine(10)
	c := dial(t, chain.Config{URL: f.URL})
	done, found := callback[[]*wire.MsgTx](1)
	c.Mempool(r.coins, done)
	sees(t, c, chain.Syncing)
	polls := r.calls("getblockchaininfo")
	require.Eventually(t, func() bool { return r.calls("getblockchaininfo") > polls+3 }, patience, time.Millisecond)

	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	f.Set(chaintest.Fault{})
	require.Len(t, await(t, found), 1)
}
