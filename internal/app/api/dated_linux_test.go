package api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/sys/socket"
)

// awaitStamps waits until the kernel has turned them on, which it does in the background.
func awaitStamps(t *testing.T, listener *net.TCPListener) {
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	conn, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool {
		_, _ = caller.Write([]byte{0})
		_, by, _ := socket.ReadStamped(conn, make([]byte, 1))
		return !by.IsZero()
	}, time.Minute, time.Millisecond)
}

// datedAfterAFreeze has a call wait unread, for too short a time to be noticed. It comes so far ahead of
// a refusal, and later input follows it on its connection.
func datedAfterAFreeze(t *testing.T, ahead time.Duration, later ...string) (dated, refused time.Time) {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	awaitStamps(t, listener.(pacedListener).TCPListener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: hub\r\n\r\n")
	require.NoError(t, err)
	time.Sleep(ahead)
	refused = time.Now()
	time.Sleep(200*time.Millisecond - ahead)
	for _, input := range later {
		_, err = io.WriteString(conn, input)
		require.NoError(t, err)
	}

	dates, conns := make(chan time.Time, 1), newConnections(4)
	next := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { dates <- refusal.Arrival(r.Context(), time.Now()) })
	server := &http.Server{Handler: &front{tokens: newAccess("token"), connections: conns, dated: new(node.Node).Dated, next: next}, ConnContext: conns.opened}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	defer server.Close()
	return <-dates, refused
}

func TestACallThatWaitedUnreadIsAsOldAsTheKernelSays(t *testing.T) {
	t.Parallel()
	dated, refused := datedAfterAFreeze(t, 200*time.Millisecond)
	require.Less(t, dated, refused)
}

func TestACallThatCameJustBeforeARefusalIsDatedBeforeIt(t *testing.T) {
	t.Parallel()
	dated, refused := datedAfterAFreeze(t, 0)
	require.Less(t, dated, refused.Round(0)) // by the wall clock, which is the stamp's
}

func TestOpenBugLaterInputHidesTheAgeOfACallWithNoAttemptToken(t *testing.T) {
	t.Parallel()
	dated, refused := datedAfterAFreeze(t, 200*time.Millisecond, "GET")
	openbugs.Expect(t, "payments-4", dated.Before(refused), "a call is dated before a refusal that came while it waited")
}
