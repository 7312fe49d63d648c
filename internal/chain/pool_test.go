package chain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestAMempoolThatCannotBeSearchedIsRead(t *testing.T) {
	t.Parallel()
	const others = 150
	for name, fault := range map[string]chaintest.Fault{
		"the server lacks the call": {Lacks: "gettxspendingprevout"},
		"it refuses it":             {Refuses: "gettxspendingprevout"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, others+2)
			for i := range others {
				require.NoError(t, r.Submit(chaintest.Spend(r.coins[2+i:][:1], worth/2)))
			}
			f := chaintest.NewFaulty(t, r.url)
			f.Set(fault)
			c := dial(t, chain.Config{URL: f.URL})
			require.Empty(t, mempool(t, c, r.coins[:2]...))

			first, replacement := chaintest.Spend(r.coins[:2], 2*worth-1000), chaintest.Spend(r.coins[1:2], worth-5000)
			for _, tx := range []*wire.MsgTx{first, replacement} {
				require.NoError(t, r.Submit(tx))
				require.Equal(t, []chainhash.Hash{tx.TxHash()}, mempool(t, c, r.coins[:2]...))
			}
			r.Mine(epoch)
			require.Empty(t, mempool(t, c, r.coins...))
			require.Equal(t, others+4, r.calls("getrawtransaction"), "only a spender is downloaded twice")
		})
	}
}

func TestAFallbackShowsAMempoolThatTheServerHides(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Refuses: "gettxspendingprevout", Lacks: "getrawmempool"})
	c := dial(t, chain.Config{URL: f.URL, Fallbacks: []chain.Server{{URL: r.url}}})
	require.Len(t, mempool(t, c, r.coins...), 1)
}

func TestAFailedDownloadHidesNoSpender(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Refuses: "getrawtransaction"})
	done, found := callback[[]*wire.MsgTx](1)
	dial(t, chain.Config{URL: f.URL}).Mempool(r.coins, done)
	require.Eventually(t, func() bool { return r.calls("getrawtransaction") > 1 || len(found) > 0 }, patience, time.Millisecond)
	f.Set(chaintest.Fault{})
	require.Len(t, await(t, found), 1)
}

func TestANodeIsBlindWhileItDownloadsAMempoolForItsFirstLook(t *testing.T) {
	t.Parallel()
	const others = 1100
	r := newRig(t, others+1)
	for i := range others {
		require.NoError(t, r.Submit(chaintest.Spend(r.coins[1+i:][:1], worth/2)))
	}
	f, release := chaintest.NewFaulty(t, r.url), make(chan struct{})
	f.Set(chaintest.Fault{Lacks: "gettxspendingprevout", Corrupt: func(method string, raw []byte) []byte {
		if method == "getrawtransaction" {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return raw
	}})
	c := dial(t, chain.Config{URL: f.URL})
	done, found := callback[[]*wire.MsgTx](1)
	c.Mempool(r.coins[:2], done)
	require.Eventually(t, func() bool { return c.Lookout().Sight(time.Now()).ChainUnsynced == chain.Unsearched }, patience, time.Millisecond)
	close(release)
	require.Len(t, await(t, found), 1)
	require.NotEqual(t, chain.Unsearched, c.Lookout().Sight(time.Now()).ChainUnsynced)
}
