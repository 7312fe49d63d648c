package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestBtcdOutputsAreFoundByPlace(t *testing.T) {
	cfg := chaintest.StartBtcd(t)
	cfg.Fees = "estimatefee"
	rpc := chain.NewRPC(cfg.URL, cfg.User, cfg.Password)
	require.NoError(t, rpc.Call(t.Context(), nil, "generate", 101))
	c := dial(t, cfg)
	before, tx := c.Tip(), chaintest.Spend(chaintest.Out(next(t, c, chain.Cursor{Hash: c.Genesis()}).Txs[0].MsgTx, 0), 20e8, 30e8-1000)
	require.NoError(t, broadcast(t, c, tx))
	require.NoError(t, rpc.Call(t.Context(), nil, "generate", 1))
	next(t, c, before)

	for _, index := range []chain.Index{c.Index(), chain.IndexOver(c)} {
		found, err := index.OutputsAt(t.Context(), 102, []ln.ShortID{ln.NewShortID(102, 2, 0), ln.NewShortID(102, 1, 0), ln.NewShortID(102, 1, 7)})
		require.NoError(t, err)
		require.Equal(t, []chain.PlacedOutput{
			{NoTransaction: true},
			{OutPoint: chaintest.Out(tx, 0)[0], Output: chain.Output{Unspent: true, Amount: 20e8, Script: chaintest.Anyone, Confirmations: 1}},
			{OutPoint: chaintest.Out(tx, 7)[0]},
		}, found)
	}
}

func TestAnIndexDoesNotBelieveAServerThatWentBack(t *testing.T) {
	r := newRig(t, 1)
	c := dial(t, chain.Config{URL: r.url})
	r.serve(simchain.New(epoch))
	_, err := c.Index().Outputs(t.Context(), r.coins)
	require.ErrorContains(t, err, "lacks blocks")
}
