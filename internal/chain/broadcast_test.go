package chain_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/simchain"
)

// crowded puts two rules of bitcoind's before a chain: a full mempool's minimum, which one transaction
// misses unless it comes in a package, and the default of maxfeerate, which all the others exceed.
type crowded struct {
	*rig
	cheap *wire.MsgTx
	floor string
}

func (c crowded) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var calls []struct {
		Method string
		Params []any
	}
	_ = json.NewDecoder(req.Body).Decode(&calls)
	rpc := chain.NewRPC(c.url, "", "")
	defer rpc.Close()
	replies := make([]map[string]any, len(calls))
	for i, call := range calls {
		var result any
		var err error
		cheap, _ := chain.Hex(chain.EncodeTx(c.cheap)).MarshalText()
		switch sends := call.Method == "sendrawtransaction"; {
		case sends && call.Params[0] == string(cheap):
			err = &chain.RPCError{Code: chain.CodeRejected, Message: c.floor + ", 200 < 2000"}
		case (sends || call.Method == "submitpackage") && (len(call.Params) < 2 || call.Params[1] != 0.0):
			err = &chain.RPCError{Code: chain.CodeVerify, Message: "Fee exceeds maximum configured by user (e.g. -maxtxfee, maxfeerate)"}
		case call.Method == "submitpackage":
			result = map[string]string{"package_msg": "success"}
			for _, raw := range call.Params[0].([]any) {
				if err := rpc.Call(req.Context(), nil, "sendrawtransaction", raw); err != nil {
					result = map[string]any{"package_msg": "transaction failed", "tx-results": map[string]any{"wtxid": map[string]string{"error": err.Error()}}}
				}
			}
		default:
			err = rpc.Call(req.Context(), &result, call.Method, call.Params...)
		}
		var refusal *chain.RPCError
		errors.As(err, &refusal)
		replies[i] = map[string]any{"id": i, "result": result, "error": refusal}
	}
	_ = json.NewEncoder(w).Encode(replies)
}

func dialCrowded(t *testing.T, r *rig, cheap *wire.MsgTx, floor string) *chain.Client {
	s := httptest.NewServer(crowded{r, cheap, floor})
	t.Cleanup(s.Close)
	return dial(t, chain.Config{URL: s.URL})
}

// The child of a large parent pays for both, which can be over 10,000 sat/vB of its own size.
func TestNoBroadcastIsRefusedForPayingTooMuch(t *testing.T) {
	r := newRig(t, 2)
	c := dialCrowded(t, r, chaintest.Spend(r.coins[:1], worth-200), "mempool full")
	require.NoError(t, broadcast(t, c, chaintest.Spend(r.coins[1:], 1000)))
}

func TestAChildCarriesItsParentIntoAFullMempool(t *testing.T) {
	childCarriesParent(t, "mempool min fee not met")
}

func TestAChildCarriesItsParentOverARaisedRelayFloor(t *testing.T) {
	childCarriesParent(t, "min relay fee not met")
}

func childCarriesParent(t *testing.T, floor string) {
	r := newRig(t, 1)
	parent := chaintest.Spend(r.coins, worth-200)
	anchor := wire.OutPoint{Hash: parent.TxHash()}
	c := dialCrowded(t, r, parent, floor)
	require.ErrorContains(t, broadcast(t, c, parent), floor)
	require.ErrorContains(t, broadcast(t, c, chaintest.Spend([]wire.OutPoint{{Hash: chainhash.Hash{1}}}, 1000)), "missing")
	require.Empty(t, r.Mempool())

	require.NoError(t, broadcast(t, c, chaintest.Spend([]wire.OutPoint{anchor}, worth-50_000)))
	require.Len(t, r.Mempool(), 2)
	require.ErrorContains(t, broadcast(t, c, chaintest.Spend([]wire.OutPoint{{Hash: anchor.Hash, Index: 1}}, 1000)), "transaction failed; sendrawtransaction")
}

