package chain_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestALookUpEndsThoughABlockComesBeforeEveryCall(t *testing.T) {
	r := newRig(t, 2)
	born := r.Tip().Height
	c := dial(t, chain.Config{URL: r.url})
	require.NoError(t, r.Submit(chaintest.Spend(r.coins[:1], worth/2)))
	server := *r.handler.Load()
	r.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Mine(epoch)
		server.ServeHTTP(w, req)
	}))))
	// Next would not do: it reads a block by its height only while the tip stands still for one call.
	require.Eventually(t, func() bool { return c.Tip().Height > born }, patience, time.Millisecond)

	got := outputs(t, c, r.coins...)
	require.Zero(t, got[0])
	require.True(t, got[1].Unspent)
}
