package chain_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
)

func TestAFailureFromBeforeAServerReturnedDoesNotLeaveIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	stalled, sound := chaintest.NewFaulty(t, r.url), chaintest.NewFaulty(t, r.url)
	old := r.Tip()
	r.mine(10)
	stalled.Set(chaintest.Fault{Down: true})
	sound.Set(chaintest.Fault{Down: true})

	// The first greeting is Dial's. The second fails only once both servers are back.
	var greetings atomic.Int32
	held, fail := make(chan struct{}), make(chan struct{})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.Contains(body, []byte("getblockchaininfo")) || greetings.Add(1) != 2 {
			sound.ServeHTTP(w, req)
			return
		}
		close(held)
		select {
		case <-fail:
		case <-req.Context().Done():
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer front.Close()

	c, err := chain.Dial(t.Context(), chain.Config{
		URL: stalled.URL, Fallbacks: []chain.Server{{URL: front.URL}}, Poll: time.Hour,
		Offline: &chain.Offline{Genesis: *consensus.Regtest.GenesisHash, After: patience},
	})
	require.NoError(t, err)
	defer c.Close()
	<-held
	sound.Set(chaintest.Fault{})
	stalled.Set(chaintest.Fault{StuckAt: old})
	require.Eventually(t, func() bool { return !strings.Contains(c.Lookout().Duty(time.Now()), "yet to be heard") }, patience, time.Millisecond)
	close(fail)
	require.Eventually(t, func() bool { return c.Tip() == r.Tip() }, patience, time.Millisecond)
}
