package chain_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugOneErrorEndsTheLookIntoTheMempool(t *testing.T) {
	const internalError = -32603
	r := newRig(t, 1)
	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	sound := chaintest.NewFaulty(t, r.url)
	var failed atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		var calls []map[string]any
		if !bytes.Contains(body, []byte("gettxspendingprevout")) || json.Unmarshal(body, &calls) != nil || failed.Swap(true) {
			sound.ServeHTTP(w, req)
			return
		}
		for _, call := range calls {
			call["error"] = chain.RPCError{Code: internalError, Message: "try again"}
		}
		_ = json.NewEncoder(w).Encode(calls) // the caller may have gone
	}))
	t.Cleanup(gateway.Close)
	c := dial(t, chain.Config{URL: gateway.URL})
	first := mempool(t, c, r.coins...)
	require.Len(t, mempool(t, c, r.coins...), 1, "the error has passed")
	openbugs.Expect(t, "faults-5", len(first) == 1, "a look into the mempool outlasts one error")
}
