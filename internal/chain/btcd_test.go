package chain_test

import (
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestBtcdClient(t *testing.T) {
	cfg := chaintest.StartBtcd(t)
	rpc := chain.NewRPC(cfg.URL, cfg.User, cfg.Password)
	mine := func(n int) chainhash.Hash {
		var hashes []chainhash.Hash
		require.NoError(t, rpc.Call(t.Context(), &hashes, "generate", n))
		return hashes[n-1]
	}
	_, err := chain.Dial(t.Context(), cfg)
	require.ErrorContains(t, err, "estimatefee with btcd")
	cfg.Fees = "estimatefee"
	c := dial(t, cfg)
	require.Equal(t, *chaincfg.RegressionNetParams.GenesisHash, c.Genesis())
	require.Positive(t, c.FeeRate())

	top := mine(101)
	at := chain.Cursor{Hash: c.Genesis()}
	coin := chaintest.Out(next(t, c, at).Txs[0].MsgTx, 0)
	for at.Hash != top {
		at = next(t, c, at).Cursor
	}
	require.EqualValues(t, 101, at.Height)
	mature := chain.Output{Unspent: true, Amount: 50e8, Script: chaintest.Anyone, Confirmations: 101, Coinbase: true}

	first, bump := chaintest.Spend(coin, 50e8-1000), chaintest.Spend(coin, 50e8-5001)
	require.NoError(t, broadcast(t, c, first))
	require.NoError(t, broadcast(t, c, first), "already in the mempool")
	require.NoError(t, broadcast(t, c, bump))
	require.Error(t, broadcast(t, c, first), "replaced")
	made := chaintest.Out(bump, 0)[0]
	require.Equal(t, []chainhash.Hash{bump.TxHash()}, mempool(t, c, made, coin[0]))
	limited := dial(t, chain.Config{URL: cfg.URL, User: "limited", Password: "l", Fees: cfg.Fees})
	require.Equal(t, []chainhash.Hash{bump.TxHash()}, mempool(t, limited, made, coin[0]))
	require.Equal(t, []chain.Output{mature, {}, {}, {}, {}}, outputs(t, c, coin[0], made,
		wire.OutPoint{Hash: coin[0].Hash, Index: 9}, wire.OutPoint{Hash: coin[0].Hash, Index: wire.MaxPrevOutIndex}, wire.OutPoint{}))

	mine(1)
	stale := next(t, c, at)
	require.Equal(t, bump.TxHash(), stale.Spender(coin[0]).ID)
	require.Equal(t, []chain.Output{{}, {Unspent: true, Amount: 50e8 - 5001, Script: chaintest.Anyone, Confirmations: 1}}, outputs(t, c, coin[0], made))
	require.NoError(t, broadcast(t, c, bump), "already mined")

	// A different transaction keeps the new branch from repeating the invalidated block.
	require.NoError(t, rpc.Call(t.Context(), nil, "invalidateblock", stale.Hash))
	rival := chaintest.Spend(coin, 50e8-20_000)
	require.NoError(t, broadcast(t, c, rival))
	mine(2)
	for _, reader := range []*chain.Client{c, dial(t, cfg)} {
		b := next(t, reader, stale.Cursor)
		require.Equal(t, at.Hash, b.Prev)
		require.NotNil(t, b.Tx(rival.TxHash()))
		require.False(t, outputs(t, reader, made)[0].Unspent)
	}
}
