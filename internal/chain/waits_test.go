package chain

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestAnExchangeEndsOnlyForSilence(t *testing.T) {
	t.Parallel()
	const silence = 2 * time.Second
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for range 150 {
			_, _ = io.WriteString(w, " ")
			w.(http.Flusher).Flush()
			if strings.Contains(string(body), "stall") {
				<-r.Context().Done()
				return
			}
			time.Sleep(silence / 100)
		}
		_, _ = io.WriteString(w, `[{"id":0,"result":7}]`)
	}))
	defer s.Close()
	rpc := NewRPC(s.URL, "", "")
	rpc.silence = silence
	require.NoError(t, rpc.Call(t.Context(), nil, "trickle"))
	require.ErrorIs(t, rpc.Call(t.Context(), nil, "stall"), errSilence)
}

// serving answers every call of a batch with what a function gives for its method.
func serving(t *testing.T, answer func(method string) any) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var calls []map[string]any
		require.NoError(t, json.NewDecoder(r.Body).Decode(&calls))
		for _, c := range calls {
			c["result"] = answer(c["method"].(string))
		}
		require.NoError(t, json.NewEncoder(w).Encode(calls))
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestTheFeesAreTodaysBeforeAWokenNodeGoesOn(t *testing.T) {
	var rate atomic.Int64
	rate.Store(300)
	c, err := Dial(t.Context(), Config{Poll: time.Minute, URL: serving(t, func(method string) any {
		if method == "estimatesmartfee" {
			return map[string]any{"feerate": float64(rate.Load()) / 1e5}
		}
		return nil
	})})
	require.NoError(t, err)
	c.Close()
	rate.Store(5)
	require.Equal(t, c.feesRead, c.feesRead.Round(0), "the monotonic clock stands still during a sleep")
	c.feesRead = c.feesRead.Add(-time.Hour)
	c.lookout.Woke(time.Now())
	require.NoError(t, c.moveTip(t.Context()))
	require.False(t, c.lookout.Sight(time.Now()).Waking)
	require.Equal(t, ln.SatPerVByte(5), c.FeeRate())
}

func TestAnEstimateThatGoesAstrayAtAWakeLeavesTheRateUnknown(t *testing.T) {
	var rate atomic.Int64
	rate.Store(300)
	c, err := Dial(t.Context(), Config{Poll: time.Minute, URL: serving(t, func(method string) any {
		if method != "estimatesmartfee" {
			return nil
		}
		if rate.Load() == 0 {
			panic(http.ErrAbortHandler)
		}
		return map[string]any{"feerate": float64(rate.Load()) / 1e5}
	})})
	require.NoError(t, err)
	c.Close()
	unpriced := func() bool {
		require.NoError(t, c.moveTip(t.Context()))
		return c.lookout.Sight(time.Now()).Unpriced
	}
	wake := func() {
		rate.Store(0)
		c.feesRead = c.feesRead.Add(-time.Hour)
		c.lookout.Woke(time.Now())
		require.True(t, unpriced())
	}
	wake()
	rate.Store(5)
	require.False(t, unpriced())
	require.Equal(t, ln.SatPerVByte(5), c.FeeRate())

	wake()
	c.feesAstray = c.feesAstray.Add(-time.Hour)
	wake() // The sleep is no part of the wait.

	c.lookout.awake = time.Now().Add(-time.Hour)
	c.feesAstray = c.feesAstray.Add(-estimatePatience)
	require.False(t, unpriced(), "a server that never answers this call has no estimate")
	require.True(t, c.lookout.Guessing())
}

func TestLastWeeksRateDoesNotStandInForAMissingEstimate(t *testing.T) {
	var rate atomic.Int64
	rate.Store(300)
	c, err := Dial(t.Context(), Config{Poll: time.Minute, URL: serving(t, func(method string) any {
		if method == "estimatesmartfee" {
			return map[string]any{"feerate": float64(rate.Load()) / 1e5}
		}
		return nil
	})})
	require.NoError(t, err)
	c.Close()
	rate.Store(0)
	after := func(sleep time.Duration) ln.FeeRate {
		c.feesRead = c.feesRead.Add(-sleep)
		require.NoError(t, c.moveTip(t.Context()))
		return c.FeeRate()
	}
	require.Equal(t, ln.SatPerVByte(300), after(time.Hour))
	require.Equal(t, ln.SatPerVByte(unknownFeeRate), after(7*24*time.Hour))
}