func TestAPackageHasEveryParentThatTheServerNeeds(t *testing.T) {
	for _, policy := range []simchain.Policy{simchain.Core28, simchain.Core31} {
		r := newRig(t, 4)
		r.SetPolicy(policy)
		r.SetMempoolMinFee(ln.SatPerVByte(20))
		c, mined := dial(t, chain.Config{URL: r.url}), chaintest.Spend(r.coins[3:], worth-200)
		require.Error(t, broadcast(t, c, mined))
		require.NoError(t, r.Force(mined))
		r.mine(1)
		inputs := chaintest.Out(mined, 0)
		for i, fee := range []int64{5000, 200, 200} {
			parent := chaintest.Spend(r.coins[i:i+1], worth-fee)
			require.Equal(t, fee == 200, broadcast(t, c, parent) != nil)
			inputs = append(inputs, chaintest.Out(parent, 0)...)
		}
		require.NoError(t, broadcast(t, c, chaintest.Spend(inputs, 4*worth-50_000)))
		require.Len(t, r.Mempool(), 4)
	}
}

// With -privatebroadcast, Bitcoin Core accepts a transaction before it has it in its own mempool.
func TestAChildFollowsAParentThatIsBroadcastPrivately(t *testing.T) {
	r := newRig(t, 1)
	parent := chaintest.Spend(r.coins, worth-5000)
	child := chaintest.Spend(chaintest.Out(parent, 0), worth-50_000)
	target, err := url.Parse(r.url)
	require.NoError(t, err)
	refused := make(chan struct{}, 1)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		sends := func(tx *wire.MsgTx) bool { return bytes.Contains(body, hex.AppendEncode(nil, chain.EncodeTx(tx))) }
		if sends(parent) {
			_, _ = io.WriteString(w, `[{"id":0,"result":null}]`)
			return
		}
		req.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, req)
		if sends(child) && len(refused) == 0 {
			refused <- struct{}{}
		}
	}))
	t.Cleanup(s.Close)
	c := dial(t, chain.Config{URL: s.URL})
	require.NoError(t, broadcast(t, c, parent))
	verdict := make(chan error, 1)
	c.Broadcast(child, func(err error) { verdict <- err })
	<-refused
	require.NoError(t, r.Submit(parent))
	require.NoError(t, <-verdict)
	require.Len(t, r.Mempool(), 2)
}

func TestAChildCarriesBackAParentThatWasJustEvicted(t *testing.T) {
	r := newRig(t, 1)
	parent := chaintest.Spend(r.coins, worth-200)
	c := dial(t, chain.Config{URL: r.url})
	require.NoError(t, broadcast(t, c, parent))
	r.SetMempoolMinFee(ln.SatPerVByte(20))
	require.Empty(t, r.Mempool())
	require.True(t, chain.BelowFloor(broadcast(t, c, parent)))

	require.NoError(t, broadcast(t, c, chaintest.Spend(chaintest.Out(parent, 0), worth-50_000)))
	require.Len(t, r.Mempool(), 2)
}

func TestAChildCarriesBackAnEvictedParentThatWasNotSentAgain(t *testing.T) {
	r := newRig(t, 1)
	parent := chaintest.Spend(r.coins, worth-200)
	c := dial(t, chain.Config{URL: r.url})
	require.NoError(t, broadcast(t, c, parent))
	r.SetMempoolMinFee(ln.SatPerVByte(20))
	require.NoError(t, broadcast(t, c, chaintest.Spend(chaintest.Out(parent, 0), worth-50_000)))
	require.Len(t, r.Mempool(), 2)
}

// A child of the peer's commitment is refused until that appears, while a rival child spends its coin.
func TestAChildDoesNotWaitForAParentWhoseOutputARivalSpends(t *testing.T) {
	for blocks := range 2 {
		r := newRig(t, 1)
		c, parent := dial(t, chain.Config{URL: r.url}), chaintest.Spend(r.coins, worth-5000)
		require.NoError(t, broadcast(t, c, parent))
		for range blocks {
			r.mine(1)
		}
		coin := chaintest.Out(parent, 0)
		require.NoError(t, broadcast(t, c, chaintest.Spend(coin, worth-10_000)))
		orphan := chaintest.Spend(append(coin, wire.OutPoint{Hash: chainhash.Hash{1}}), worth-50_000)
		require.ErrorContains(t, broadcast(t, c, orphan), "missing")
	}
}
