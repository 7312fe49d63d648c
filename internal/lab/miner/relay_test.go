package miner

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestRelayFetchesABlockOnceAndAllElseAfresh(t *testing.T) {
	sim := simchain.New(time.Now())
	served := simchain.NewServer(sim, simchain.ServerConfig{User: "u", Password: "p"})
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		served.ServeHTTP(w, r)
	}))
	defer server.Close()
	near, err := Access{server.URL, "u", "p"}.Relay(t.Context())
	require.NoError(t, err)
	rpc := chain.NewRPC(near.URL, "u", "p")

	for range 2 {
		want := sim.Mine(time.Now()).Hash.String()
		var tip string
		require.NoError(t, rpc.Call(t.Context(), &tip, "getbestblockhash"))
		require.Equal(t, want, tip)
	}
	var first, second chain.Hex
	require.NoError(t, rpc.Call(t.Context(), &first, "getblock", sim.Tip().Hash, 0))
	require.NoError(t, rpc.Call(t.Context(), &second, "getblock", sim.Tip().Hash, 0))
	require.NotEmpty(t, first)
	require.Equal(t, first, second)
	require.EqualValues(t, 3, calls.Load())
	require.ErrorContains(t, chain.NewRPC(near.URL, "u", "wrong").Call(t.Context(), nil, "getblock", sim.Tip().Hash, 0), "password")
}
