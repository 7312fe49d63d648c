package chain_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

// pickyProxy refuses every request that carries tx, until it is mended.
func pickyProxy(t *testing.T, r *rig, tx *wire.MsgTx) (url string, mend func()) {
	text, _ := chain.Hex(chain.EncodeTx(tx)).MarshalText()
	var mended atomic.Bool
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		if bytes.Contains(body, text) && !mended.Load() {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		req.Body = io.NopCloser(bytes.NewReader(body))
		r.ServeHTTP(w, req)
	}))
	t.Cleanup(s.Close)
	return s.URL, func() { mended.Store(true) }
}

func TestABroadcastThatAProxyRefusesHoldsUpOnlyItsChild(t *testing.T) {
	r := newRig(t, 2)
	large := chaintest.Spend(r.coins[:1], worth-1000)
	url, mend := pickyProxy(t, r, large)
	c := dial(t, chain.Config{URL: url})
	done, verdicts := callback[error](2)
	c.Broadcast(large, done)
	c.Broadcast(chaintest.Spend([]wire.OutPoint{{Hash: large.TxHash()}}, worth-2000), done)
	require.NoError(t, broadcast(t, c, chaintest.Spend(r.coins[1:], worth-1000)))
	require.Len(t, r.Mempool(), 1)
	require.Empty(t, verdicts)

	mend()
	require.NoError(t, await(t, verdicts))
	require.NoError(t, await(t, verdicts))
	require.Len(t, r.Mempool(), 3)
}

func TestABroadcastThatAProxyRefusesGoesToAFallback(t *testing.T) {
	r := newRig(t, 1)
	large := chaintest.Spend(r.coins, worth-1000)
	url, _ := pickyProxy(t, r, large)
	c := dial(t, chain.Config{URL: url, Fallbacks: []chain.Server{{URL: r.url}}})
	require.NoError(t, broadcast(t, c, large))
	require.Len(t, r.Mempool(), 1)
}

func TestABroadcastThatHangsHoldsUpOnlyItsChild(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	stuck := chaintest.Spend(r.coins[:1], worth-1000)
	text, _ := chain.Hex(chain.EncodeTx(stuck)).MarshalText()
	f := chaintest.NewFaulty(t, r.url)
	c := dial(t, chain.Config{URL: f.URL})
	f.Set(chaintest.Fault{HangsOn: string(text)})
	done, verdicts := callback[error](2)
	c.Broadcast(stuck, done)
	c.Broadcast(chaintest.Spend([]wire.OutPoint{r.coins[1], {Hash: stuck.TxHash()}}, 2*worth-3000), done)
	require.NoError(t, broadcast(t, c, chaintest.Spend(r.coins[2:3], worth-1000)))
	require.Empty(t, verdicts)

	f.Set(chaintest.Fault{})
	require.NoError(t, broadcast(t, c, chaintest.Spend(r.coins[3:], worth-1000)))
	require.NoError(t, await(t, verdicts))
	require.NoError(t, await(t, verdicts))
}
