package api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/refusal"
)

// datedAfterAFreeze has a call wait unread, for too short a time to be noticed. more follows it just before the thaw.
func datedAfterAFreeze(t *testing.T, more string) (dated, refused time.Time) {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: hub\r\n\r\n")
	require.NoError(t, err)
	time.Sleep(200 * time.Millisecond)
	refused = time.Now()
	_, err = io.WriteString(conn, more)
	require.NoError(t, err)

	dates, conns := make(chan time.Time, 1), newConnections(4)
	next := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { dates <- refusal.Arrival(r.Context(), time.Now()) })
	server := &http.Server{Handler: &front{tokens: newAccess("token"), connections: conns, next: next}, ConnContext: conns.opened}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	defer server.Close()
	return <-dates, refused
}

func TestACallThatWaitedUnreadIsAsOldAsTheKernelSays(t *testing.T) {
	t.Parallel()
	dated, refused := datedAfterAFreeze(t, "")
	require.Less(t, dated, refused)
}

func TestOpenBugLaterInputOnItsConnectionHidesTheAgeOfACall(t *testing.T) {
	t.Parallel()
	dated, refused := datedAfterAFreeze(t, "GET")
	openbugs.Expect(t, "payments-4", dated.Before(refused), "a call is dated before a refusal that came while it waited")
}
