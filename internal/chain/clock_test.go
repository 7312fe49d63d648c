package chain_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

func TestOnlyAServerOnAnotherHostTellsTheDate(t *testing.T) {
	r := newRig(t, 1)
	_, told := dial(t, chain.Config{URL: r.url}).ServersDate()
	require.False(t, told)

	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.2:0") // which is called from 127.0.0.1
	if err != nil {
		t.Skip("this host has only one loopback address:", err)
	}
	apart := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("Date", epoch.UTC().Format(http.TimeFormat))
		r.ServeHTTP(w, req)
	})}}
	apart.Start()
	t.Cleanup(apart.Close)
	date, told := dial(t, chain.Config{URL: apart.URL}).ServersDate()
	require.True(t, told)
	require.WithinRange(t, date, epoch, epoch.Add(2*time.Minute))
}
