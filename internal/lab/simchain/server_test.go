package simchain

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func serve(t *testing.T, c *Chain) string {
	s := httptest.NewServer(NewServer(c, ServerConfig{User: "lab", Password: "secret"}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestControl(t *testing.T) {
	c, ctx := New(epoch), t.Context()
	url := serve(t, c)
	_, err := NewControl(url, "lab", "wrong").Tip(ctx)
	require.ErrorContains(t, err, "password")

	ctl := NewControl(url, "lab", "secret")
	coin, err := ctl.Fund(ctx, wire.NewTxOut(worth, chaintest.Anyone))
	require.NoError(t, err)
	require.NoError(t, ctl.SetFeeRate(ctx, 2000))
	require.Equal(t, ln.FeeRate(2000), c.FeeRate())
	first, second := spend(coin, worth-1000), spend(coin, worth-5000)
	require.NoError(t, ctl.Hold(ctx, coin...))
	require.NoError(t, ctl.Submit(ctx, first))
	require.NoError(t, ctl.Submit(ctx, second))
	tip, err := ctl.Mine(ctx, 2)
	require.NoError(t, err)
	require.Equal(t, c.Tip(), tip)
	pool, err := ctl.Mempool(ctx)
	require.NoError(t, err)
	require.Equal(t, []chainhash.Hash{second.TxHash()}, pool)

	require.NoError(t, ctl.Release(ctx, coin...))
	require.NoError(t, ctl.Force(ctx, first))
	holds(t, c.Mine(epoch), first)
	require.NoError(t, ctl.Reorg(ctx, 1, second))
	records, err := ctl.Spenders(ctx, coin[0])
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, first.WitnessHash(), records[0].Tx.WitnessHash())
	require.False(t, records[0].Valid)
	r, found, err := ctl.Lookup(ctx, second.TxHash())
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, Record{Tx: r.Tx, ID: r.Tx.TxHash(), Fee: 5000, Height: c.Tip().Height, Valid: true}, r)
	_, found, err = ctl.Lookup(ctx, chainhash.Hash{1})
	require.NoError(t, err)
	require.False(t, found)
}

// The answers must fit the types that btcd's and lnd's clients read bitcoind with.
func TestBitcoindCalls(t *testing.T) {
	c := New(epoch)
	coin := fund(t, c, 1, chaintest.Anyone)
	tx := spend(coin, worth-1000)
	rpc := chain.NewRPC(serve(t, c), "lab", "secret")
	call := func(result any, method string, params ...any) {
		t.Helper()
		require.NoError(t, rpc.Call(t.Context(), result, method, params...))
	}

	var info btcjson.GetBlockChainInfoResult
	call(&info, "getblockchaininfo")
	require.Equal(t, []any{"regtest", c.Tip().Height}, []any{info.Chain, info.Blocks})
	var network btcjson.GetNetworkInfoResult
	call(&network, "getnetworkinfo")
	require.True(t, network.Version >= 220000 && network.LocalRelay)
	var fee btcjson.EstimateSmartFeeResult
	call(&fee, "estimatesmartfee", 6, "CONSERVATIVE")
	require.Equal(t, 0.00005, *fee.FeeRate)
	var deployments struct {
		Deployments map[string]struct{ Active bool }
	}
	call(&deployments, "getdeploymentinfo")
	require.True(t, deployments.Deployments["taproot"].Active)
	var block btcjson.GetBlockVerboseResult
	call(&block, "getblock", c.Tip().Hash)
	require.Equal(t, coin[0].Hash.String(), block.Tx[1])
	call(nil, "uptime")
	call(nil, "getpeerinfo")

	var verdicts []btcjson.TestMempoolAcceptResult
	call(&verdicts, "testmempoolaccept", []rawTx{{tx}, {spend(out(tx, 0), 1000)}}, 0.1)
	require.True(t, verdicts[0].Allowed)
	require.Equal(t, "missing-inputs", verdicts[1].RejectReason)
	require.Empty(t, c.Mempool())

	call(nil, "sendrawtransaction", rawTx{tx})
	var pool btcjson.GetMempoolInfoResult
	call(&pool, "getmempoolinfo")
	require.EqualValues(t, 1, pool.Size)
	var spenders []btcjson.GetTxSpendingPrevOutResult
	call(&spenders, "gettxspendingprevout", []object{{"txid": coin[0].Hash, "vout": coin[0].Index}})
	require.Equal(t, tx.TxHash().String(), spenders[0].SpendingTxid)
	var raw btcjson.TxRawResult
	call(&raw, "getrawtransaction", coin[0].Hash, 1)
	require.Equal(t, c.Tip().Hash.String(), raw.BlockHash)
	var output *btcjson.GetTxOutResult
	call(&output, "gettxout", coin[0].Hash, coin[0].Index, false)
	require.Equal(t, 0.1, output.Value)
	call(&output, "gettxout", coin[0].Hash, coin[0].Index)
	require.Nil(t, output, "the mempool counts by default")

	stale := c.Tip().Hash
	require.NoError(t, c.Reorg(epoch, 1))
	var header btcjson.GetBlockHeaderVerboseResult
	call(&header, "getblockheader", stale)
	require.EqualValues(t, -1, header.Confirmations)
}

func post(h http.Handler, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	return w
}

var badRequests = []struct {
	body         string
	status, code int
}{
	{`{`, 500, chain.CodeParse},
	{`7`, 400, chain.CodeBadRequest},
	{`{"method":"nothing"}`, 404, chain.CodeNoMethod},
	{`{"method":"getblock"}`, 500, chain.CodeMisc},
	{`{"method":"getblock","params":["xyz"]}`, 500, chain.CodeBadParameter},
	{`{"method":"getblockhash","params":[-1]}`, 500, chain.CodeBadParameter},
	{fmt.Sprintf(`{"method":"getblockheader","params":["%064d",true]}`, 1), 500, chain.CodeNotFound},
	{`{"method":"sendrawtransaction","params":["00"]}`, 500, chain.CodeUndecodable},
	{fmt.Sprintf(`{"method":"lab_force","params":["%x"]}`, chain.EncodeTx(spend([]wire.OutPoint{{Index: 1}}, 1000))), 500, chain.CodeVerify},
	{`{"method":"lab_reorg","params":[1,[]]}`, 500, chain.CodeBadParameter},
	{`{"method":"lab_fund","params":[[null]]}`, 500, chain.CodeBadParameter},
}

func TestErrorCodes(t *testing.T) {
	h := NewServer(New(epoch), ServerConfig{})
	for _, test := range badRequests {
		w := post(h, test.body)
		var r reply
		require.NoError(t, json.Unmarshal(w.Body.Bytes(), &r))
		require.Equal(t, [2]int{test.status, test.code}, [2]int{w.Code, r.Error.Code}, test.body)
	}
	w := post(h, `[{"id":"a","method":"getblockcount"},{"id":2,"method":"nothing"}]`)
	require.Equal(t, http.StatusOK, w.Code)
	require.JSONEq(t, `[{"id":"a","result":101,"error":null},{"id":2,"result":null,"error":{"code":-32601,"message":"Method not found"}}]`, w.Body.String())
}

func FuzzServer(f *testing.F) {
	for _, test := range badRequests {
		f.Add(test.body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		// A chain of its own, so that a failing input fails again by itself.
		require.True(t, json.Valid(post(NewServer(New(epoch), ServerConfig{}), body).Body.Bytes()))
	})
}
