package chain_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

// startBtcd builds the btcd that this module depends on, and runs it alone on regtest.
func startBtcd(t *testing.T) chain.Config {
	if testing.Short() {
		t.Skip("skipped: -short leaves out building btcd")
	}
	dir := t.TempDir()
	program := filepath.Join(dir, "btcd")
	output, err := exec.Command("go", "build", "-o", program, "github.com/btcsuite/btcd").CombinedOutput()
	require.NoError(t, err, "%s", output)
	miner, err := address.NewAddressWitnessScriptHash(chaintest.Anyone[2:], &chaincfg.RegressionNetParams)
	require.NoError(t, err)

	cmd := exec.CommandContext(t.Context(), program, "--regtest", "--nolisten", "--nodnsseed", "--rejectnonstd",
		"--notls", "--rpclisten=127.0.0.1:0", "--rpcuser=u", "--rpcpass=p", "--utxocachemaxsize=1",
		"--datadir="+dir, "--logdir="+dir, "--miningaddr="+miner.String())
	cmd.Env = []string{"HOME=" + dir}
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the context kills it
	found, addr := callback[string](2)
	go func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			if _, listening, ok := strings.Cut(lines.Text(), "RPC server listening on "); ok {
				found(listening)
			}
		}
		found("btcd has exited")
	}()
	listening := await(t, addr)
	require.Contains(t, listening, "127.0.0.1:")
	return chain.Config{URL: "http://" + listening, User: "u", Password: "p"}
}

func TestBtcdClient(t *testing.T) {
	cfg := startBtcd(t)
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
