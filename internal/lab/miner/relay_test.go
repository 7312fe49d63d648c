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

func TestAStalledRelayAnswersAndLearnsOfNoBlock(t *testing.T) {
	sim := simchain.New(time.Now())
	server := httptest.NewServer(simchain.NewServer(sim, simchain.ServerConfig{User: "u", Password: "p"}))
	defer server.Close()
	near, err := Access{server.URL, "u", "p"}.Relay(t.Context())
	require.NoError(t, err)
	heights := func() []int32 {
		var count int32
		var info struct{ Blocks, Headers int32 }
		rpc := chain.NewRPC(near.URL, "u", "p")
		require.NoError(t, rpc.Call(t.Context(), &count, "getblockcount"))
		require.NoError(t, rpc.Call(t.Context(), &info, "getblockchaininfo"))
		return []int32{count, info.Blocks, info.Headers}
	}
	old := sim.Tip().Height
	require.NoError(t, near.Stall(true))
	sim.Mine(time.Now())
	require.NoError(t, near.Stall(true))
	require.Equal(t, []int32{old, old, old}, heights())
	require.NoError(t, near.Stall(false))
	require.Equal(t, []int32{old + 1, old + 1, old + 1}, heights())

	batch := tips{"getblockcount": []byte("7")}.rewrite([]byte(`[{"method":"uptime"},{"method":"getblockcount"}]`), []byte(`[{"result":1},{"result":9}]`))
	require.JSONEq(t, `[{"result":1},{"result":7}]`, string(batch))
}
